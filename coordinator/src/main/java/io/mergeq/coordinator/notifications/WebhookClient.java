package io.mergeq.coordinator.notifications;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.mergeq.api.ApiLimits;
import io.mergeq.config.ClientTls;
import io.mergeq.config.ReceiverConfig;
import java.io.ByteArrayOutputStream;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.UnresolvedAddressException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;

/** Posts notifications to one receiver, with the headers and the signature of the Standard Webhooks specification. It follows no redirect. */
final class WebhookClient {
    private static final int MAX_ERROR_CODE_BYTES = 48;
    private static final Duration MAX_RETRY_AFTER = Duration.ofHours(1);

    private final ReceiverConfig receiver;
    private final HttpClient client;

    /**
     * A failed attempt.
     *
     * @param description has no part of the URL
     * @param retryAfter the delay that the receiver requested, or zero
     */
    record Failure(String description, Duration retryAfter) {
        Failure(String description) {
            this(description, Duration.ZERO);
        }
    }

    WebhookClient(ReceiverConfig receiver) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        receiver.tls().map(ClientTls::createSslContext).ifPresent(builder::sslContext);
        this.receiver = receiver;
        this.client = builder.build();
    }

    /** Makes one attempt, which succeeds with a status from 200 to 299. */
    Optional<Failure> sendNotification(Notification notification) throws InterruptedException {
        ByteArrayOutputStream bodyStart = new ByteArrayOutputStream();
        // A request's own timeout would not cover the response's body.
        Future<HttpResponse<Void>> call = client.sendAsync(
                createRequest(notification),
                HttpResponse.BodyHandlers.ofByteArrayConsumer(part -> part.ifPresent(bytes ->
                        bodyStart.write(bytes, 0, Math.min(bytes.length, MAX_ERROR_CODE_BYTES - bodyStart.size())))));
        try {
            HttpResponse<Void> response = call.get(ApiLimits.NOTIFICATION_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            return response.statusCode() / 100 == 2
                    ? Optional.empty()
                    : Optional.of(new Failure(
                            "status " + response.statusCode() + formatErrorCode(bodyStart.toString(UTF_8)),
                            response.headers()
                                    .firstValue("Retry-After")
                                    .map(text -> parseRetryAfter(text, Instant.now()))
                                    .orElse(Duration.ZERO)));
        } catch (TimeoutException e) {
            return Optional.of(new Failure("no response within " + ApiLimits.NOTIFICATION_TIMEOUT_MS + " ms"));
        } catch (ExecutionException e) {
            return Optional.of(new Failure(describeError(e)));
        } finally {
            call.cancel(true);
        }
    }

    static String computeSignature(byte[] key, String id, long timestampS, String body) {
        return "v1,"
                + Base64.getEncoder()
                        .encodeToString(Hashing.hmacSha256(key)
                                .hashString(id + "." + timestampS + "." + body, UTF_8)
                                .asBytes());
    }

    /** RFC 9110 allows seconds, which Slack sends, or a date. */
    static Duration parseRetryAfter(String text, Instant now) {
        try {
            Long seconds = Longs.tryParse(text);
            long delayS = seconds != null
                    ? seconds
                    : DateTimeFormatter.RFC_1123_DATE_TIME
                                    .parse(text, Instant::from)
                                    .getEpochSecond()
                            - now.getEpochSecond();
            return Duration.ofSeconds(Math.max(0, Math.min(delayS, MAX_RETRY_AFTER.toSeconds())));
        } catch (DateTimeParseException e) {
            return Duration.ZERO;
        }
    }

    private HttpRequest createRequest(Notification notification) {
        String body = notification.formatBody();
        long timestampS = Instant.now().getEpochSecond();
        HttpRequest.Builder request = HttpRequest.newBuilder(receiver.url())
                .header("Content-Type", "application/json")
                .header("User-Agent", "mergeq")
                .header("webhook-id", notification.getId())
                .header("webhook-timestamp", Long.toString(timestampS))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body.getBytes(UTF_8)));
        receiver.findSigningKey()
                .ifPresent(key -> request.header(
                        "webhook-signature", computeSignature(key, notification.getId(), timestampS, body)));
        return request.build();
    }

    /** Keeps a code such as Slack's {@code channel_is_archived}. Any other body may repeat the URL. */
    private String formatErrorCode(String body) {
        return body.matches("[a-z]+(_[a-z]+)+") && !receiver.url().toString().contains(body) ? " (" + body + ")" : "";
    }

    /** Omits the exception's message, which may have the host or bytes of the response. */
    private static String describeError(ExecutionException error) {
        Throwable rootCause = Throwables.getRootCause(error);
        if (rootCause instanceof UnresolvedAddressException) {
            return "its host name cannot be resolved";
        } else if (error.getCause() instanceof ConnectException) {
            return "cannot connect";
        } else if (error.getCause() instanceof SSLException) {
            return "TLS failed; check its certificate and tls.trusted_certificate";
        }
        return "the connection failed with " + rootCause.getClass().getSimpleName();
    }
}
