package io.mergeq.coordinator.jobs;

import com.google.common.base.Strings;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.mergeq.config.Credentials;
import io.mergeq.config.Labels;
import io.mergeq.config.WorkerCredential;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.rpc.WorkerAuthenticator;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.JobClaim;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.protocol.session.JobClaimProto;
import io.mergeq.protocol.session.JobClaimServiceGrpc;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;

/** Exchanges a ticket for the token of its session, for the first job that presents it. */
public final class JobClaimEndpoint extends JobClaimServiceGrpc.JobClaimServiceImplBase {
    /** The web page links to this URL, so no other scheme is allowed. */
    private static final Pattern JOB_URL = Pattern.compile("(https?://[!-~]{1,2000})?");

    private static final int MAX_CLAIM_ID_LENGTH = 64;

    private final Credentials credentials;
    private final QueueService service;

    public JobClaimEndpoint(Credentials credentials, QueueService service) {
        this.credentials = credentials;
        this.service = service;
    }

    @Override
    public void claimSession(JobClaimProto.ClaimRequest request, StreamObserver<JobClaimProto.ClaimResponse> observer) {
        try {
            WorkerCredential agent = WorkerAuthenticator.getCaller();
            SessionId session = verifyRequest(agent, request);
            requireLabels(session, request.getLabelsList());
            JobClaim claim = new JobClaim(request.getClaimId(), Strings.emptyToNull(request.getJobUrl()));
            JobClaimProto.ClaimResponse.Builder response = JobClaimProto.ClaimResponse.newBuilder();
            if (service.executeCommand(new Command.ClaimSession(session, claim))
                    .join()
                    .isEmpty()) {
                WorkerCredential job = agent.createJobCredential(session.value());
                response.setToken(job.createToken(credentials.peerToken()).value());
            }
            observer.onNext(response.build());
            observer.onCompleted();
        } catch (CompletionException e) {
            observer.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asException());
        } catch (StatusRuntimeException e) {
            observer.onError(e);
        }
    }

    /** Refuses a job that could not run what it was launched for, and leaves its ticket unused. */
    private void requireLabels(SessionId id, List<String> labels) {
        List<String> expected = service.readState(queue -> Optional.ofNullable(
                                queue.getLedger().findSession(id))
                        .filter(session -> queue.getCluster().getQueues().stream()
                                .anyMatch(other -> !other.getLedger()
                                        .getJobs()
                                        .getRequiredJobs()
                                        .isEmpty()))
                        .map(WorkerSession::labels)
                        .orElse(List.of()))
                .join();
        if (expected.equals(Labels.DEFAULT) ? labels.isEmpty() : !labels.containsAll(expected)) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("the ticket needs release 0.4 or later and --label " + String.join(",", expected)
                            + ", but this job has the labels " + labels)
                    .asRuntimeException();
        }
    }

    private SessionId verifyRequest(WorkerCredential caller, JobClaimProto.ClaimRequest request) {
        if (caller.kind() != WorkerCredential.Kind.AGENT) {
            throw Status.PERMISSION_DENIED
                    .withDescription("a job needs a configuration from 'mergeq cluster add-worker --ci'")
                    .asRuntimeException();
        } else if (!JOB_URL.matcher(request.getJobUrl()).matches()) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("the job's URL must be an http or https URL of at most 2000 ASCII characters")
                    .asRuntimeException();
        } else if (request.getClaimId().length() > MAX_CLAIM_ID_LENGTH) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("claim_id exceeds " + MAX_CLAIM_ID_LENGTH + " characters")
                    .asRuntimeException();
        }
        return credentials
                .findWorkerCredential(request.getTicket())
                .filter(ticket -> ticket.kind() == WorkerCredential.Kind.TICKET)
                .map(ticket -> new SessionId(ticket.subject()))
                .orElseThrow(() -> Status.PERMISSION_DENIED
                        .withDescription("this cluster did not issue the ticket")
                        .asRuntimeException());
    }
}
