package io.mergeq.api.client;

import io.mergeq.api.ApiLimits;
import io.mergeq.api.ReceiverList;
import io.mergeq.api.ReceiverTestResult;
import io.mergeq.api.TextChecks;
import java.time.Duration;
import java.util.Map;

/** Lists and tests the receivers of notifications. See {@link QueueClient} for retries and errors. */
public final class NotificationClient {
    private final FailoverTransport transport;

    NotificationClient(FailoverTransport transport) {
        this.transport = transport;
    }

    public ReceiverList listReceivers() {
        return transport.sendRequest(ApiRequest.createGet("/v1/receivers"), ReceiverList.class);
    }

    public ReceiverTestResult testReceiver(String name) {
        Duration serverWait = Duration.ofMillis(ApiLimits.NOTIFICATION_TIMEOUT_MS);
        return transport.sendRequest(
                new ApiRequest("POST", formatPath(name, "test"), Map.of(), serverWait), ReceiverTestResult.class);
    }

    /** Discards the undelivered notifications of {@code name}, and forgets the receiver if the file lacks it. */
    public ReceiverList discardNotifications(String name) {
        return transport.sendRequest(ApiRequest.createPost(formatPath(name, "discard"), Map.of()), ReceiverList.class);
    }

    private static String formatPath(String name, String action) {
        TextChecks.checkId("name", name);
        return "/v1/receivers/" + ApiRequest.encodeComponent(name) + "/" + action;
    }
}
