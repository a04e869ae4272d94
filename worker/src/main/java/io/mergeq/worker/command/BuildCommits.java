package io.mergeq.worker.command;

import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.OutputLimitException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The commits of one build.
 *
 * @param base {@code mainline} with the changes that the build assumes to land before its members. The command sees it as the
 *     mainline, because a serial queue would test the members against it
 * @param tip {@code base} with the members as one commit, if the build has any
 * @param isCheck whether the head was left out, so that the command must run as in a check of the mainline
 */
record BuildCommits(String mainline, String base, String tip, boolean isCheck) {
    /** Limits the list of files that a build reads from a diff, because all slots share the worker's heap. */
    static final int MAX_DIFF_BYTES = 1 << 20;

    BuildCommits(String mainline, String base, String tip) {
        this(mainline, base, tip, false);
    }

    static BuildCommits fromResult(String mainline, BuildRequest request, ApplyResult applied) {
        Set<ChangeId> memberIds =
                request.listMembers().stream().map(BuildRequest.Member::id).collect(Collectors.toSet());
        int dependencyCount = (int) request.changes().stream()
                .takeWhile(change -> !memberIds.contains(change.id()))
                .count();
        return new BuildCommits(
                mainline, dependencyCount == 0 ? mainline : applied.commits().get(dependencyCount - 1), applied.tip());
    }

    /**
     * Returns these commits with a tip whose only parent is {@code base}, so that a command which compares {@code HEAD^} sees every
     * member of a group. That tip has the tree and author of the current one, and all the replaced messages.
     */
    BuildCommits squashMembers(Mirror mirror, long commitTimeS) throws GitException {
        Git git = mirror.getGit().withOutputLimit(MAX_DIFF_BYTES);
        String author = git.runCommand("log", "-1", "--date=raw", "--format=%an <%ae> %ad", tip)
                .output()
                .strip();
        String message;
        try {
            message = git.runCommand("log", "--reverse", "--format=%B", base + ".." + tip)
                    .output();
        } catch (OutputLimitException e) {
            message = "Test a group of changes\n";
        }
        String commit = new CommitWriter(mirror)
                .writeCommit(mirror.readTreeId(tip), List.of(base), author, commitTimeS, message);
        return new BuildCommits(mainline, base, commit, isCheck);
    }

    BuildCommits withoutHead() {
        return new BuildCommits(mainline, base, base, true);
    }
}
