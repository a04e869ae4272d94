package io.mergeq.api.client;

import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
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
        ApiRequest request = ApiRequest.createPost(formatPath(name, "discard"), Map.of());
        ReceiverList before = listReceivers();
        try {
            return transport.sendWithNewParameter(request, "cursor", before.cursor(), ReceiverList.class);
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND
                    || before.receivers().stream()
                            .noneMatch(receiver -> receiver.name().equals(name)
                                    && receiver.state() == ReceiverList.ReceiverState.MISSING)) {
                throw e;
            }
            // An earlier attempt has removed it.
            return listReceivers();
        }
    }

    private static String formatPath(String name, String action) {
        TextChecks.checkId("name", name);
        return "/v1/receivers/" + ApiRequest.encodeComponent(name) + "/" + action;
    }
}
