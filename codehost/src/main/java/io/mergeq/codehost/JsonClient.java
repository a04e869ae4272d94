package io.mergeq.codehost;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.mergeq.config.CodeHostConfig;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests that share one rate limit. After the host has reported that limit, requests fail without being sent until
 * the time that it named. Only a request with an invalidated token is repeated, and only redirects within the host are followed, as for a renamed repository. Thread-safe.
 */
public final class JsonClient {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_CONCURRENT_REQUESTS = 16;
    private static final int MAX_ERROR_LENGTH = 300;
    private static final int MAX_REDIRECT_COUNT = 3;
    private static final Set<Integer> REDIRECT_STATUSES = Set.of(301, 307, 308);
    private static final long DEFAULT_RATE_LIMIT_DELAY_S = 60;
    private static final long MAX_RATE_LIMIT_DELAY_S = 3_600;
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT)
            .build();

    private final String baseUrl;
    private final Supplier<String> bearerToken;
    private final String credentialHeader;
    private final String credentialPrefix;
    private final Predicate<String> tokenInvalidator;
    private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS, true);
    private final AtomicLong blockedUntilMs = new AtomicLong();
    private volatile Instant latestResponseTime = Instant.EPOCH;

    public JsonClient(String baseUrl, Supplier<String> bearerToken) {
        this(baseUrl, bearerToken, token -> false);
    }

    /** {@code tokenInvalidator} receives a token that got status 401, and returns whether {@code bearerToken} replaces it. */
    public JsonClient(String baseUrl, Supplier<String> bearerToken, Predicate<String> tokenInvalidator) {
        this(baseUrl, bearerToken, tokenInvalidator, "Authorization", "Bearer ");
    }

    private JsonClient(
            String baseUrl,
            Supplier<String> bearerToken,
            Predicate<String> tokenInvalidator,
            String credentialHeader,
            String credentialPrefix) {
        this.credentialHeader = credentialHeader;
        this.credentialPrefix = credentialPrefix;
        this.tokenInvalidator = tokenInvalidator;
        this.baseUrl = baseUrl;
        this.bearerToken = bearerToken;
    }

    /** Returns a client that resolves paths against the repository of {@code config}. */
    public static JsonClient forRepository(CodeHostConfig config, Supplier<String> bearerToken) {
        return new JsonClient(config.getRepositoryApiUrl(), bearerToken);
    }

    /** Returns a client that sends the header {@code name} with {@code value} instead of a bearer token. */
    public static JsonClient withCredentialHeader(String baseUrl, String name, String value) {
        return new JsonClient(baseUrl, () -> value, token -> false, name, "");
    }

    /** Percent-encodes {@code text} as a path segment or a query value. */
    public static String encodeText(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    public JsonNode getJson(String path) {
        return sendJson("GET", path, null);
    }

    /** Returns the values of the header {@code name} in the response to a GET request, which may be a redirect. */
    public List<String> readResponseHeader(String path, String name) {
        HttpResponse<String> response = sendRequest("GET", path, null);
        if (response.statusCode() >= 400) {
            throw createStatusException(response);
        }
        return response.headers().allValues(name);
    }

    /** Reads the one page that {@code path} selects. A whole list needs {@link #listPages}. */
    public List<JsonNode> listElements(String path) {
        return parseArray(requestArray(path), "");
    }

    /** Like {@link #getJson}, but returns empty for status 404. */
    public Optional<JsonNode> findJson(String path) {
        return findJson(path, 404);
    }

    /** Like {@link #findJson(String)}, but only a repeated status 404 counts, because one can come from a proxy. */
    public Optional<JsonNode> findJsonTwice(String path) {
        return findJson(path).or(() -> findJson(path));
    }

    /** Like {@link #getJson}, but returns empty for status 404, and for {@code absentStatus} unless that reports a rate limit. */
    public Optional<JsonNode> findJson(String path, int absentStatus) {
        HttpResponse<String> response = sendRequest("GET", path, null);
        return response.statusCode() == 404
                        || (response.statusCode() == absentStatus
                                && findRateLimitDelayS(response).isEmpty())
                ? Optional.empty()
                : Optional.of(parseBody(response));
    }

    public JsonNode sendJson(String method, String path, @Nullable Object body) {
        return parseBody(sendRequest(method, path, body));
    }

    /**
     * Reads the array at {@code pointer} in every page of {@code path}, whose query requests {@code pageSize} elements. A route that
     * has no pages in the host's version is read correctly too: it exceeds that size, or repeats its first page.
     */
    public List<JsonNode> listPages(String path, int pageSize, String pointer) {
        List<JsonNode> elements = new ArrayList<>();
        for (long page = 1; ; page++) {
            HttpResponse<String> response = requestArray(path + "&page=" + page);
            List<JsonNode> array = parseArray(response, pointer);
            if (page == 2 && array.size() == pageSize && array.equals(elements)) {
                return elements;
            }
            if (array.size() > pageSize) {
                return array;
            }
            elements.addAll(array);
            // Gitea removes the elements that the caller may not see after it has selected a page.
            if (array.size() < pageSize
                    && page * pageSize
                            >= findLongHeader(response, "X-Total-Count").orElse(0L)
                    && response.headers().allValues("Link").stream().noneMatch(link -> link.contains("rel=\"next\""))) {
                return elements;
            }
        }
    }

    /** Returns a past time on the host's clock: the header {@code Date} of a recent response, or the epoch before the first. */
    public Instant getLatestResponseTime() {
        return latestResponseTime;
    }

    /** Suspends requests after a rate limit that only the body of a successful response reported. */
    public void recordRateLimit() {
        blockRequests(DEFAULT_RATE_LIMIT_DELAY_S);
    }

    /** An empty array lifts restrictions, and hosts have sent one wrongly. It counts only if repeated, or with a total of 0. */
    private HttpResponse<String> requestArray(String path) {
        HttpResponse<String> response = sendRequest("GET", path, null);
        return Set.of("[]", "null").contains(response.body().strip())
                        && findLongHeader(response, "X-Total-Count").orElse(-1L) != 0
                ? sendRequest("GET", path, null)
                : response;
    }

    private void blockRequests(long delayS) {
        blockedUntilMs.accumulateAndGet(
                System.currentTimeMillis() + 1_000 * Math.min(delayS, MAX_RATE_LIMIT_DELAY_S), Math::max);
    }

    /** {@link HttpClient} would follow status 301 with GET, whatever {@code method} is. */
    private HttpResponse<String> sendRequest(String method, String path, @Nullable Object body) {
        URI url = URI.create(baseUrl + path);
        for (int count = 0; ; count++) {
            String token = bearerToken.get();
            HttpResponse<String> response = sendOnce(method, url, body, token);
            if (response.statusCode() == 401 && tokenInvalidator.test(token)) {
                response = sendOnce(method, url, body, bearerToken.get());
            }
            URI target =
                    response.headers().firstValue("Location").map(url::resolve).orElse(url);
            if (!REDIRECT_STATUSES.contains(response.statusCode())
                    || !target.resolve("/").equals(url.resolve("/"))
                    || count == MAX_REDIRECT_COUNT) {
                return response;
            }
            url = target;
        }
    }

    private HttpResponse<String> sendOnce(String method, URI url, @Nullable Object body, String token) {
        if (System.currentTimeMillis() < blockedUntilMs.get()) {
            throw new CodeHostException("the rate limit of " + baseUrl + " is exhausted until "
                    + Instant.ofEpochMilli(blockedUntilMs.get()));
        }
        HttpRequest request = HttpRequest.newBuilder(url)
                .header(credentialHeader, credentialPrefix + token)
                .header("Accept", "application/json")
                .header("Content-Type", "application/json")
                .header("User-Agent", "mergeq")
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(
                                        Json.MAPPER.valueToTree(body).toString()))
                .build();
        requestPermits.acquireUninterruptibly();
        try {
            HttpResponse<String> response = awaitResponse(
                    HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()), describeRequest(request), TIMEOUT);
            findRateLimitDelayS(response).ifPresent(this::blockRequests);
            response.headers().firstValue("Date").ifPresent(this::recordResponseTime);
            return response;
        } finally {
            requestPermits.release();
        }
    }

    /** The timeout of an {@link HttpRequest} would not cover the response body. */
    static <T> T awaitResponse(Future<T> response, String description, Duration timeout) {
        try {
            return response.get(timeout.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw new CodeHostException(description + " failed: " + e.getCause());
        } catch (TimeoutException e) {
            throw new CodeHostException(description + " exceeded its timeout of " + timeout.toSeconds() + " s");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CodeHostException(description + " was interrupted");
        } finally {
            response.cancel(true);
        }
    }

    private void recordResponseTime(String text) {
        try {
            latestResponseTime = DateTimeFormatter.RFC_1123_DATE_TIME.parse(text, Instant::from);
        } catch (DateTimeParseException e) {
            // An earlier time is still a past one.
        }
    }

    private static Optional<Long> findRateLimitDelayS(HttpResponse<String> response) {
        Optional<Long> retryAfterS = findLongHeader(response, "Retry-After");
        if (retryAfterS.isPresent()) {
            return retryAfterS;
        }
        if (findLongHeader(response, "X-RateLimit-Remaining").orElse(1L) == 0) {
            return findLongHeader(response, "X-RateLimit-Reset")
                    .map(resetS -> resetS - Instant.now().getEpochSecond());
        }
        boolean limited = response.statusCode() == 429
                || (response.statusCode() == 403 && response.body().contains("rate limit"));
        return limited ? Optional.of(DEFAULT_RATE_LIMIT_DELAY_S) : Optional.empty();
    }

    private static Optional<Long> findLongHeader(HttpResponse<String> response, String name) {
        return response.headers().firstValue(name).map(Longs::tryParse);
    }

    private static CodeHostException createStatusException(HttpResponse<String> response) {
        return new CodeHostException(
                describeRequest(response.request()) + " returned status " + response.statusCode() + ": "
                        + Ascii.truncate(response.body().replaceAll("\\s+", " ").strip(), MAX_ERROR_LENGTH, "..."),
                response.statusCode() == 403 && findRateLimitDelayS(response).isPresent()
                        ? 429
                        : response.statusCode());
    }

    private static JsonNode parseBody(HttpResponse<String> response) {
        if (response.statusCode() / 100 != 2) {
            throw createStatusException(response);
        }
        if (response.body().isBlank()
                && response.statusCode() != 204
                && response.request().method().equals("GET")) {
            throw new CodeHostException(describeRequest(response.request()) + " returned no body");
        }
        try {
            return Json.MAPPER.readTree(response.body());
        } catch (JsonProcessingException e) {
            throw new CodeHostException(describeRequest(response.request()) + " returned a body that is not JSON");
        }
    }

    /** Gitea encodes some empty arrays as null. Any other value must not pass for an empty list of rules, reviews or checks. */
    private static List<JsonNode> parseArray(HttpResponse<String> response, String pointer) {
        JsonNode array = parseBody(response).at(pointer);
        if (!array.isArray() && !array.isNull()) {
            throw new CodeHostException(describeRequest(response.request()) + " returned no array");
        }
        return Json.streamElements(array).toList();
    }

    private static String describeRequest(HttpRequest request) {
        return request.method() + " " + request.uri();
    }
}
