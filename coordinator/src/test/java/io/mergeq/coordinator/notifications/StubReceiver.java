package io.mergeq.coordinator.notifications;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.mergeq.api.ApiJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A receiver on a free loopback port, which records every request. */
final class StubReceiver implements AutoCloseable {
    static final String SECRET_PATH = "/services/hidden_path";

    final List<JsonNode> requests = new CopyOnWriteArrayList<>();
    volatile Response response = new Response(200, Map.of(), "ok");

    /** Responses wait until this completes. */
    volatile CompletableFuture<Void> responseGate = CompletableFuture.completedFuture(null);

    private final HttpServer server;

    record Response(int status, Map<String, String> headers, String body) {}

    StubReceiver() {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.createContext("/", this::handleRequest);
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + SECRET_PATH;
    }

    void setStatus(int status) {
        response = new Response(status, Map.of(), "body");
    }

    List<String> listValues(String field) {
        return requests.stream().map(body -> body.path(field).asText()).toList();
    }

    void awaitRequests(int minCount) {
        await().atMost(Duration.ofSeconds(60)).until(() -> requests.size() >= minCount);
    }

    @Override
    public void close() {
        responseGate.complete(null);
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response current = response;
            requests.add(ApiJson.MAPPER.readTree(exchange.getRequestBody()));
            responseGate.join();
            byte[] body = current.body().getBytes(StandardCharsets.UTF_8);
            current.headers().forEach(exchange.getResponseHeaders()::add);
            exchange.sendResponseHeaders(current.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
