package io.mergeq.replication;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.mergeq.protocol.transport.CredentialHeaders;
import java.util.function.Predicate;

/** Refuses a call on its headers alone, so that no message of an unauthenticated caller is parsed. */
final class AuthenticationInterceptor implements ServerInterceptor {
    private final String clusterId;
    private final Predicate<String> isValidToken;

    AuthenticationInterceptor(String clusterId, Predicate<String> isValidToken) {
        this.clusterId = clusterId;
        this.isValidToken = isValidToken;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String callerClusterId = headers.get(CredentialHeaders.CLUSTER_ID);
        if (!clusterId.equals(callerClusterId)) {
            return refuseCall(call, "this coordinator is not a member of cluster " + callerClusterId);
        }
        String callerToken = headers.get(CredentialHeaders.TOKEN);
        try {
            if (callerToken == null || !isValidToken.test(callerToken)) {
                return refuseCall(
                        call, "invalid token for " + call.getMethodDescriptor().getServiceName());
            }
        } catch (RuntimeException e) {
            // The token may be valid, so the caller should try another coordinator.
            call.close(
                    Status.UNAVAILABLE.withDescription(
                            "this coordinator cannot verify tokens; its log names the cause"),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return next.startCall(call, headers);
    }

    private static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, String description) {
        call.close(Status.UNAUTHENTICATED.withDescription(description), new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
