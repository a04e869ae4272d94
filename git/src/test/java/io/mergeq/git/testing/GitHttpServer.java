package io.mergeq.git.testing;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.mergeq.config.ServerTls;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Serves a {@link TestRemote} on loopback through {@code git http-backend}, with basic authentication. */
public final class GitHttpServer implements AutoCloseable {
    /** Occurs in the password, whether or not that is percent-encoded. */
    public static final String SECRET = "s3cret";

    private final HttpServer server;
    private final TestRemote remote;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<String> commandLines = ConcurrentHashMap.newKeySet();
    private final Set<String> userNames = ConcurrentHashMap.newKeySet();
    private final AtomicReference<Duration> nextDelay = new AtomicReference<>(Duration.ZERO);
    private volatile boolean passwordRevoked;
    private volatile boolean rateLimited;

    public GitHttpServer(TestRemote remote) throws IOException {
        this(remote, HttpServer.create());
    }

    /** Starts an HTTPS server. */
    public GitHttpServer(TestRemote remote, ServerTls tls) throws IOException {
        this(remote, createHttpsServer(tls));
    }

    private GitHttpServer(TestRemote remote, HttpServer server) throws IOException {
        this.remote = remote;
        this.server = server;
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(threads);
        server.createContext("/", this::runBackend).setAuthenticator(new BasicAuthenticator("git") {
            @Override
            public boolean checkCredentials(String user, String password) {
                boolean isToken = user.equals(SECRET) && password.isEmpty();
                boolean isOtherAccount = user.equals("bot") && password.equals(SECRET);
                return !passwordRevoked
                        && (isToken || isOtherAccount || (user.equals("ada") && password.equals(SECRET + "@/ +'")));
            }
        });
        server.start();
    }

    /** Returns the URL with the user name and password. */
    public String getUrl() {
        return (server instanceof HttpsServer ? "https" : "http") + "://ada:" + SECRET + "%40%2F%20+'@127.0.0.1:"
                + getPort() + "/";
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    /** Makes {@code handler} answer the requests whose path starts with {@code prefix}, without authentication. */
    public void addHandler(String prefix, HttpHandler handler) {
        server.createContext(prefix, handler);
    }

    public void setPasswordRevoked(boolean revoked) {
        passwordRevoked = revoked;
    }

    public void delayNextResponse(Duration delay) {
        nextDelay.set(delay);
    }

    /** Sets whether every request gets status 429. */
    public void setRateLimited(boolean limited) {
        rateLimited = limited;
    }

    /** Returns the command lines that the descendants of this process had during any accepted request. */
    public Set<String> getCommandLines() {
        return Set.copyOf(commandLines);
    }

    /** Returns the user names of the accepted requests. */
    public Set<String> getUserNames() {
        return Set.copyOf(userNames);
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private static HttpsServer createHttpsServer(ServerTls tls) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tls.createSslContext()));
        return server;
    }

    private void runBackend(HttpExchange exchange) throws IOException {
        Uninterruptibles.sleepUninterruptibly(nextDelay.getAndSet(Duration.ZERO));
        if (rateLimited) {
            exchange.sendResponseHeaders(429, -1);
            return;
        }
        userNames.add(exchange.getPrincipal().getUsername());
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
            InputStream response = backend.getInputStream();
            readHeaders(response)
                    .lines()
                    .map(line -> line.split(": ", 2))
                    .forEach(header -> exchange.getResponseHeaders().add(header[0], header[1]));
            exchange.sendResponseHeaders(200, 0);
            byte[] chunk = new byte[8_192];
            for (int byteCount = response.read(chunk); byteCount >= 0; byteCount = response.read(chunk)) {
                exchange.getResponseBody().write(chunk, 0, byteCount);
                // A keepalive packet must not wait in a buffer.
                exchange.getResponseBody().flush();
            }
        }
    }

    private static String readHeaders(InputStream response) throws IOException {
        DataInputStream input = new DataInputStream(response);
        StringBuilder headers = new StringBuilder();
        while (headers.indexOf("\r\n\r\n") < 0) {
            headers.append((char) input.readUnsignedByte());
        }
        return headers.toString().strip();
    }
}
