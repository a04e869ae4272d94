package io.mergeq.git.submission;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.OutputLimitException;
import io.mergeq.git.SquashedMessage;
import java.util.List;

/** Reads the commits of fetched branches. */
final class BranchReader {
    private static final int MAX_COMMIT_COUNT = 5_000;
    private static final int COMMIT_FIELD_COUNT = 5;

    private final Git git;

    BranchReader(Git git) {
        this.git = git;
    }

    FetchedBranch readBranch(String name, BranchFetcher.Tips tips) throws GitException {
        String tip = tips.branchCommit();
        String mainline = tips.mainlineCommit();
        GitResult mergeBases = git.runUnchecked("", List.of("merge-base", "--all", tip, mainline));
        if (mergeBases.exitStatus() == 1) {
            throw new InvalidBranchException(name, "has no commit in common with the mainline");
        }
        mergeBases.requireSuccess();
        try {
            return readRelatedBranch(name, tip, mainline);
        } catch (OutputLimitException e) {
            throw new InvalidBranchException(name, SquashedMessage.SIZE_ERROR);
        }
    }

    private FetchedBranch readRelatedBranch(String name, String tip, String mainline) throws GitException {
        List<FetchedBranch.Commit> commits = readCommits(mainline + ".." + tip, MAX_COMMIT_COUNT + 1);
        if (commits.size() > MAX_COMMIT_COUNT) {
            throw new InvalidBranchException(
                    name, "has more than " + MAX_COMMIT_COUNT + " commits that are not on the mainline");
        }
        return new FetchedBranch(
                name,
                commits.isEmpty() ? readCommits(tip, 1).get(0) : commits.get(commits.size() - 1),
                mainline,
                commits);
    }

    private List<FetchedBranch.Commit> readCommits(String range, int maxCount) throws GitException {
        // The messages are read only to measure them.
        List<String> fields = git.withOutputLimit(SquashedMessage.MAX_LOG_BYTES)
                .runCommand(
                        "log",
                        "-z",
                        "--topo-order",
                        "--reverse",
                        "--max-count=" + maxCount,
                        "--format=%H%x00%P%x00%an <%ae>%x00%s%x00%B",
                        range)
                .splitFields();
        return Lists.partition(fields, COMMIT_FIELD_COUNT).stream()
                .map(row -> new FetchedBranch.Commit(
                        row.get(0),
                        Splitter.on(' ').omitEmptyStrings().splitToList(row.get(1)),
                        row.get(2),
                        row.get(3)))
                .toList();
    }
}
