package io.mergeq.faults.pulls;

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
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Forwards requests to a code host, and replaces one response. */
final class ResponseFaultProxy implements AutoCloseable {
    enum Fault {
        NO_BODY,
        EMPTY_OBJECT,
        NOT_FOUND,
        ERROR,
        /** The host executes the request, and the client gets status 502. */
        LOST_REPLY
    }

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final AtomicInteger remainingCount = new AtomicInteger(-1);
    private final Javalin server;
    private final URI target;
    private volatile Fault fault = Fault.ERROR;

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

    /** Returns whether the scheduled fault has occurred. */
    boolean cancelFault() {
        return remainingCount.getAndSet(-1) < 0;
    }

    @Override
    public void close() {
        server.stop();
    }

    private void forwardRequest(Context context) throws IOException, InterruptedException {
        Fault applied = remainingCount.getAndDecrement() == 0 ? fault : null;
        if (applied == Fault.ERROR || applied == Fault.NOT_FOUND) {
            context.status(applied == Fault.ERROR ? 500 : 404);
            return;
        }
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(target
                        + context.req().getRequestURI()
                        + (context.queryString() == null ? "" : "?" + context.queryString())))
                .method(context.req().getMethod(), HttpRequest.BodyPublishers.ofByteArray(context.bodyAsBytes()));
        for (String name : List.of("Authorization", "Accept", "Content-Type")) {
            Optional.ofNullable(context.header(name)).ifPresent(value -> request.header(name, value));
        }
        HttpResponse<byte[]> response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        if (applied == null) {
            response.headers().firstValue("X-Total-Count").ifPresent(count -> context.header("X-Total-Count", count));
            context.status(response.statusCode()).result(response.body());
        } else {
            context.status(applied == Fault.LOST_REPLY ? 502 : 200).result(applied == Fault.EMPTY_OBJECT ? "{}" : "");
        }
    }
}
