package io.mergeq.config;

import java.util.Optional;
import java.util.stream.Stream;

/** Keeps tokens from crossing a network unencrypted. */
final class PlaintextCheck {
    private PlaintextCheck() {}

    /** Rejects a file without a {@code tls} section unless all of its {@code hosts} are loopback addresses. */
    static void requireLoopback(YamlSection section, Stream<String> hosts) {
        Optional<String> remoteHost =
                hosts.filter(host -> !HostPort.isLoopback(host)).findFirst();
        if (remoteHost.isPresent()) {
            throw section.createFieldError(
                    "tls", "is required, because '" + remoteHost.get() + "' is not a loopback address");
        }
    }
}
