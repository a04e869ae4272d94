package io.mergeq.config;

import java.net.URI;

/**
 * One coordinator, as other machines reach it.
 *
 * @param grpcAddress serves the other coordinators and the workers
 * @param httpAddress serves clients
 */
public record Peer(String id, HostPort grpcAddress, HostPort httpAddress) {
    static Peer read(YamlSection section) {
        return new Peer(
                section.requireValue("id", Values::parseName),
                section.requireValue("grpc_address", HostPort::parse),
                section.requireValue("http_address", HostPort::parse));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("id", id)
                .putField("grpc_address", grpcAddress)
                .putField("http_address", httpAddress);
    }

    /** Returns the interface that this coordinator binds in a generated configuration. */
    String getDefaultListenHost() {
        return HostPort.isLoopback(grpcAddress.host()) ? grpcAddress.host() : "0.0.0.0";
    }

    public URI getHttpUrl(boolean usesTls) {
        return URI.create((usesTls ? "https://" : "http://") + httpAddress);
    }
}
