package io.mergeq.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.mergeq.api.ApiError;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ErrorCode;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.HostPort;
import io.mergeq.config.Token;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Loads the classes that client commands use, so that the launcher script can record them in a class-data archive. The
 * commands run against a server in this process that refuses every request.
 */
public final class ClassArchiveTraining {
    private static final String REFUSAL = ApiJson.formatJson(new ApiError(ErrorCode.NOT_FOUND, "training", null, null));
    private static final List<List<String>> COMMANDS = List.of(
            List.of("status", "change"),
            List.of("list", "--json"),
            List.of("submit", "--target", "target"),
            List.of("cancel", "change"));

    private ClassArchiveTraining() {}

    public static void main(String[] unused) throws IOException {
        Path configFile = Files.createTempFile("mergeq-training", ".yaml");
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", ClassArchiveTraining::refuseRequest);
        server.start();
        try {
            URI url = URI.create("http://"
                    + new HostPort(HostPort.LOOPBACK_HOST, server.getAddress().getPort()));
            new ClientConfig(List.of(url), Token.generate(), Optional.empty()).save(configFile);
            for (List<String> command : COMMANDS) {
                String[] arguments = Stream.concat(command.stream(), Stream.of("--config=" + configFile))
                        .toArray(String[]::new);
                Main.createCommandLine(arguments).execute(arguments);
            }
        } finally {
            server.stop(0);
            Files.delete(configFile);
        }
    }

    private static void refuseRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = REFUSAL.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_NOT_FOUND, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
