package io.mergeq.codehost;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.mergeq.config.ClientTls;
import io.mergeq.config.HttpTemplate;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;

/** Sends the requests of an operator's template to a CI system. Thread-safe. */
public final class HttpTemplateClient {
    private static final int MAX_ERROR_LENGTH = 500;

    private final HttpTemplate template;
    private final Duration timeout;
    private final HttpClient client;

    public HttpTemplateClient(HttpTemplate template, Duration timeout) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        template.tls().map(ClientTls::createSslContext).ifPresent(builder::sslContext);
        this.template = template;
        this.timeout = timeout;
        this.client = builder.build();
    }

    /**
     * Sends one request, and returns the response's status. It throws unless that is from 200 to 299, or the response satisfies {@code isAccepted}.
     *
     * @param values the value of each placeholder. It is percent-encoded in the URL, and must need no escaping in the body
     */
    @CanIgnoreReturnValue
    public int sendRequest(Map<String, String> values, Predicate<HttpResponse<String>> isAccepted)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(expandPlaceholders(template.url(), values, JsonClient::encodeText)))
                .method(
                        template.method(),
                        HttpRequest.BodyPublishers.ofString(
                                expandPlaceholders(template.body(), values, UnaryOperator.identity())));
        template.headers().forEach(header -> request.header(header.getKey(), header.getValue()));
        // A request's own timeout would not cover the response's body.
        Future<HttpResponse<String>> call = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        try {
            HttpResponse<String> response = call.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            if (response.statusCode() / 100 != 2 && !isAccepted.test(response)) {
                throw new IOException(template + " returned status " + response.statusCode() + ": "
                        + Ascii.truncate(response.body().strip(), MAX_ERROR_LENGTH, "..."));
            }
            return response.statusCode();
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(template + " failed: " + Objects.requireNonNullElse(e.getCause(), e), e);
        } finally {
            call.cancel(true);
        }
    }

    /** A placeholder that {@code values} lacks stays, because it may belong to the CI system. */
    private static String expandPlaceholders(String text, Map<String, String> values, UnaryOperator<String> encoder) {
        return HttpTemplate.PLACEHOLDER.matcher(text).replaceAll(match -> {
            String value = values.get(match.group(1));
            return Matcher.quoteReplacement(value == null ? match.group() : encoder.apply(value));
        });
    }
}
