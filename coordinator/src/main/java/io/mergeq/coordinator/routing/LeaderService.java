package io.mergeq.coordinator.routing;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.protocol.peer.RenewalResult;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The operations that only the leader performs. The futures fail if the addressed coordinator does not lead. */
public interface LeaderService {
    /** Commits and applies {@code commands} in order, and returns the rejection, if any, of each. */
    CompletableFuture<List<Optional<Rejection>>> executeCommands(List<Command> commands);

    CompletableFuture<RenewalResult> renewLeases(List<SessionId> sessions);
}
