package io.mergeq.faults.pulls;

import io.javalin.Javalin;
import io.javalin.http.Context;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.HostPort;
import java.io.Closeable;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Stands for the load balancer in front of the coordinators, and can lose, repeat and reorder webhooks. */
final class WebhookProxy implements Closeable {
    private static final int MAX_DELAY_MS = 3_000;

    /** How webhooks are delivered. */
    enum Mode {
        RELIABLE,
        /** A third is lost and a third is repeated. Each delivery has a random delay. */
        FAULTY,
        DISCONNECTED
    }

    private final List<URI> coordinatorUrls;
    private final Random random;
    private final Javalin server;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private volatile Mode mode = Mode.RELIABLE;

    WebhookProxy(List<URI> coordinatorUrls, long seed) {
        this.coordinatorUrls = coordinatorUrls;
        this.random = new Random(seed);
        this.server = Javalin.create(settings -> settings.routes.post(WebhookHint.PATH, this::forwardWebhook))
                .start(HostPort.LOOPBACK_HOST, 0);
    }

    String getUrl() {
        return "http://" + HostPort.LOOPBACK_HOST + ":" + server.port();
    }

    void setMode(Mode mode) {
        this.mode = mode;
    }

    @Override
    public void close() {
        server.stop();
    }

    private void forwardWebhook(Context context) {
        int copyCount = switch (mode) {
            case RELIABLE -> 1;
            case FAULTY -> random.nextInt(3);
            case DISCONNECTED -> 0;
        };
        for (int index = 0; index < copyCount; index++) {
            URI url = coordinatorUrls
                    .get(random.nextInt(coordinatorUrls.size()))
                    .resolve(WebhookHint.PATH + "?" + context.queryString());
            HttpRequest request = HttpRequest.newBuilder(url)
                    .header(WebhookHint.SIGNATURE_HEADER, String.valueOf(context.header(WebhookHint.SIGNATURE_HEADER)))
                    .POST(HttpRequest.BodyPublishers.ofByteArray(context.bodyAsBytes()))
                    .build();
            CompletableFuture.delayedExecutor(
                            mode == Mode.FAULTY ? random.nextInt(MAX_DELAY_MS) : 0, TimeUnit.MILLISECONDS)
                    .execute(() -> {
                        Future<?> unused = client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
                    });
        }
    }
}
