package io.mergeq.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.HostPort;
import io.mergeq.config.Token;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Loads the classes that client commands use, so that the launcher script can record them in a class-data archive. The
 * commands run against a server in this process that gives a fixed response.
 */
public final class ClassArchiveTraining {
    /** Has the fields of each response that the commands print. The client ignores those of other responses. */
    private static final String RESPONSE = """
            {"id": "a", "state": "pending", "title": "", "targets": [], "dependencies": [], "pending_count": 1,
             "problems": [], "summary": "", "next_step": {"actor": "nobody", "text": ""},
             "change": {"id": "a", "state": "pending", "title": "", "targets": [], "dependencies": [],
                        "builds": [{"id": "b1", "kind": "probe", "state": "running", "worker": "w", "failed_targets": [],
                                    "assumes_landed": [], "assumes_not_landed": []}]},
             "changes": [{"id": "a", "state": "pending"}]}
            """;

    private static final List<List<String>> COMMANDS = List.of(
            List.of("status"),
            List.of("status", "change"),
            List.of("list", "--json"),
            List.of("submit", "--target", "target"),
            List.of("cancel", "change"));

    private ClassArchiveTraining() {}

    public static void main(String[] unused) throws IOException, ExecutionException, InterruptedException {
        for (Future<?> task : ClientPreloader.startPreloading()) {
            task.get();
        }
        // Commands read MERGEQ_CONFIG unless they have --config.
        var unusedVariables = System.getenv();
        Path configFile = Files.createTempFile("mergeq-training", ".yaml");
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", ClassArchiveTraining::sendResponse);
        server.start();
        try {
            URI url = URI.create("http://"
                    + new HostPort(HostPort.LOOPBACK_HOST, server.getAddress().getPort()));
            new ClientConfig(List.of(url), Token.generate(), Optional.empty()).save(configFile);
            for (List<String> command : COMMANDS) {
                String[] arguments = Stream.concat(command.stream(), Stream.of("--config=" + configFile))
                        .toArray(String[]::new);
                int exitStatus = Main.createCommandLine(arguments)
                        .setOut(new PrintWriter(Writer.nullWriter()))
                        .execute(arguments);
                if (exitStatus != ExitStatus.SUCCESS) {
                    throw new IllegalStateException("command " + command + " exited with status " + exitStatus);
                }
            }
        } finally {
            server.stop(0);
            Files.delete(configFile);
        }
    }

    private static void sendResponse(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = RESPONSE.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
