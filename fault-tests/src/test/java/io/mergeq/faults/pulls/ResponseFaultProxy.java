package io.mergeq.faults.pulls;

import com.google.common.base.Ascii;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.javalin.Javalin;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.mergeq.config.HostPort;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Forwards requests to a code host, and replaces some responses of its API. */
final class ResponseFaultProxy implements AutoCloseable {
    enum Fault {
        NO_BODY,
        EMPTY_OBJECT,
        EMPTY_ARRAY,
        NOT_FOUND,
        ERROR,
        /** The host executes the request, and the client gets status 502. */
        LOST_REPLY
    }

    /** The client repeats a request after the first two, so even the only request of its kind gets three of them. */
    private static final List<Fault> FAULT_SEQUENCE =
            List.of(Fault.ERROR, Fault.LOST_REPLY, Fault.NO_BODY, Fault.EMPTY_OBJECT, Fault.EMPTY_ARRAY);

    /** A prime, so that the faults fall on each step of an operation that sends one kind of request several times. */
    private static final int FAULT_PERIOD = 23;

    private static final Pattern IDENTIFIER = Pattern.compile("[0-9a-f]{40}|\\d+|(?<=/branches/).*");
    private static final int QUERY_PREFIX_LENGTH = 160;

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final AtomicInteger remainingCount = new AtomicInteger(-1);
    private final Javalin server;
    private final URI target;
    private final Multiset<String> countsByKind = ConcurrentHashMultiset.create();
    private volatile Fault fault = Fault.ERROR;
    private volatile boolean replacesEachKind;
    private volatile Consumer<String> requestListener = url -> {};
    private volatile boolean pagesByDefault;

    ResponseFaultProxy(URI target) {
        this.target = target;
        this.server = Javalin.create(settings -> Stream.of(
                                HandlerType.GET,
                                HandlerType.POST,
                                HandlerType.PUT,
                                HandlerType.PATCH,
                                HandlerType.DELETE)
                        .forEach(method -> settings.routes.addHttpHandler(method, "/*", this::forwardRequest)))
                .start(HostPort.LOOPBACK_HOST, 0);
    }

    URI getUrl() {
        return GiteaServer.createLoopbackUrl(server.port());
    }

    /** Applies {@code newFault} to the request with {@code index}, counted from now. */
    void scheduleFault(int index, Fault newFault) {
        fault = newFault;
        remainingCount.set(index);
    }

    /** Applies {@link #FAULT_SEQUENCE} to the first requests of each kind, and then to one in {@link #FAULT_PERIOD}. */
    void replaceEachKind() {
        replacesEachKind = true;
    }

    /** Returns the method and the path without identifiers of each kind of request since {@link #replaceEachKind}. */
    Set<String> getRequestKinds() {
        return countsByKind.elementSet();
    }

    /** Passes the URL of each later request to {@code listener} before it is forwarded. */
    void setRequestListener(Consumer<String> listener) {
        requestListener = listener;
    }

    /** Sets whether an API read without the parameter {@code page} gets the first page. */
    void setPagesByDefault(boolean enabled) {
        pagesByDefault = enabled;
    }

    /** Returns whether the scheduled fault has occurred. */
    boolean cancelFault() {
        return remainingCount.getAndSet(-1) < 0;
    }

    @Override
    public void close() {
        server.stop();
    }

    private Fault selectFault(Context context) {
        if (context.path().contains(".git/")) {
            return null;
        }
        if (!replacesEachKind) {
            return remainingCount.getAndDecrement() == 0 ? fault : null;
        }
        String query = context.path().endsWith("/graphql") ? " " + context.body() : "";
        String kind = IDENTIFIER
                .matcher(context.req().getMethod() + " " + context.path() + query)
                .replaceAll("N");
        int index = countsByKind.add(Ascii.truncate(kind, QUERY_PREFIX_LENGTH, ""), 1);
        if (index < FAULT_SEQUENCE.size()) {
            return FAULT_SEQUENCE.get(index);
        }
        return index % FAULT_PERIOD == 0 ? FAULT_SEQUENCE.get(index / FAULT_PERIOD % FAULT_SEQUENCE.size()) : null;
    }

    private String formatQuery(Context context) {
        String query = context.queryString() == null ? "" : "?" + context.queryString();
        return pagesByDefault && context.queryParam("page") == null
                ? query + (query.isEmpty() ? "?" : "&") + "page=1"
                : query;
    }

    private void forwardRequest(Context context) throws IOException, InterruptedException {
        requestListener.accept(context.fullUrl());
        Fault applied = selectFault(context);
        if (applied == Fault.ERROR || applied == Fault.NOT_FOUND) {
            context.status(applied == Fault.ERROR ? 500 : 404);
            return;
        }
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(target + context.req().getRequestURI() + formatQuery(context)))
                .method(context.req().getMethod(), HttpRequest.BodyPublishers.ofByteArray(context.bodyAsBytes()));
        for (String name : List.of("Authorization", "Accept", "Content-Type", "Content-Encoding", "Git-Protocol")) {
            Optional.ofNullable(context.header(name)).ifPresent(value -> request.header(name, value));
        }
        HttpResponse<byte[]> response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        if (applied == null) {
            for (String name : List.of("X-Total-Count", "Content-Type", "WWW-Authenticate")) {
                response.headers().firstValue(name).ifPresent(value -> context.header(name, value));
            }
            context.status(response.statusCode()).result(response.body());
        } else {
            context.status(applied == Fault.LOST_REPLY ? 502 : 200)
                    .result(Map.of(Fault.EMPTY_OBJECT, "{}", Fault.EMPTY_ARRAY, "[]")
                            .getOrDefault(applied, ""));
        }
    }
}
