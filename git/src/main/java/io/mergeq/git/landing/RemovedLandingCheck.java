package io.mergeq.git.landing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.LandedCommits;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.history.MoveRecords.RemovedCommit;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fails a restored change whose commits landed after the backup, under any id, if a force-push has removed that landing. Not
 * thread-safe.
 */
public final class RemovedLandingCheck {
    private final Mirror mirror;
    private final LandedCommits.ChangeLookup history;

    /** Only a predecessor of the cluster can have landed a pending change, so one reading suffices. */
    private @Nullable ListMultimap<String, RemovedCommit> landingsByCommit;

    RemovedLandingCheck(Mirror mirror, LandedCommits.ChangeLookup history) {
        this.mirror = mirror;
        this.history = history;
    }

    /** Returns {@code result}, the commits of {@code changes} on {@code tip}, up to the first such change. */
    public ApplyResult truncateCommits(String tip, List<Submission> changes, ApplyResult result) throws GitException {
        if (landingsByCommit == null) {
            ListMultimap<String, RemovedCommit> landings = ArrayListMultimap.create();
            for (RemovedCommit landing : new MoveRecords(mirror).readRemovedCommits()) {
                landing.listedCommits().forEach(commit -> landings.put(commit, landing));
            }
            landingsByCommit = landings;
        }
        for (int index = 0; index < result.commits().size(); index++) {
            AcceptedBranch change = AcceptedBranch.fromSubmission(changes.get(index));
            for (String commit : change.analysis().ownCommits()) {
                for (RemovedCommit landing : landingsByCommit.get(commit)) {
                    if (!isRecorded(landing)) {
                        String message = "commit " + commit + " has already landed in commit " + landing.id()
                                + ", which a force-push removed from the mainline; to land it again, cherry-pick it onto the mainline";
                        return result.truncateCommits(tip, index, new ApplyResult.Failure(change.getId(), message));
                    }
                }
            }
        }
        return result;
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
