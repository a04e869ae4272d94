package io.mergeq.coordinator.control;

import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.Command;
import io.mergeq.core.Rejection;
import io.mergeq.core.SessionId;
import io.mergeq.protocol.peer.RenewalResult;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Routes to the leader: the current term of this coordinator, or else the peer that the log names. */
final class LeaderRouter implements LeaderService {
    private final String nodeId;
    private final Supplier<Optional<LeaderService>> leaderLookup;

    LeaderRouter(String nodeId, Supplier<Optional<LeaderService>> leaderLookup) {
        this.nodeId = nodeId;
        this.leaderLookup = leaderLookup;
    }

    @Override
    public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<Command> commands) {
        return callLeader(leader -> leader.executeCommands(commands));
    }

    @Override
    public CompletableFuture<RenewalResult> renewLeases(List<SessionId> sessions) {
        return callLeader(leader -> leader.renewLeases(sessions));
    }

    private <T> CompletableFuture<T> callLeader(Function<LeaderService, CompletableFuture<T>> call) {
        return leaderLookup
                .get()
                .map(call)
                .orElseGet(() -> CompletableFuture.failedFuture(new ServiceUnavailableException(
                        ServiceUnavailableException.Reason.UNAVAILABLE, nodeId + " has no route to a leader")));
    }
}
