package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.protocol.logs.LogChunk;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.DefaultHandler;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowClientTest {
    @AutoClose
    private final ServerFixture server = new ServerFixture();

    @Test
    void stalledDownloadsOfALogDelayNoOtherReader() throws IOException {
        // Escapes make the response larger than the buffers of a connection.
        server.log = Optional.of(new LogChunk(ByteString.copyFrom(new byte[1 << 20]), 1 << 20, true));
        HttpRequest request = server.createBuilder("/v1/builds/b1/log", "alice").build();
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < 17; index++) {
                Socket socket = new Socket();
                sockets.add(socket);
                socket.setReceiveBufferSize(1_024);
                socket.setSoTimeout(20_000);
                socket.connect(new InetSocketAddress(
                        request.uri().getHost(), request.uri().getPort()));
                String authorization =
                        request.headers().firstValue("Authorization").orElseThrow();
                socket.getOutputStream()
                        .write(("GET /v1/builds/b1/log HTTP/1.0\r\nAuthorization: " + authorization + "\r\n\r\n")
                                .getBytes(StandardCharsets.UTF_8));
                assertThat(socket.getInputStream().read()).isEqualTo('H');
            }
            server.log = Optional.of(new LogChunk(ByteString.copyFromUtf8("line"), 4, true));
            assertThat(server.client.getBuildLog("b2").text()).isEqualTo("line");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/auth/redeem", "/v1/changes"})
    void stalledUploadsDelayNoOtherRequest(String path) throws IOException, InterruptedException {
        HttpRequest request = server.createBuilder(path, "alice")
                .POST(HttpRequest.BodyPublishers.ofString("[]"))
                .build();
        String authorization = request.headers().firstValue("Authorization").orElseThrow();
        try (Closer closer = Closer.create()) {
            for (int index = 0; index < ApiLimits.MAX_REQUESTS_IN_FLIGHT; index++) {
                Socket socket = closer.register(
                        new Socket(request.uri().getHost(), request.uri().getPort()));
                socket.setSoTimeout(20_000);
                socket.getOutputStream()
                        .write(("POST " + path + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: " + authorization
                                        + "\r\nExpect: 100-continue\r\nContent-Length: 100\r\n\r\n")
                                .getBytes(StandardCharsets.UTF_8));
                // The interim response shows that the server waits for the body.
                assertThat(socket.getInputStream().read()).isEqualTo('H');
            }
            assertThat(HttpClient.newHttpClient()
                            .send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("must be one JSON object");
        }
    }

    @Test
    void stalledLargeUploadsOfOneUserLeavePermitsForOtherWrites() throws IOException, InterruptedException {
        HttpRequest request = server.createBuilder("/v1/changes", "alice")
                .POST(HttpRequest.BodyPublishers.ofString("[]"))
                .build();
        String authorization = request.headers().firstValue("Authorization").orElseThrow();
        try (Closer closer = Closer.create()) {
            for (int index = 0; index < ApiLimits.MAX_REQUESTS_IN_FLIGHT; index++) {
                Socket socket = closer.register(
                        new Socket(request.uri().getHost(), request.uri().getPort()));
                socket.setSoTimeout(20_000);
                socket.getOutputStream()
                        .write(("POST /v1/changes HTTP/1.1\r\nHost: localhost\r\nAuthorization: " + authorization
                                        + "\r\nExpect: 100-continue\r\nContent-Length: 100000\r\n\r\n")
                                .getBytes(StandardCharsets.UTF_8));
                // The first byte is that of the interim response, or of a refusal.
                assertThat(socket.getInputStream().read()).isEqualTo('H');
            }

            // A client with retries would outlast the uploads' idle timeout.
            assertThat(HttpClient.newHttpClient()
                            .send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("must be one JSON object");
        }
    }

    @Test
    void idleTimeoutEndsAStalledUpload() throws Exception {
        Server jetty = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        ServerConnector connector = jetty.getBean(ServerConnector.class);
        connector.setIdleTimeout(200);
        jetty.setHandler(new DefaultHandler());
        jetty.insertHandler(new BodyPreloader());
        jetty.start();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), connector.getLocalPort())) {
            socket.setSoTimeout(20_000);
            socket.getOutputStream()
                    .write("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{"
                            .getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo('H');
        } finally {
            jetty.stop();
        }
    }

    @Test
    void pageEndsWithTheEventThatReachesTheElementLimit() {
        List.of("a", "b", "c").forEach(id -> server.client.submitChange(ServerFixture.createRequest(id, "x", "y")));
        try (EventWatcher watcher = EventWatcher.start(server.service)) {
            assertThat(new EventRoutes(
                                    server.service, new QueueAccess(server.service, QueueDirectory.SIMULATED), watcher)
                            .readPage(event -> true, 1, 100, 3)
                            .events())
                    .hasSize(2);
        }
    }

    @Test
    void largeResponsesShareABoundedMemory() {
        ResponseMemory memory = new ResponseMemory(100_000);
        try (ResponseMemory.Reservation unused = memory.reserveBytes(100_000)) {
            ServerFixture.assertErrorCode(ErrorCode.OVERLOADED, () -> memory.reserveBytes(50_000));
            memory.reserveBytes(1_000).close();
        }
        memory.reserveBytes(50_000).close();
    }
}
