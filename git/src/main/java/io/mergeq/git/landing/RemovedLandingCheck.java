package io.mergeq.git.landing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.MissingCommitException;
import io.mergeq.git.history.LandedCommits;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.history.MoveRecords.RemovedCommit;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.submission.DefaultBranch;
import io.mergeq.git.submission.OtherQueues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Fails a restored change whose commits landed after the backup, under any id or by a direct push, if a force-push has removed them. It
 * also fails a change with commits that a force-push has removed from another queue's branch since its submission. Not thread-safe.
 */
public final class RemovedLandingCheck {
    /** The state does not show the force-pushes of a queue that has been removed, so the records are also read this often. */
    private static final Duration MAX_RECORD_AGE = Duration.ofMinutes(1);

    private final Mirror mirror;
    private final Supplier<OtherQueues> otherQueues;
    private final LandedCommits.ChangeLookup history;

    /** Only a predecessor of the cluster can have seen a pending change on the mainline, so one reading suffices. */
    private boolean hasReadRecords;

    private final ListMultimap<String, RemovedCommit> landingsByCommit = ArrayListMultimap.create();
    private final Set<String> removedIds = new HashSet<>();

    private List<RemovedCommit> recordsOfOtherBranches = List.of();
    private long recordsExpireAtNs = System.nanoTime();

    RemovedLandingCheck(Mirror mirror, LandedCommits.ChangeLookup history, Supplier<OtherQueues> otherQueues) {
        this.otherQueues = otherQueues;
        this.mirror = mirror;
        this.history = history;
    }

    /** Returns {@code result}, the commits of {@code changes} on {@code tip}, up to the first such change. */
    public ApplyResult truncateCommits(String tip, List<Submission> changes, ApplyResult result) throws GitException {
        if (!hasReadRecords) {
            for (RemovedCommit removed : new MoveRecords(mirror).readRemovedCommits(tip)) {
                removedIds.add(removed.id());
                removed.listedCommits().forEach(commit -> landingsByCommit.put(commit, removed));
            }
            hasReadRecords = true;
        }
        if (result.commits().isEmpty()) {
            return result;
        }
        OtherQueues others = otherQueues.get();
        if (others.mayHaveRecords() || System.nanoTime() - recordsExpireAtNs >= 0) {
            recordsOfOtherBranches = new MoveRecords(mirror).readRemovalsOfOtherBranches(tip);
            recordsExpireAtNs = System.nanoTime() + MAX_RECORD_AGE.toNanos();
        }
        DefaultBranch.Removals defaultRemovals = others.defaultBranch().isPresent()
                ? others.defaultBranch().get().readCurrentRemovals(mirror)
                : DefaultBranch.Removals.NONE;
        for (int index = 0; index < result.commits().size(); index++) {
            AcceptedBranch change = AcceptedBranch.fromSubmission(changes.get(index));
            Optional<String> commit = findRemovedCommit(change);
            if (commit.isPresent()) {
                String message = "commits of the change have already landed in commit " + commit.get()
                        + ", which a force-push removed from the mainline; to land them again, cherry-pick them onto the mainline";
                return result.truncateCommits(tip, index, new ApplyResult.Failure(change.getId(), message));
            }
            commit = findRemovalFromOtherBranch(change, others, recordsOfOtherBranches, defaultRemovals.recorded());
            if (commit.isPresent()) {
                String message = "the change contains the edits of commit " + commit.get()
                        + ", which a force-push removed from another queue's branch; submit a branch without them, or"
                        + " to land them on purpose, cherry-pick them onto the mainline";
                return result.truncateCommits(tip, index, new ApplyResult.Failure(change.getId(), message));
            }
            commit = findRemovalFromOtherBranch(change, others, List.of(), defaultRemovals.unrecorded());
            // A rollback may be repaired, so only the record of a force-push fails the change.
            if (commit.isPresent()) {
                throw new MissingCommitException(
                        "change " + change.getId() + " contains the edits of commit " + commit.get()
                                + ", which the default branch has lost; it waits until that branch's queue has followed or repaired the move");
            }
        }
        return result;
    }

    private Optional<String> findRemovalFromOtherBranch(
            AcceptedBranch branch,
            OtherQueues others,
            List<RemovedCommit> otherRemovals,
            List<RemovedCommit> defaultRemovals)
            throws GitException {
        String head = branch.change().commit();
        List<String> ownCommits = branch.analysis().ownCommits();
        List<RemovedCommit> removals = new ArrayList<>(others.selectRemovals(mirror, otherRemovals, head, ownCommits));
        // The default branch's removals count even while a branch that was cut from it has them.
        removals.addAll(OtherQueues.NONE.selectRemovals(mirror, defaultRemovals, head, ownCommits));
        // Its submission has accepted the removed direct pushes of one author.
        return removals.stream()
                .filter(removed -> removed.change() != null || !branch.change().repeatsRemovedCommit())
                .map(RemovedCommit::id)
                .findFirst();
    }

    /** Returns a removed landing of an own commit of {@code branch}, or its tip if that was pushed directly after its submission. */
    private Optional<String> findRemovedCommit(AcceptedBranch branch) {
        GitChange change = branch.change();
        return branch.analysis().ownCommits().stream()
                .flatMap(commit -> landingsByCommit.get(commit).stream())
                .filter(landing -> !isRecorded(landing))
                .map(RemovedCommit::id)
                .findFirst()
                .or(() -> Optional.of(change.commit())
                        .filter(commit -> removedIds.contains(commit) && !change.repeatsRemovedCommit()));
    }

    /** A submission that follows a recorded landing was checked against it, and repeats it on purpose. */
    private boolean isRecorded(RemovedCommit landing) {
        FinalChange change = history.findChange(Objects.requireNonNull(landing.change()));
        return change != null
                && change.outcome().isLanded()
                && LandingRecognizer.listsChange(
                        landing.listedCommits(), AcceptedBranch.fromSubmission(change.toSubmission()));
    }
}
