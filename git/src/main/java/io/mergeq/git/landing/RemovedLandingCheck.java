package io.mergeq.git.landing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.LandedCommits;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.history.MoveRecords.RemovedCommit;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Fails a restored change whose commits landed after the backup, under any id or by a direct push, if a force-push has removed them. Not
 * thread-safe.
 */
public final class RemovedLandingCheck {
    private final Mirror mirror;
    private final LandedCommits.ChangeLookup history;

    /** Only a predecessor of the cluster can have seen a pending change on the mainline, so one reading suffices. */
    private boolean hasReadRecords;

    private final ListMultimap<String, RemovedCommit> landingsByCommit = ArrayListMultimap.create();
    private final Set<String> removedIds = new HashSet<>();

    RemovedLandingCheck(Mirror mirror, LandedCommits.ChangeLookup history) {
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
        for (int index = 0; index < result.commits().size(); index++) {
            AcceptedBranch change = AcceptedBranch.fromSubmission(changes.get(index));
            Optional<String> commit = findRemovedCommit(change);
            if (commit.isPresent()) {
                String message = "commits of the change have already landed in commit " + commit.get()
                        + ", which a force-push removed from the mainline; to land them again, cherry-pick them onto the mainline";
                return result.truncateCommits(tip, index, new ApplyResult.Failure(change.getId(), message));
            }
        }
        return result;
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
