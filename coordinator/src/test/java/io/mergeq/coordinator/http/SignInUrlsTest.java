package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SignInUrlsTest {
    @Test
    void callbackMovesToThisCoordinatorOnlyWhileThePublicOneIsDown() throws IOException {
        SignInUrls urls;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            urls = new SignInUrls(
                    List.of(URI.create("http://127.0.0.1:" + socket.getLocalPort()), URI.create("http://own.invalid")),
                    1);
            assertThat(urls.selectCallbackIndex()).isZero();
        }
        assertThat(urls.selectCallbackIndex()).isOne();
        assertThat(Stream.of(null, "1", "2", "-1", "x").map(urls::parseIndex)).containsExactly(0, 1, 0, 0, 0);
    }
}
