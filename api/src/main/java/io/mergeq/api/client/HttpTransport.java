package io.mergeq.api.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.config.ClientConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Sends one request to one coordinator. */
final class HttpTransport {
    private static final ExecutorService EXECUTOR = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "http-client");
        thread.setDaemon(true);
        return thread;
    });

    private final String token;
    private final @Nullable SSLSocketFactory socketFactory;

    record Response(int status, String body) {
        static Response readFrom(HttpURLConnection connection) throws IOException {
            int status = connection.getResponseCode();
            try (InputStream input = status >= HttpURLConnection.HTTP_BAD_REQUEST
                    ? connection.getErrorStream()
                    : connection.getInputStream()) {
                return new Response(
                        status, input == null ? "" : new String(input.readAllBytes(), StandardCharsets.UTF_8));
            }
        }

        /** Returns the body of a success, and throws that of a failure as an {@link ApiException}. */
        <T> T parseBody(Class<T> type) throws IOException {
            if (status >= HttpURLConnection.HTTP_MULT_CHOICE) {
                throw parseError();
            }
            return parseJson(type);
        }

        ApiException parseError() throws IOException {
            ApiError error = parseJson(ApiError.class);
            if (error == null || error.code() == null) {
                throw new IOException("HTTP status " + status + " without an error code");
            }
            return new ApiException(error);
        }

        private <T> T parseJson(Class<T> type) throws IOException {
            try {
                return ApiJson.MAPPER.readValue(body, type);
            } catch (JsonProcessingException e) {
                throw new IOException("HTTP status " + status + " with an unexpected body", e);
            }
        }
    }

    HttpTransport(String token, @Nullable SSLSocketFactory socketFactory) {
        this.token = token;
        this.socketFactory = socketFactory;
    }

    static HttpTransport create(ClientConfig config) {
        return new HttpTransport(
                config.token().value(),
                config.tls()
                        .map(tls -> tls.createSslContext().getSocketFactory())
                        .orElse(null));
    }

    /**
     * Returns the response, whatever its status, within {@code timeout}.
     *
     * <p>HttpURLConnection has no write timeout, and a large body blocks once a paused server's socket buffer is full.
     * The exchange therefore runs on another thread.
     */
    Response sendRequest(URI coordinator, ApiRequest request, Duration timeout) throws IOException {
        int timeoutMs = Math.toIntExact(timeout.toMillis());
        Future<Response> response = EXECUTOR.submit(() -> exchangeMessages(coordinator, request, timeoutMs));
        try {
            return response.get(timeoutMs, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw new SocketTimeoutException("no response within " + timeoutMs + " ms");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the request was interrupted", e);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof SSLHandshakeException failure
                    && failure.getCause() instanceof CertificateException) {
                throw new IOException(
                        "its certificate is not valid for this URL and tls.trusted_certificate: "
                                + failure.getMessage(),
                        failure);
            }
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        }
    }

    /** Returns an authenticated connection that has not sent anything yet. */
    HttpURLConnection openConnection(URI coordinator, ApiRequest request, int timeoutMs) throws IOException {
        HttpURLConnection connection = (HttpURLConnection)
                URI.create(coordinator + request.target()).toURL().openConnection();
        if (socketFactory != null && connection instanceof HttpsURLConnection secureConnection) {
            secureConnection.setSSLSocketFactory(socketFactory);
        }
        connection.setConnectTimeout(
                Math.toIntExact(timeoutMs - request.serverWait().toMillis()));
        connection.setReadTimeout(timeoutMs);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestMethod(request.method());
        connection.setRequestProperty("User-Agent", "mergeq");
        connection.setRequestProperty("Authorization", "Bearer " + token);
        return connection;
    }

    private Response exchangeMessages(URI coordinator, ApiRequest request, int timeoutMs) throws IOException {
        HttpURLConnection connection = openConnection(coordinator, request, timeoutMs);
        connection.setRequestProperty("Accept", "application/json");
        Object body = request.body();
        if (body != null) {
            connection.setRequestProperty("Content-Type", "application/json");
            connection.setDoOutput(true);
            ApiJson.MAPPER.writeValue(connection.getOutputStream(), body);
        }
        return Response.readFrom(connection);
    }
}
