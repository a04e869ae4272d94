package io.mergeq.git.submission;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.SquashedMessage;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the commits of fetched branches and of the mainline. */
final class BranchReader {
    private static final int MAX_COMMIT_COUNT = 5_000;
    private static final int COMMIT_FIELD_COUNT = 5;

    private final Git git;

    /**
     * A commit of the mainline.
     *
     * @param change the id in its trailer; null for a direct push
     */
    record MainlineCommit(String authorTime, @Nullable ChangeId change) {}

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
        List<FetchedBranch.Commit> commits = readCommits(mainline + ".." + tip, MAX_COMMIT_COUNT + 1);
        if (commits.size() > MAX_COMMIT_COUNT) {
            throw new InvalidBranchException(
                    name, "has more than " + MAX_COMMIT_COUNT + " commits that are not on the mainline");
        }
        return new FetchedBranch(
                name,
                commits.isEmpty() ? readCommits(tip, 1).get(0) : commits.get(commits.size() - 1),
                mainline,
                mergeBases.requireSuccess().output().lines().toList(),
                commits);
    }

    /** Returns the commits that one of {@code tips} reaches and {@code excludedCommit} does not. */
    List<MainlineCommit> readMainlineCommits(String excludedCommit, List<String> tips) throws GitException {
        if (tips.equals(List.of(excludedCommit))) {
            return List.of();
        }
        String revisions = String.join("\n", tips) + "\n^" + excludedCommit + "\n";
        return git.runWithInput(revisions, "log", "-z", "--format=%at%n%B", "--stdin").splitFields().stream()
                .map(BranchReader::parseMainlineCommit)
                .toList();
    }

    /** Refuses {@code branch} if one of its commits could pass for a commit that mergeq has landed. */
    void requireNoReservedTrailer(FetchedBranch branch) throws GitException {
        String commit = git.runCommand(
                        "rev-list",
                        "-1",
                        "-i",
                        "-E",
                        "--grep=" + SquashedMessage.RESERVED_TRAILER_REGEX,
                        branch.mainlineCommit() + ".." + branch.tip().id())
                .getFirstLine();
        if (!commit.isEmpty()) {
            throw new InvalidBranchException(
                    branch.name(), "has a Mergeq- trailer in the message of commit " + commit + "; remove that line");
        }
    }

    /** Returns where the branch first left the mainline. That precedes its merge base if it has merged the mainline since. */
    String findForkPoint(FetchedBranch branch) throws GitException {
        Set<String> commitIds = branch.collectCommitIds();
        List<String> boundary = branch.commits().stream()
                .flatMap(commit -> commit.parents().stream())
                .filter(id -> !commitIds.contains(id))
                .distinct()
                .toList();
        String forkPoint = boundary.size() < 2
                ? ""
                : git.runUnchecked(
                                "",
                                Stream.concat(Stream.of("merge-base", "--octopus"), boundary.stream())
                                        .toList())
                        .getFirstLine();
        return forkPoint.isEmpty() ? branch.mergeBases().get(0) : forkPoint;
    }

    private static MainlineCommit parseMainlineCommit(String text) {
        return new MainlineCommit(text.substring(0, text.indexOf('\n')), SquashedMessage.findChangeId(text));
    }

    private List<FetchedBranch.Commit> readCommits(String range, int maxCount) throws GitException {
        List<String> fields = git.runCommand(
                        "log",
                        "-z",
                        "--topo-order",
                        "--reverse",
                        "--max-count=" + maxCount,
                        "--format=%H%x00%P%x00%an <%ae>%x00%at%x00%s",
                        range)
                .splitFields();
        return Lists.partition(fields, COMMIT_FIELD_COUNT).stream()
                .map(row -> new FetchedBranch.Commit(
                        row.get(0),
                        Splitter.on(' ').omitEmptyStrings().splitToList(row.get(1)),
                        row.get(2),
                        row.get(3),
                        row.get(4)))
                .toList();
    }
}
