package io.mergeq.coordinator.submission;

import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.BranchSubmitter;
import io.mergeq.git.submission.SubmissionProgress;
import io.mergeq.git.submission.SubmissionResult;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Runs {@link BranchSubmitter#trySubmitBranch} on {@code executor}. */
record SubmissionAttempts(BranchSubmitter submitter, QueueService service, Executor executor) {
    /** The latency of the change counts from {@code qualifiedAt}, or else from its acceptance. */
    CompletableFuture<Optional<SubmissionResult>> startAttempt(
            BranchRequest request, SubmissionProgress progress, Optional<Instant> qualifiedAt) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return submitter.trySubmitBranch(
                                request,
                                progress,
                                () -> qualifiedAt.map(this::computeDelayMs).orElse(0L));
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                },
                executor);
    }

    /** A coordinator of release 0.5 could not store the delay. */
    private long computeDelayMs(Instant qualifiedAt) {
        return service.readCopy((queue, submissions) -> queue.getRulesVersion()).join() < RulesVersion.V5
                ? 0
                : Math.max(0, Duration.between(qualifiedAt, Instant.now()).toMillis());
    }
}
