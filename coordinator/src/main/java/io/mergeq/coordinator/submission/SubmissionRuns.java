package io.mergeq.coordinator.submission;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.core.model.Priority;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.BranchSubmitter;
import io.mergeq.git.submission.SubmissionProgress;
import io.mergeq.git.submission.SubmissionResult;
import io.mergeq.git.targets.AnalysisPriority;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs one submission for equal requests. A request that joins a run may have arrived after a push that the run did not fetch, so
 * it gets the run's result only if the branch is still at the fetched commit. Thread-safe.
 */
final class SubmissionRuns {
    private static final int MAX_RUN_COUNT = 1_024;

    private final BranchSubmitter submitter;
    private final SubmissionAttempts attempts;
    private final Executor executor;
    private final Map<BranchRequest, Run> runsInProgress = new HashMap<>();

    private static final class Run {
        private final SubmissionProgress progress = new SubmissionProgress();
        private final Instant startedAt = Instant.now();
        private final CompletableFuture<SubmissionResult> result = new CompletableFuture<>();
        private @Nullable CompletableFuture<SubmissionResult> joinedResult;
    }

    SubmissionRuns(BranchSubmitter submitter, SubmissionAttempts attempts, Executor executor) {
        this.attempts = attempts;
        this.submitter = submitter;
        this.executor = executor;
    }

    synchronized CompletableFuture<SubmissionResult> submitBranch(BranchRequest request) {
        Run run = runsInProgress.get(request);
        if (run == null) {
            return startRun(request);
        } else if (run.joinedResult == null) {
            run.joinedResult = run.result
                    .handle((result, error) -> run)
                    .thenComposeAsync(ended -> confirmRun(request, ended), executor);
        }
        return run.joinedResult;
    }

    private CompletableFuture<SubmissionResult> startRun(BranchRequest request) {
        if (runsInProgress.size() >= MAX_RUN_COUNT) {
            throw new ApiException(ErrorCode.OVERLOADED, MAX_RUN_COUNT + " branch submissions are already in progress");
        }
        Run run = new Run();
        runsInProgress.put(request, run);
        if (request.priority() == Priority.LOW) {
            run.progress.getTicket().setPriority(AnalysisPriority.LOW);
        }
        var unused = continueRun(request, run, Optional.empty()).whenComplete((result, error) -> {
            synchronized (this) {
                runsInProgress.remove(request);
            }
            if (error == null) {
                run.result.complete(result);
            } else {
                run.result.completeExceptionally(error);
            }
        });
        return run.result;
    }

    /** The latency of a branch starts before its acceptance only if it has had to wait. */
    private CompletableFuture<SubmissionResult> continueRun(
            BranchRequest request, Run run, Optional<Instant> qualifiedAt) {
        return attempts.startAttempt(request, run.progress, qualifiedAt)
                .thenCompose(result -> result.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> run.progress
                                .getTicket()
                                .getReadiness()
                                .thenCompose(ready -> continueRun(request, run, Optional.of(run.startedAt)))));
    }

    private CompletableFuture<SubmissionResult> confirmRun(BranchRequest request, Run run) {
        try {
            return submitter.findRemoteCommit(request.ref()).equals(run.progress.findFetchedCommit())
                    ? run.result
                    : submitBranch(request);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
