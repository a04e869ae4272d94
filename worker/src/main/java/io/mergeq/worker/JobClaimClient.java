package io.mergeq.worker;

import com.google.common.base.Stopwatch;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerConfig;
import io.mergeq.config.WorkerCredential;
import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.session.JobClaimProto;
import io.mergeq.protocol.session.JobClaimServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Claims the session for which a CI job was launched. */
public final class JobClaimClient {
    private static final Duration CLAIM_TIMEOUT = Duration.ofMinutes(1);
    private static final long CALL_TIMEOUT_MS = 3_000;
    private static final long RETRY_DELAY_MS = 200;
    private static final Set<Status.Code> REFUSAL_CODES =
            Set.of(Status.Code.UNAUTHENTICATED, Status.Code.PERMISSION_DENIED, Status.Code.INVALID_ARGUMENT);

    private JobClaimClient() {}

    /**
     * Returns {@code config} with the name and token of the session, or nothing if this job is a duplicate or too late.
     *
     * @throws ApiException if the cluster refuses the request, or is unavailable for a minute
     */
    public static Optional<WorkerConfig> claimSession(WorkerConfig config, String ticket, String jobUrl)
            throws InterruptedException {
        JobClaimProto.ClaimRequest request = JobClaimProto.ClaimRequest.newBuilder()
                .setTicket(ticket)
                .setClaimId(UUID.randomUUID().toString())
                .setJobUrl(jobUrl)
                .addAllLabels(config.labels())
                .build();
        List<ManagedChannel> channels = GrpcCoordinatorTransport.createChannels(config);
        try {
            JobClaimProto.ClaimResponse response = sendRequest(channels, request);
            if (!response.hasToken()) {
                return Optional.empty();
            }
            Token token = new Token(response.getToken());
            return Optional.of(config.withIdentity(getSessionId(token).getJobWorkerName(), token)
                    .withSlots(1));
        } finally {
            channels.forEach(ManagedChannel::shutdownNow);
        }
    }

    static SessionId getSessionId(Token jobToken) {
        return new SessionId(WorkerCredential.parseToken(jobToken).orElseThrow().getJobSessionId());
    }

    private static JobClaimProto.ClaimResponse sendRequest(
            List<ManagedChannel> channels, JobClaimProto.ClaimRequest request) throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int attempt = 0; ; attempt++) {
            try {
                return JobClaimServiceGrpc.newBlockingStub(channels.get(attempt % channels.size()))
                        .withDeadlineAfter(CALL_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .claimSession(request);
            } catch (StatusRuntimeException e) {
                if (REFUSAL_CODES.contains(e.getStatus().getCode())) {
                    throw new ApiException(
                            ErrorCode.INVALID_REQUEST,
                            "the cluster refused this job: " + e.getStatus().getDescription());
                } else if (stopwatch.elapsed().compareTo(CLAIM_TIMEOUT) > 0) {
                    throw new ApiException(
                            ErrorCode.UNAVAILABLE, "no coordinator accepted this job's claim: " + e.getMessage());
                }
            }
            Thread.sleep(RETRY_DELAY_MS);
        }
    }
}
