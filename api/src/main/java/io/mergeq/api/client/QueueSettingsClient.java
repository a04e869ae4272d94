package io.mergeq.api.client;

import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueList;
import io.mergeq.api.QueueNames;
import io.mergeq.api.UpdateQueueRequest;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds, lists, updates and removes queues. */
public final class QueueSettingsClient {
    private final QueueClient client;
    private final FailoverTransport transport;

    QueueSettingsClient(QueueClient client, FailoverTransport transport) {
        this.client = client;
        this.transport = transport;
    }

    public QueueList listQueues() {
        return listQueues(QueueNames.ALL, null);
    }

    /** Returns {@code name} and the queues of its pattern; unless {@code repository} is null, only those of a URL with that path. */
    public QueueList listQueues(String name, @Nullable String repository) {
        return transport.sendRequest(
                ApiRequest.createGet("/v1/queues").withParameter("queue", name).withParameter("repository", repository),
                QueueList.class);
    }

    /** Returns the new queue, once the coordinator has found its repository and branch. */
    public QueueDetail addQueue(AddQueueRequest request) {
        return transport.sendWithNewParameter(
                new ApiRequest("POST", "/v1/queues", request, Duration.ofMillis(ApiLimits.MAX_WAIT_MS)),
                "control_version",
                client.forQueue(QueueNames.ALL).getQueueSummary().controlVersion(),
                QueueDetail.class);
    }

    public QueueDetail updateQueue(String name, UpdateQueueRequest request) {
        return transport.sendRequest(createControl("/v1/queue/settings", name, request), QueueDetail.class);
    }

    /** Returns the queues that were removed: {@code name}, and those of its pattern. */
    public QueueList removeQueue(String name) {
        return removeQueue(name, /* isForced= */ false);
    }

    /** With {@code isForced}, it first cancels the changes of the queues, even if they may have landed on a remote that is gone. */
    public QueueList removeQueue(String name, boolean isForced) {
        QueueList queues = listQueues(name, null);
        ApiRequest request =
                createControl("/v1/queue/remove", name, Map.of()).withParameter("force", isForced ? "true" : null);
        try {
            return transport.sendRequest(request, QueueList.class);
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            // An earlier attempt has removed it.
            return queues;
        }
    }

    private ApiRequest createControl(String path, String name, Object body) {
        long version = client.forQueue(name).getQueueSummary().controlVersion();
        return ApiRequest.createPost(path, body).withParameter("queue", name).withParameter("control_version", version);
    }
}
