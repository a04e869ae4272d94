package io.mergeq.coordinator.http;

import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SubmitResponse;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.InvalidBranchException;
import io.mergeq.git.submission.SubmissionResult;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Accepts branches of the repository. {@code branches} is empty in a cluster with simulated builds. */
record BranchRoutes(
        PendingChangeLimit pendingLimit, Optional<BranchService> branches, Optional<CodeHostConfig> codeHost) {
    private static final long REPOSITORY_RETRY_AFTER_MS = 1_000;

    void registerRoutes(ApiRouter router) {
        router.addPost("/v1/branch-submissions", this::submitBranch);
    }

    private SubmitResponse submitBranch(ApiCall call) {
        BranchSubmitRequest body = call.readBody(BranchSubmitRequest.class);
        if (codeHost.filter(CodeHostConfig::isShadow).isPresent()) {
            throw new ApiException(ErrorCode.PERMISSION_DENIED, "this queue is in shadow mode, and lands nothing");
        }
        if (codeHost.isPresent()) {
            throw new ApiException(
                    ErrorCode.PERMISSION_DENIED,
                    "this queue lands only reviewed pull requests; open one on "
                            + codeHost.get().url() + "/" + codeHost.get().repository() + " and add the label "
                            + codeHost.get().label());
        }
        BranchService service = branches.orElseThrow(
                () -> ApiException.forField(
                        "ref",
                        "requires a cluster with a repository, but this one simulates builds; submit targets instead, or create a cluster with --repository"));
        pendingLimit.admitBranch(new ChangeId(body.id()));
        SubmissionResult result = awaitResult(service.submitBranch(
                new BranchRequest(new ChangeId(body.id()), body.ref(), call.getUserName(), call.isAdministrator())
                        .withExpectedCommit(body.expectedCommit())));
        if (result instanceof SubmissionResult.Accepted accepted) {
            return new SubmitResponse(accepted.id().value());
        }
        Rejection rejection = ((SubmissionResult.Rejected) result).rejection();
        throw switch (rejection.reason()) {
            case STALE_ANALYSIS, CHANGE_LANDING -> new ApiException(ErrorCode.UNAVAILABLE, rejection.message());
            default -> Commands.convertRejection(rejection);
        };
    }

    private static SubmissionResult awaitResult(Future<SubmissionResult> result) {
        try {
            return result.get(ApiLimits.BRANCH_SUBMISSION_WAIT_MS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw new ApiException(ErrorCode.IN_PROGRESS, "the branch is still being fetched or analyzed");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ApiException(ErrorCode.UNAVAILABLE, "the coordinator is stopping");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof InvalidBranchException invalid) {
                throw ApiException.forField("ref", String.valueOf(invalid.getMessage()));
            }
            if (e.getCause() instanceof IOException failure) {
                throw new ApiException(new ApiError(
                        ErrorCode.UNAVAILABLE,
                        "the repository is unavailable: " + failure.getMessage(),
                        null,
                        REPOSITORY_RETRY_AFTER_MS));
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : new CompletionException(e.getCause());
        }
    }
}
