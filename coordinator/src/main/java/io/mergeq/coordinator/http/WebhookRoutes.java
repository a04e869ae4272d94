package io.mergeq.coordinator.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.collect.Maps;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.Token;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.queues.QueueDirectory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Receives the code hosts' webhooks, and passes each to its repository. A follower passes them to the leader in one attempt, because polling covers a loss. */
final class WebhookRoutes {
    private static final String FORWARDED_HEADER = "X-Mergeq-Forwarded";
    private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(2);

    /** A body is read before its signature can be checked, so these two limits bound the memory of anonymous requests. */
    private static final int MAX_BODY_BYTES = 1 << 20;

    private static final int MAX_CONCURRENT_WEBHOOKS = 64;

    private final PeerDirectory peers;

    private final QueueService service;
    private final QueueDirectory queues;
    private final HttpClient client;
    private final RequestLimit limit = new RequestLimit(MAX_CONCURRENT_WEBHOOKS, "webhooks");

    WebhookRoutes(PeerDirectory peers, QueueService service, QueueDirectory queues) {
        this.peers = peers;
        this.service = service;
        this.queues = queues;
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
        Map<String, CodeHostConfig> hosts = Maps.filterValues(queues.listCodeHosts(), host -> !host.isShadow());
        if (hosts.isEmpty()) {
            throw new ApiException(ErrorCode.NOT_FOUND, "this cluster takes no pull requests from a code host");
        }
        Token secret = selectSecret(hosts, context.queryParam(WebhookHint.SECRET_ID_PARAMETER));
        if (!WebhookHint.isAuthentic(secret, body, context.header(WebhookHint.SIGNATURE_HEADER))) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    WebhookHint.SIGNATURE_HEADER + " is missing or does not match webhook_secret");
        }
        try {
            if (!deliverHint(
                            Maps.filterValues(
                                    hosts, host -> host.webhookSecret().equals(secret)),
                            body)
                    && context.header(FORWARDED_HEADER) == null) {
                service.getNodeStatus()
                        .leaderId()
                        .flatMap(peers::findUrl)
                        .ifPresent(leaderUrl -> forwardWebhook(leaderUrl, secret, body));
            }
        } catch (JsonProcessingException e) {
            throw ApiException.forField("body", "must be JSON; set the webhook's content type to application/json");
        }
        context.status(HttpStatus.NO_CONTENT);
    }

    /** Only one secret is tried, so an anonymous request costs one signature. Without a known id, it is that of the first repository. */
    private static Token selectSecret(Map<String, CodeHostConfig> hosts, @Nullable String secretId) {
        return hosts.values().stream()
                .map(CodeHostConfig::webhookSecret)
                .filter(secret -> WebhookHint.computeSecretId(secret).equals(secretId))
                .findFirst()
                .orElseGet(() -> Collections.min(hosts.entrySet(), Map.Entry.comparingByKey())
                        .getValue()
                        .webhookSecret());
    }

    /**
     * Returns false if the event's repository has no reconciler here. All repositories of a GitHub App share the secret, so the name
     * decides among several {@code hosts}. A single one may have been renamed.
     */
    private boolean deliverHint(Map<String, CodeHostConfig> hosts, byte[] body) throws IOException {
        String name = WebhookHint.parseRepositoryName(body);
        for (Map.Entry<String, CodeHostConfig> host : hosts.entrySet()) {
            if (hosts.size() == 1 || host.getValue().repository().equalsIgnoreCase(name)) {
                return queues.acceptHint(
                        host.getKey(), WebhookHint.parse(body, host.getValue().label()));
            }
        }
        return true;
    }

    private void forwardWebhook(URI leaderUrl, Token secret, byte[] body) {
        HttpRequest request = HttpRequest.newBuilder(leaderUrl.resolve(WebhookHint.PATH + "?"
                        + WebhookHint.SECRET_ID_PARAMETER + "=" + WebhookHint.computeSecretId(secret)))
                .timeout(FORWARD_TIMEOUT)
                .header(FORWARDED_HEADER, peers.config().nodeId())
                .header(WebhookHint.SIGNATURE_HEADER, WebhookHint.computeSignature(secret, body))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        Future<?> unused = client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    }
}
