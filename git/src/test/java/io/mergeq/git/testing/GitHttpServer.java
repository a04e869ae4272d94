package io.mergeq.git.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Serves a {@link TestRemote} on loopback through {@code git http-backend}, with basic authentication. */
public final class GitHttpServer implements AutoCloseable {
    /** Occurs in the password, whether or not that is percent-encoded. */
    public static final String SECRET = "s3cret";

    private final HttpServer server;
    private final TestRemote remote;
    private final Set<String> commandLines = ConcurrentHashMap.newKeySet();
    private volatile boolean passwordRevoked;
    private volatile boolean rateLimited;

    public GitHttpServer(TestRemote remote) throws IOException {
        this.remote = remote;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::runBackend).setAuthenticator(new BasicAuthenticator("git") {
            @Override
            public boolean checkCredentials(String user, String password) {
                boolean isToken = user.equals(SECRET) && password.isEmpty();
                return !passwordRevoked && (isToken || (user.equals("ada") && password.equals(SECRET + "@/ +'")));
            }
        });
        server.start();
    }

    /** Returns the URL with the user name and password. */
    public String getUrl() {
        return "http://ada:" + SECRET + "%40%2F%20+'@127.0.0.1:"
                + server.getAddress().getPort() + "/";
    }

    public void setPasswordRevoked(boolean revoked) {
        passwordRevoked = revoked;
    }

    /** Sets whether every request gets status 429. */
    public void setRateLimited(boolean limited) {
        rateLimited = limited;
    }

    /** Returns the command lines that the descendants of this process had during any accepted request. */
    public Set<String> getCommandLines() {
        return Set.copyOf(commandLines);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void runBackend(HttpExchange exchange) throws IOException {
        if (rateLimited) {
            exchange.sendResponseHeaders(429, -1);
            return;
        }
        ProcessHandle.current()
                .descendants()
                .forEach(process -> process.info().commandLine().ifPresent(commandLines::add));
        ProcessBuilder builder =
                new ProcessBuilder("git", "http-backend").redirectError(ProcessBuilder.Redirect.DISCARD);
        Map<String, String> variables = builder.environment();
        exchange.getRequestHeaders()
                .forEach((name, values) ->
                        variables.put("HTTP_" + name.toUpperCase(Locale.ROOT).replace('-', '_'), values.get(0)));
        variables.putAll(Map.of(
                "GIT_PROJECT_ROOT", remote.getUrl(),
                "GIT_HTTP_EXPORT_ALL", "1",
                "REMOTE_USER", exchange.getPrincipal().getUsername(),
                "REQUEST_METHOD", exchange.getRequestMethod(),
                "PATH_INFO", exchange.getRequestURI().getPath(),
                "QUERY_STRING", Objects.toString(exchange.getRequestURI().getQuery(), ""),
                "CONTENT_TYPE", variables.getOrDefault("HTTP_CONTENT_TYPE", "")));
        try (exchange) {
            Process backend = builder.start();
            try (OutputStream input = backend.getOutputStream()) {
                exchange.getRequestBody().transferTo(input);
            }
            String[] headersAndBody =
                    new String(backend.getInputStream().readAllBytes(), ISO_8859_1).split("\r\n\r\n", 2);
            headersAndBody[0]
                    .lines()
                    .map(line -> line.split(": ", 2))
                    .forEach(header -> exchange.getResponseHeaders().add(header[0], header[1]));
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(headersAndBody[1].getBytes(ISO_8859_1));
        }
    }
}
