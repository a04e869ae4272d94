package io.mergeq.worker.command;

import io.mergeq.git.ApplyResult;
import java.util.List;

/**
 * The commits of one build.
 *
 * @param base {@code mainline} with the changes that the build assumes to land before its head. The command sees it as the
 *     mainline, because a serial queue would test the head against it
 * @param tip {@code base} with the head, if the build has one
 * @param isCheck whether the head was left out, so that the command must run as in a check of the mainline
 */
record BuildCommits(String mainline, String base, String tip, boolean isCheck) {
    /** Limits the list of files that a build reads from a diff, because all slots share the worker's heap. */
    static final int MAX_DIFF_BYTES = 1 << 20;

    BuildCommits(String mainline, String base, String tip) {
        this(mainline, base, tip, false);
    }

    static BuildCommits fromResult(String mainline, ApplyResult applied) {
        List<String> commits = applied.commits();
        return new BuildCommits(
                mainline, commits.size() < 2 ? mainline : commits.get(commits.size() - 2), applied.tip());
    }

    BuildCommits withoutHead() {
        return new BuildCommits(mainline, base, base, true);
    }
}
