package io.mergeq.git;

import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies changes to a mainline commit without a working tree. Builds and landings both get their commits here. */
public final class ChangeApplier {
    private static final int MAX_REPORTED_PATHS = 10;

    /** In the year 2096. Git searches for merge bases newest first, so an old time makes it read the whole history. */
    private static final long MERGE_COMMIT_TIME_S = 4_000_000_000L;

    private final Mirror mirror;
    private final Git git;
    private final CommitWriter writer;

    public ChangeApplier(Mirror mirror) {
        this.mirror = mirror;
        this.git = mirror.getGit();
        this.writer = new CommitWriter(mirror);
    }

    /**
     * Fetches what is missing, and merges each change's own diff onto {@code mainlineCommit} as one commit, in order.
     * It stops at the first change that conflicts or changes nothing. Equal arguments give equal commit ids.
     *
     * @param commitTimeS the committer time, in seconds since the epoch
     */
    public ApplyResult applyChanges(String mainlineCommit, List<BuildRequest.TreeChange> changes, long commitTimeS)
            throws GitException {
        mirror.fetchCommits(listRequiredCommits(mainlineCommit, changes));
        return applyFetchedChanges(mainlineCommit, changes, commitTimeS);
    }

    /** Returns the commits that {@link #applyFetchedChanges} needs in the mirror. */
    public static List<String> listRequiredCommits(String mainlineCommit, List<BuildRequest.TreeChange> changes) {
        return Stream.concat(
                        Stream.of(mainlineCommit),
                        changes.stream()
                                .map(change ->
                                        GitChange.fromPayload(change.payload()).commit()))
                .toList();
    }

    /** Like {@link #applyChanges}, for commits that are in the mirror. Checking that would walk a whole tree. */
    public ApplyResult applyFetchedChanges(
            String mainlineCommit, List<BuildRequest.TreeChange> changes, long commitTimeS) throws GitException {
        String tip = mainlineCommit;
        String tree = git.runCommand("rev-parse", "--verify", tip + "^{tree}").getFirstLine();
        List<String> commits = new ArrayList<>();
        for (int index = 0; index < changes.size(); index++) {
            ChangeId id = changes.get(index).id();
            GitChange change = GitChange.fromPayload(changes.get(index).payload());
            // Starting a process dominates the time, so the two that a change needs run concurrently.
            GitTask<SquashedMessage> pendingMessage =
                    GitTask.startTask(() -> SquashedMessage.readMessage(git, id, change));
            GitResult merge = mergeChange(tree, change);
            List<String> fields = merge.splitFields();
            if (merge.exitStatus() != 0) {
                String message = describeConflict(fields.subList(1, fields.size()));
                return new ApplyResult(
                        tip, commits, new ApplyResult.Failure(id, FailureReason.MERGE_CONFLICT, message));
            }
            if (fields.get(0).equals(tree)) {
                String message = "empty diff: applying the change modifies no file";
                return new ApplyResult(tip, commits, new ApplyResult.Failure(id, FailureReason.EMPTY_DIFF, message));
            }
            tree = fields.get(0);
            SquashedMessage message = pendingMessage.run();
            tip = writer.writeCommit(tree, List.of(tip), message.author(), commitTimeS, message.text());
            commits.add(tip);
        }
        return new ApplyResult(tip, commits, null);
    }

    /** Returns the merged tree and then the conflicting paths, with exit status 1 for a conflict. */
    private GitResult mergeChange(String tree, GitChange change) throws GitException {
        // Git 2.39 has no --merge-base. A commit of the tree whose parents are the bases has the same effect.
        String mainlineSide = writer.writeInternalCommit(tree, change.baseCommits(), MERGE_COMMIT_TIME_S, "");
        GitResult result = git.runUnchecked(
                "",
                List.of(
                        "merge-tree",
                        "--write-tree",
                        "-z",
                        "--name-only",
                        "--no-messages",
                        mainlineSide,
                        change.commit()));
        if (result.exitStatus() > 1 || result.output().isEmpty()) {
            throw result.toException();
        }
        return result;
    }

    private static String describeConflict(List<String> paths) {
        String listedPaths = paths.stream().limit(MAX_REPORTED_PATHS).collect(Collectors.joining(", "));
        int omittedCount = paths.size() - MAX_REPORTED_PATHS;
        return "merge conflict" + (paths.isEmpty() ? "" : " in " + listedPaths)
                + (omittedCount > 0 ? " and " + omittedCount + " more files" : "");
    }
}
