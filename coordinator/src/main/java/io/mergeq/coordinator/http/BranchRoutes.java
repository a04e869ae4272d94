package io.mergeq.coordinator.http;

import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueNames;
import io.mergeq.api.SubmitResponse;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.queues.QueueServices;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.coordinator.submission.ChangeConfirmer;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.git.revert.RevertRefusedException;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.InvalidBranchException;
import io.mergeq.git.submission.SubmissionResult;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Accepts branches of the repository. A repeated submission confirms its change. */
record BranchRoutes(
        QueueAccess access,
        QueueCache<PendingChangeLimit> pendingLimits,
        QueueDirectory queues,
        RequestLimit waitingRequests) {
    private static final long REPOSITORY_RETRY_AFTER_MS = 1_000;

    BranchRoutes(QueueAccess access, QueueCache<PendingChangeLimit> pendingLimits, QueueDirectory queues) {
        this(access, pendingLimits, queues, new RequestLimit(ApiLimits.MAX_LONG_POLLS, "branch submissions"));
    }

    void registerRoutes(ApiRouter router) {
        router.addPost("/v1/branch-submissions", this::submitBranch, "queue");
    }

    private DeferredResponse submitBranch(ApiCall call) {
        BranchSubmitRequest body = call.readBody(BranchSubmitRequest.class);
        QueueAccess.Grant queue = openQueue(call);
        Optional<QueueServices> services = queues.findServices(queue.getName());
        Optional<CodeHostConfig> codeHost =
                services.flatMap(found -> found.getRepository().getConfig().codeHost());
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
        BranchService service = services.map(QueueServices::getBranches)
                .orElseThrow(
                        () -> ApiException.forField(
                                "ref",
                                "requires a cluster with a repository, but this one simulates builds; submit targets instead, or create a cluster with --repository"));
        pendingLimits.getValue(queue).admitBranch(new ChangeId(body.id()));
        ChangeConfirmer confirmer = ConfirmationRoutes.createConfirmer(queue, call);
        BranchRequest request = new BranchRequest(
                        new ChangeId(body.id()), body.ref(), call.getUserName(), queue.isAdministrator())
                .withExpectedCommit(body.expectedCommit())
                .withPriority(StatusMapper.toPriority(body.priority()));
        return deferResponse(
                () -> service.submitBranch(request).thenApply(result -> createResponse(result, confirmer)));
    }

    /** The wait holds no thread, so the clients of a remote that hangs cannot use up the limit on writes. */
    <T> DeferredResponse deferResponse(Supplier<CompletableFuture<T>> starter) {
        return new DeferredResponse(waitingRequests.runWithPermit(() -> starter.get()
                .orTimeout(ApiLimits.BRANCH_SUBMISSION_WAIT_MS, TimeUnit.MILLISECONDS)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(convertFailure(error)))));
    }

    static SubmitResponse createResponse(SubmissionResult result, ChangeConfirmer confirmer) {
        if (result instanceof SubmissionResult.Accepted accepted) {
            confirmer.confirmChanges(List.of(accepted.id()));
            return new SubmitResponse(accepted.id().value());
        }
        Rejection rejection = ((SubmissionResult.Rejected) result).rejection();
        throw switch (rejection.reason()) {
            case STALE_ANALYSIS, CHANGE_LANDING -> new ApiException(ErrorCode.UNAVAILABLE, rejection.message());
            default -> Commands.convertRejection(rejection);
        };
    }

    /** The queue of a pattern's new branch may not exist yet. */
    private QueueAccess.Grant openQueue(ApiCall call) {
        try {
            return access.openBranchQueue(call, Level.SUBMIT);
        } catch (ApiException e) {
            String name = call.getQueueParameter(QueueNames.DEFAULT);
            if (e.getCode() != ErrorCode.NOT_FOUND || name.indexOf('/') < 1) {
                throw e;
            }
            int index = name.indexOf('/');
            QueueSettings pattern = access.openQueue(call, new QueueName(name.substring(0, index)), Level.SUBMIT)
                    .settings();
            if (pattern.isPattern()) {
                QueueDirectory.requireSupportedBranch(pattern.branch().replace("*", name.substring(index + 1)));
                call.waitForRepository(pattern.repository(), () -> discoverQueue(new QueueName(name)));
            }
            return access.openBranchQueue(call, Level.SUBMIT);
        }
    }

    /** A repository that cannot be read is the operator's error in {@code queue add}, but an outage here. */
    private void discoverQueue(QueueName name) {
        try {
            queues.discoverQueue(name);
        } catch (ApiException e) {
            throw "repository".equals(e.getError().field()) ? createOutageError(e) : e;
        }
    }

    private static ApiException createOutageError(Throwable cause) {
        return new ApiException(new ApiError(
                ErrorCode.UNAVAILABLE,
                "the repository is unavailable: " + cause.getMessage(),
                null,
                REPOSITORY_RETRY_AFTER_MS));
    }

    private static Throwable convertFailure(Throwable error) {
        if (error instanceof CompletionException && error.getCause() != null) {
            return convertFailure(error.getCause());
        }
        if (error instanceof TimeoutException) {
            return new ApiException(ErrorCode.IN_PROGRESS, "the branch is still being fetched or analyzed");
        }
        if (error instanceof InvalidBranchException) {
            return ApiException.forField("ref", String.valueOf(error.getMessage()));
        }
        if (error instanceof RevertRefusedException) {
            return new ApiException(ErrorCode.REVERT_REFUSED, String.valueOf(error.getMessage()));
        }
        return error instanceof IOException || error instanceof CodeHostException ? createOutageError(error) : error;
    }
}
