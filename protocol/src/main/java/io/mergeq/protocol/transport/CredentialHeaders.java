package io.mergeq.protocol.transport;

import io.grpc.Metadata;

/** The headers that authenticate every gRPC call. */
public final class CredentialHeaders {
    public static final Metadata.Key<String> CLUSTER_ID =
            Metadata.Key.of("mergeq-cluster-id", Metadata.ASCII_STRING_MARSHALLER);
    public static final Metadata.Key<String> TOKEN = Metadata.Key.of("mergeq-token", Metadata.ASCII_STRING_MARSHALLER);

    private CredentialHeaders() {}

    static Metadata createHeaders(String clusterId, String token) {
        Metadata headers = new Metadata();
        headers.put(CLUSTER_ID, clusterId);
        headers.put(TOKEN, token);
        return headers;
    }
}
