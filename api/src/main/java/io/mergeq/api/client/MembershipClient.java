package io.mergeq.api.client;

import io.mergeq.api.AddCoordinatorRequest;
import io.mergeq.api.CoordinatorList;
import io.mergeq.api.MembershipDetail;
import io.mergeq.api.RecoveryReport;
import io.mergeq.api.RecoveryRequest;
import java.time.Duration;
import java.util.Map;

/** Lists and changes the coordinators of a cluster. See {@link QueueClient} for retries and errors. */
public final class MembershipClient {
    /** A coordinator waits for a commit, or for two polls of its peers. */
    private static final Duration SERVER_WAIT = Duration.ofSeconds(4);

    private final FailoverTransport transport;

    MembershipClient(FailoverTransport transport) {
        this.transport = transport;
    }

    public CoordinatorList listCoordinators() {
        return transport.sendRequest(ApiRequest.createGet("/v1/coordinators"), CoordinatorList.class);
    }

    public MembershipDetail addCoordinator(AddCoordinatorRequest request) {
        return sendPost("/v1/coordinators", request, MembershipDetail.class);
    }

    public MembershipDetail removeCoordinator(String name) {
        return sendPost(
                "/v1/coordinators/" + ApiRequest.encodeComponent(name) + "/remove", Map.of(), MembershipDetail.class);
    }

    public RecoveryReport recoverCluster(RecoveryRequest request) {
        return sendPost("/v1/recovery", request, RecoveryReport.class);
    }

    private <T> T sendPost(String path, Object body, Class<T> responseType) {
        return transport.sendRequest(new ApiRequest("POST", path, body, SERVER_WAIT), responseType);
    }
}
