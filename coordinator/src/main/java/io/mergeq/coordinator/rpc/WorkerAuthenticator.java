package io.mergeq.coordinator.rpc;

import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.mergeq.config.Credentials;
import io.mergeq.config.WorkerCredential;
import io.mergeq.protocol.transport.CredentialHeaders;
import io.mergeq.replication.NodeTransport;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Tells the services for workers which credential their caller has presented. */
public final class WorkerAuthenticator implements ServerInterceptor {
    private static final Context.Key<WorkerCredential> CALLER = Context.key("mergeq-worker-credential");

    private final Credentials credentials;
    private final NodeTransport transport;

    public WorkerAuthenticator(Credentials credentials, NodeTransport transport) {
        this.credentials = credentials;
        this.transport = transport;
        if (credentials.sharedWorkerTokenHash().isPresent()) {
            LoggerFactory.getLogger(WorkerAuthenticator.class)
                    .warn("The shared worker token can report any build. Give each worker its own with"
                            + " 'mergeq cluster add-worker', and then delete credentials.worker_token_sha256");
        }
    }

    /** Returns the credential of the call that the current thread serves. */
    public static WorkerCredential getCaller() {
        WorkerCredential caller = CALLER.get();
        if (caller == null) {
            throw Status.UNAUTHENTICATED
                    .withDescription("the token has been revoked")
                    .asRuntimeException();
        }
        return caller;
    }

    /** Serves {@code service}, whose methods may use {@link #getCaller}. */
    public void addService(BindableService service) {
        transport.addWorkerService(() -> ServerInterceptors.intercept(service, this));
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        WorkerCredential caller = Optional.ofNullable(headers.get(CredentialHeaders.TOKEN))
                .flatMap(credentials::findWorkerCredential)
                .orElse(null);
        return Contexts.interceptCall(Context.current().withValue(CALLER, caller), call, headers, next);
    }
}
