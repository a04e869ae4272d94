package io.mergeq.coordinator.routing;

import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.peer.RenewalResult;
import io.mergeq.protocol.storage.EncodedCommand;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The operations that only the leader performs. Commands and renewals fail if the addressed coordinator does not lead. */
public interface LeaderService {
    /** Commits and applies {@code commands} in order, and returns the rejection, if any, of each. */
    CompletableFuture<List<Optional<Rejection>>> executeCommands(List<EncodedCommand> commands);

    CompletableFuture<RenewalResult> renewLeases(List<SessionId> sessions);

    /** Returns how long a free slot now waits for the planner. The local coordinator answers immediately, on any thread. */
    CompletableFuture<Long> readPlanningDelayMs();
}
