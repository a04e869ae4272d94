package io.mergeq.git.landing;

import io.mergeq.core.queue.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.history.MoveRecords.RemovedCommit;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fails a restored change that landed after the backup, if a force-push has removed that landing. Not thread-safe. */
public final class RemovedLandingCheck {
    private final Mirror mirror;

    /** Only a predecessor of the cluster can have landed a pending change, so one reading suffices. */
    private @Nullable List<RemovedCommit> removedLandings;

    public RemovedLandingCheck(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Returns {@code result}, the commits of {@code changes} on {@code tip}, up to the first such change. */
    public ApplyResult truncateCommits(String tip, List<Submission> changes, ApplyResult result) throws GitException {
        if (removedLandings == null) {
            removedLandings = new MoveRecords(mirror)
                    .readRemovedCommits().stream()
                            .filter(commit -> commit.change() != null)
                            .toList();
        }
        for (int index = 0; index < result.commits().size(); index++) {
            AcceptedBranch change = AcceptedBranch.fromSubmission(changes.get(index));
            for (RemovedCommit landing : removedLandings) {
                if (change.getId().equals(landing.change())
                        && LandingRecognizer.listsChange(landing.listedCommits(), change)) {
                    String message = "the change has already landed in commit " + landing.id()
                            + ", which a force-push removed from the mainline; to land it again, cherry-pick it onto the mainline";
                    return result.truncateCommits(tip, index, new ApplyResult.Failure(change.getId(), message));
                }
            }
        }
        return result;
    }
}
