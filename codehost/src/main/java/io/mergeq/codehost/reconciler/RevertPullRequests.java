package io.mergeq.codehost.reconciler;

import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.git.revert.Revert;
import io.mergeq.git.revert.RevertRefusedException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Opens the pull requests of reverts. They get no label, because they need the reviews and checks of any other pull request. */
public record RevertPullRequests(CodeHost host, String label) {
    /** Returns the URL of an open pull request from {@code branch}. */
    public Optional<String> findPullRequest(String branch) {
        List<Long> numbers = List.copyOf(host.listOpenBases(branch).keySet());
        return numbers.isEmpty()
                ? Optional.empty()
                : host.readPullRequests(numbers).values().stream()
                        .filter(PullRequest::open)
                        .map(PullRequest::url)
                        .findFirst();
    }

    /** Returns the URL of the new pull request, or of the one that a concurrent request has opened. */
    public String openPullRequest(Revert revert, String branch, String actor, @Nullable String reason) {
        String body = revert.formatRevertedCommits() + "\n"
                + FailureText.formatCode(actor + " requested the revert of change " + revert.change()
                        + (reason == null ? "" : ": " + reason))
                + "Add the label `" + label + "` to land it. It overtakes other changes if an administrator also adds `"
                + CodeHostConfig.formatUrgentLabel(label) + "`.";
        try {
            return host.openPullRequest(branch, revert.formatSubject(), body);
        } catch (CodeHostException e) {
            // Gitea has status 404 until it has processed the push of the branch.
            return findPullRequest(branch)
                    .orElseThrow(() -> e.isRefusal() && e.getHttpStatus() != 404
                            ? new RevertRefusedException(
                                    revert.change(),
                                    "has its revert on branch " + branch
                                            + ", but the code host refuses the pull request; open it there: "
                                            + e.getMessage())
                            : e);
        }
    }
}
