package io.mergeq.coordinator.submission;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.BranchSubmitter;
import io.mergeq.git.submission.SubmissionResult;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs one submission for equal requests. A request that joins a run may have arrived after a push that the run did not fetch, so
 * it gets the run's result only if the branch is still at the fetched commit. Thread-safe.
 */
final class SubmissionRuns {
    private static final int MAX_RUN_COUNT = 1_024;

    private final BranchSubmitter submitter;
    private final Executor executor;
    private final Map<BranchRequest, Run> runsInProgress = new HashMap<>();

    private static final class Run {
        private final AtomicReference<@Nullable String> fetchedCommit = new AtomicReference<>();
        private final CompletableFuture<SubmissionResult> result = new CompletableFuture<>();
        private @Nullable CompletableFuture<SubmissionResult> joinedResult;
    }

    SubmissionRuns(BranchSubmitter submitter, Executor executor) {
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
        return run.result.completeAsync(() -> runSubmission(request, run), executor);
    }

    private SubmissionResult runSubmission(BranchRequest request, Run run) {
        try {
            return submitter.submitBranch(request, run.fetchedCommit);
        } catch (IOException e) {
            throw new CompletionException(e);
        } finally {
            synchronized (this) {
                runsInProgress.remove(request);
            }
        }
    }

    private CompletableFuture<SubmissionResult> confirmRun(BranchRequest request, Run run) {
        try {
            return submitter.findRemoteCommit(request.ref()).equals(Optional.ofNullable(run.fetchedCommit.get()))
                    ? run.result
                    : submitBranch(request);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
