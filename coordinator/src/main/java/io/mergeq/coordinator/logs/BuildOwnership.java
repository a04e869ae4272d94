package io.mergeq.coordinator.logs;

import io.grpc.Status;
import io.mergeq.config.WorkerCredential;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.rpc.WorkerAuthenticator;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import java.util.concurrent.CompletionException;

/** How a worker's credential relates to the build whose log it supplies. */
enum BuildOwnership {
    /** The build holds a slot of one of the caller's sessions. */
    OWNED,
    /** The build has released its slot, so its session is no longer known. */
    RELEASED,
    /** The build belongs to another worker, or has not been started. */
    FOREIGN;

    /** Blocks for a few seconds at most, and throws a {@link io.grpc.StatusRuntimeException} without a quorum. */
    static BuildOwnership findForCaller(QueueService service, BuildId id) {
        WorkerCredential caller = WorkerAuthenticator.getCaller();
        try {
            return service.readState(view -> {
                        Build build = view.getLedger().findChargedBuild(id);
                        if (build == null) {
                            return id.value() > 0 && id.value() <= view.getLastBuildId() ? RELEASED : FOREIGN;
                        }
                        return caller.ownsSession(build.getSpec().session().value()) ? OWNED : FOREIGN;
                    })
                    .join();
        } catch (CompletionException e) {
            throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
        }
    }
}
