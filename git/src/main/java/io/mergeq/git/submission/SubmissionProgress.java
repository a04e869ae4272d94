package io.mergeq.git.submission;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.targets.AnalysisPriority;
import io.mergeq.git.targets.AnalysisTicket;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a submission keeps while it waits for the target command, during which it holds no thread. Its attempts must not overlap, but may
 * run on different threads.
 */
public final class SubmissionProgress {
    private final AnalysisTicket ticket = new AnalysisTicket(AnalysisPriority.NORMAL);
    private volatile @Nullable Checkpoint checkpoint;
    private volatile @Nullable String fetchedCommit;
    private volatile Function<Submission, Optional<String>> admissionCheck = submission -> Optional.empty();

    /**
     * What an attempt had read when its fetch ended. Continuing from there has the result of a thread that was paused. A new fetch could
     * find another tip, and so need another run of the target command, indefinitely.
     */
    record Checkpoint(
            BranchRequest request, SubmissionLog.Read state, Optional<ChangeId> previousId, BranchFetcher.Tips tips) {}

    public AnalysisTicket getTicket() {
        return ticket;
    }

    /** Returns the commit of the branch that the latest attempt has fetched. */
    public Optional<String> findFetchedCommit() {
        return Optional.ofNullable(fetchedCommit);
    }

    /** Sets a check of the analyzed change that precedes its acceptance. It may block, and returns the reason for a refusal. */
    public void setAdmissionCheck(Function<Submission, Optional<String>> check) {
        admissionCheck = check;
    }

    Function<Submission, Optional<String>> getAdmissionCheck() {
        return admissionCheck;
    }

    void recordFetchedCommit(String commit) {
        fetchedCommit = commit;
    }

    boolean hasCheckpoint() {
        return checkpoint != null;
    }

    void saveCheckpoint(Checkpoint newCheckpoint) {
        checkpoint = newCheckpoint;
    }

    /** Removes the checkpoint, and returns it if it belongs to {@code request}. */
    Optional<Checkpoint> takeCheckpoint(BranchRequest request) {
        Optional<Checkpoint> result =
                Optional.ofNullable(checkpoint).filter(saved -> saved.request().equals(request));
        checkpoint = null;
        return result;
    }
}
