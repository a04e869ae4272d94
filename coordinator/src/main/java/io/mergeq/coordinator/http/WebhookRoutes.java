package io.mergeq.coordinator.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.coordinator.QueueService;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/** Receives the code host's webhooks. A follower passes them to the leader in one attempt, because polling covers a loss. */
final class WebhookRoutes {
    private static final String FORWARDED_HEADER = "X-Mergeq-Forwarded";
    private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(2);

    /** A body is read before its signature can be checked, so these two limits bound the memory of anonymous requests. */
    private static final int MAX_BODY_BYTES = 1 << 20;

    private static final int MAX_CONCURRENT_WEBHOOKS = 64;

    private final PeerDirectory peers;
    private final CodeHostConfig codeHost;
    private final QueueService service;
    private final Predicate<WebhookHint> hintReceiver;
    private final HttpClient client;
    private final RequestLimit limit = new RequestLimit(MAX_CONCURRENT_WEBHOOKS, "webhooks");

    /** {@code hintReceiver} returns false if this coordinator runs no reconciler. */
    WebhookRoutes(
            PeerDirectory peers, CodeHostConfig codeHost, QueueService service, Predicate<WebhookHint> hintReceiver) {
        this.peers = peers;
        this.codeHost = codeHost;
        this.service = service;
        this.hintReceiver = hintReceiver;
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        peers.config().tls().ifPresent(tls -> builder.sslContext(tls.trust().createSslContext()));
        this.client = builder.build();
    }

    void registerRoutes(RoutesConfig routes) {
        routes.post(WebhookHint.PATH, context -> {
            limit.acquirePermit();
            try {
                receiveWebhook(context);
            } finally {
                limit.releasePermit();
            }
        });
    }

    private void receiveWebhook(Context context) throws IOException {
        byte[] body = context.bodyInputStream().readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            throw new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE, "a webhook's body must have at most " + MAX_BODY_BYTES + " bytes");
        }
        if (!WebhookHint.isAuthentic(codeHost.webhookSecret(), body, context.header(WebhookHint.SIGNATURE_HEADER))) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    WebhookHint.SIGNATURE_HEADER + " is missing or does not match webhook_secret");
        }
        try {
            if (!hintReceiver.test(WebhookHint.parse(body, codeHost.label()))
                    && context.header(FORWARDED_HEADER) == null) {
                service.getNodeStatus()
                        .leaderId()
                        .flatMap(peers::findUrl)
                        .ifPresent(leaderUrl -> forwardWebhook(leaderUrl, body));
            }
        } catch (JsonProcessingException e) {
            throw ApiException.forField("body", "must be JSON; set the webhook's content type to application/json");
        }
        context.status(HttpStatus.NO_CONTENT);
    }

    private void forwardWebhook(URI leaderUrl, byte[] body) {
        HttpRequest request = HttpRequest.newBuilder(leaderUrl.resolve(WebhookHint.PATH))
                .timeout(FORWARD_TIMEOUT)
                .header(FORWARDED_HEADER, peers.config().nodeId())
                .header(WebhookHint.SIGNATURE_HEADER, WebhookHint.computeSignature(codeHost.webhookSecret(), body))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        Future<?> unused = client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    }
}
