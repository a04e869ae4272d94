package io.mergeq.codehost.reconciler;

import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import io.mergeq.core.queue.ChangeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads pull requests again just before their changes land, so that safety depends on neither webhooks nor polling. */
public final class PreLandingReview {
    private final CodeHost host;
    private final PullRequestQueue queue;
    private final AdmissionRules rules;

    public PreLandingReview(CodeHost host, PullRequestQueue queue) {
        this.host = host;
        this.queue = queue;
        this.rules = new AdmissionRules(host, queue);
    }

    /**
     * Returns those of {@code changes} that must be left out of the next push, and cancels the ones that no longer qualify.
     *
     * @throws io.mergeq.codehost.CodeHostException if the host cannot be read; nothing may land then
     */
    public Set<ChangeId> findBlockedChanges(List<ChangeId> changes) {
        List<QueueEntry> entries = new ArrayList<>();
        for (ChangeId id : changes) {
            queue.findEntry(id).ifPresentOrElse(entries::add, () -> withdrawChange(id, "only pull requests can land"));
        }
        Map<Long, PullRequest> pullRequests = host.readPullRequests(
                Lists.transform(entries, entry -> entry.origin().number()));
        Set<ChangeId> blockedChanges = new HashSet<>(changes);
        for (QueueEntry entry : entries) {
            if (prepareEntry(entry, pullRequests.get(entry.origin().number()), changes)) {
                blockedChanges.remove(entry.id());
            }
        }
        return blockedChanges;
    }

    /** Cancels or retargets the pull request if necessary, and returns whether it may land together with {@code changes}. */
    private boolean prepareEntry(QueueEntry entry, @Nullable PullRequest pullRequest, List<ChangeId> changes) {
        if (!confirmEntry(entry, pullRequest)) {
            return false;
        }
        if (rules.targetsDefaultBranch(Objects.requireNonNull(pullRequest))) {
            return true;
        }
        if (changes.stream().anyMatch(id -> id.value().equals(entry.origin().baseChangeId()))) {
            return false;
        }
        // After the push, hosts refuse the new base. It can also bring further requirements, such as code owners.
        long number = pullRequest.number();
        Optional<String> refusal = rules.tryRetarget(pullRequest);
        refusal.ifPresent(reason -> withdrawChange(entry.id(), reason));
        return refusal.isEmpty()
                && confirmEntry(entry, host.readPullRequests(List.of(number)).get(number));
    }

    private boolean confirmEntry(QueueEntry entry, @Nullable PullRequest pullRequest) {
        Optional<String> reason = rules.findWithdrawalReason(entry, pullRequest);
        reason.ifPresent(text -> withdrawChange(entry.id(), text));
        return reason.isEmpty();
    }

    private void withdrawChange(ChangeId id, String reason) {
        queue.cancelChange(id, QueueEntry.WITHDRAWAL_ACTOR_PREFIX + reason);
    }
}
