package io.mergeq.coordinator.http;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BuildLog;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueNames;
import io.mergeq.api.TextChecks;
import io.mergeq.config.Role;
import io.mergeq.coordinator.auth.Authenticator;
import io.mergeq.coordinator.auth.Caller;
import io.mergeq.coordinator.auth.RepositoryRights;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/** One request. An accessor throws an {@link ApiException} that names an invalid parameter. */
final class ApiCall {
    private static final String BEARER_PREFIX = "Bearer ";

    /** What the web page needs to show that the quorum is lost. */
    private static final Set<String> DIAGNOSTIC_ROUTES =
            Set.of("GET /v1/user", "GET /v1/coordinators", "POST /v1/sessions", "POST /v1/sign-in-codes");

    private static final List<String> CHANGE_PATH_PREFIXES =
            List.of("/v1/change", "/v1/branch-submissions", "/v1/events");

    private final Context context;
    private final boolean isWrite;
    private final boolean concernsChanges;
    private final Authenticator authenticator;
    private final RequestBodyReader bodyReader;
    private final WaitLimit waits;
    private volatile @Nullable Caller user;

    ApiCall(Context context, Authenticator authenticator, RequestBodyReader bodyReader, WaitLimit waits) {
        this.waits = waits;
        this.context = context;
        this.isWrite = context.method().equals(HandlerType.POST);
        this.concernsChanges = CHANGE_PATH_PREFIXES.stream().anyMatch(context.path()::startsWith);
        this.authenticator = authenticator;
        this.bodyReader = bodyReader;
    }

    /** Identifies the user, or throws if the token is not valid now. */
    void authenticateUser() {
        user = DIAGNOSTIC_ROUTES.contains(context.method() + " " + context.path())
                ? authenticator.authenticateWithoutQuorum(getToken())
                : authenticator.authenticateToken(getToken());
    }

    String getToken() {
        String header = context.header(Header.AUTHORIZATION);
        if (header == null || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw new ApiException(ErrorCode.UNAUTHENTICATED, "the header 'Authorization: Bearer TOKEN' is required");
        }
        return header.substring(BEARER_PREFIX.length()).strip();
    }

    String getUserName() {
        return Objects.requireNonNull(user).identity().name();
    }

    boolean isAdministrator() {
        return Objects.requireNonNull(user).identity().role() == Role.ADMINISTRATOR;
    }

    boolean isReporter() {
        return Objects.requireNonNull(user).identity().role() == Role.REPORTER;
    }

    /** Throws unless the user administers the cluster. {@code action} completes the sentence "only an administrator may". */
    void requireAdministrator(String action) {
        if (!isAdministrator()) {
            throw new ApiException(ErrorCode.PERMISSION_DENIED, "only an administrator may " + action);
        }
    }

    RepositoryRights getRights() {
        return Objects.requireNonNull(user).rights();
    }

    boolean isWrite() {
        return isWrite;
    }

    /** Returns whether the request reads or modifies changes. */
    boolean concernsChanges() {
        return concernsChanges;
    }

    /** Returns the query parameter {@code queue}. */
    String getQueueParameter(String defaultName) {
        String name = Objects.requireNonNullElse(findParameter("queue"), defaultName);
        TextChecks.checkName("queue", name, QueueNames.MAX_LENGTH);
        return name;
    }

    <T> T readBody(Class<T> type) {
        return receiveBody(() -> bodyReader.readBody(context, type));
    }

    byte[] readRawBody() {
        return receiveBody(() -> bodyReader.readRawBody(context));
    }

    /** Refuses a body other than an empty object, so that no field is ignored. */
    void requireNoFields() {
        receiveBody(() -> {
            bodyReader.requireNoFields(context);
            return true;
        });
    }

    /** Runs {@code action}, which blocks until the remote of {@code repository} answers. */
    void waitForRepository(String repository, Runnable action) {
        waits.runAction(
                "repository " + repository,
                () -> {
                    action.run();
                    return true;
                },
                () -> new ApiException(ErrorCode.IN_PROGRESS, "earlier requests are still waiting for the repository"));
    }

    private <T> T receiveBody(Supplier<T> reader) {
        long length = context.req().getContentLengthLong();
        return user == null || (length >= 0 && length <= BodyPreloader.MAX_BODY_BYTES)
                ? reader.get()
                : waits.runAction(
                        "user " + getUserName(),
                        reader,
                        () -> new ApiException(
                                ErrorCode.OVERLOADED,
                                "the coordinator is at its limit of incomplete uploads, of which one user may have "
                                        + WaitLimit.MAX_COUNT_PER_SOURCE));
    }

    /** Returns the path parameter {@code id}. */
    ChangeId getChangeId() {
        return new ChangeId(getIdParameter("id"));
    }

    /** Returns the path parameter {@code id} of a route for builds. */
    BuildId getBuildId() {
        return new BuildId(BuildLog.parseBuildId("id", context.pathParam("id")));
    }

    /** Refuses malformed or repeated query parameters and those other than {@code names}, so that no filter is ignored. */
    void checkParameters(String... names) {
        Splitter.on('&').split(Objects.toString(context.queryString(), "")).forEach(ApiCall::checkEncoding);
        context.queryParamMap().forEach((name, values) -> {
            if (!List.of(names).contains(name)) {
                throw ApiException.forField(
                        name,
                        "is not a known query parameter; expected "
                                + (names.length == 0 ? "none" : String.join(", ", names)));
            } else if (values.size() > 1) {
                throw ApiException.forField(name, "must be given at most once");
            }
        });
    }

    @Nullable
    String findParameter(String name) {
        return context.queryParam(name);
    }

    long getLongParameter(String name, long defaultValue, long minimum, long maximum) {
        return parseLong(name, findParameter(name), defaultValue, minimum, maximum);
    }

    /** Returns the query parameter {@code limit}. */
    int getPageSize(int defaultSize, int maxSize) {
        return (int) getLongParameter("limit", defaultSize, 1, maxSize);
    }

    /** Returns whether the caller may be a client of release 0.6 or earlier, which sends the JDK's default user agent. */
    boolean isFromOldClient() {
        return Strings.nullToEmpty(context.userAgent()).startsWith("Java/");
    }

    long getLongHeader(String name, long defaultValue, long minimum, long maximum) {
        return parseLong(name, context.header(name), defaultValue, minimum, maximum);
    }

    /** Returns a non-negative query parameter, or null if it is absent. */
    @Nullable
    Long findLongParameter(String name) {
        return findParameter(name) == null ? null : getLongParameter(name, 0, 0, Long.MAX_VALUE);
    }

    /** Returns the path parameter {@code name}. */
    String getWorkerName() {
        return getIdParameter("name");
    }

    String getIdParameter(String name) {
        String id = context.pathParam(name);
        TextChecks.checkId(name, id);
        return id;
    }

    private static long parseLong(String name, @Nullable String text, long defaultValue, long minimum, long maximum) {
        if (text == null) {
            return defaultValue;
        }
        Long value = Longs.tryParse(text);
        if (value == null || value < minimum || value > maximum) {
            throw ApiException.forField(
                    name, "must be an integer between " + minimum + " and " + maximum + ", got '" + text + "'");
        }
        return value;
    }

    <E extends Enum<E>> @Nullable E findEnumParameter(String name, Class<E> type) {
        String text = findParameter(name);
        if (text == null) {
            return null;
        }
        List<String> names =
                Stream.of(type.getEnumConstants()).map(ApiJson::formatEnum).toList();
        if (!names.contains(text)) {
            throw ApiException.forField(name, "must be one of " + names + ", got '" + text + "'");
        }
        return type.getEnumConstants()[names.indexOf(text)];
    }

    /** Returns the query parameter {@code wait_ms}, which is zero by default. */
    Duration getWait() {
        return Duration.ofMillis(getLongParameter("wait_ms", 0, 0, ApiLimits.MAX_WAIT_MS));
    }

    /** Javalin omits a parameter with a malformed escape sequence, and replaces bytes that are not UTF-8. */
    private static void checkEncoding(String parameter) {
        try {
            UrlEncoded.decodeUtf8To(parameter, 0, parameter.length(), new Fields());
        } catch (IllegalArgumentException e) {
            throw ApiException.forField(parameter.split("=", 2)[0], "must be percent-encoded UTF-8");
        }
    }
}
