package io.mergeq.coordinator.http;

import com.google.common.primitives.Ints;
import io.mergeq.config.CoordinatorConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The URLs at which a sign-in can continue and end. Requests name them by index, so they cannot redirect a code elsewhere.
 *
 * @param urls the public URL, and then those of the other coordinators unless a load balancer serves it
 * @param ownIndex the one that reaches this coordinator
 */
record SignInUrls(List<URI> urls, int ownIndex) {
    private static final int CONNECT_TIMEOUT_MS = 1_000;

    static SignInUrls create(CoordinatorConfig config, URI publicUrl) {
        List<URI> coordinatorUrls =
                config.peers().stream().map(config::getHttpUrl).sorted().toList();
        if (!coordinatorUrls.contains(publicUrl)) {
            return new SignInUrls(List.of(publicUrl), 0);
        }
        List<URI> urls = Stream.concat(Stream.of(publicUrl), coordinatorUrls.stream())
                .distinct()
                .toList();
        return new SignInUrls(urls, urls.indexOf(config.getHttpUrl(config.getSelf())));
    }

    URI getUrl(int index) {
        return urls.get(index);
    }

    /** Returns the index of the public URL unless {@code text} is a valid one. */
    int parseIndex(@Nullable String text) {
        Integer index = text == null ? null : Ints.tryParse(text);
        return index != null && index >= 0 && index < urls.size() ? index : 0;
    }

    /** Prefers the public URL while its coordinator runs, because the OAuth application may have no other redirect URI. */
    int selectCallbackIndex() {
        if (ownIndex == 0) {
            return 0;
        }
        try (Socket socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(urls.get(0).getHost(), urls.get(0).getPort()), CONNECT_TIMEOUT_MS);
            return 0;
        } catch (IOException e) {
            return ownIndex;
        }
    }
}
