package io.mergeq.coordinator.routing;

import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.SessionId;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.peer.RenewalResult;
import io.mergeq.protocol.storage.EncodedCommand;
import io.mergeq.replication.ReplicatedLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Routes calls to the leader. A call fails as soon as the log stops naming the node that received it, so that callers do
 * not wait for the transport's timeout on a paused or unreachable leader. Its commands may still take effect.
 */
public final class LeaderRouter implements LeaderService {
    static final long LEADER_CHECK_INTERVAL_MS = 50;

    private final EventLoop loop;
    private final ReplicatedLog<?> log;
    private final Function<String, LeaderService> servicesById;
    private final Map<CompletableFuture<?>, String> leaderIdsByCall = new LinkedHashMap<>();
    private boolean checkScheduled;

    public LeaderRouter(EventLoop loop, ReplicatedLog<?> log, Function<String, LeaderService> servicesById) {
        this.loop = loop;
        this.log = log;
        this.servicesById = servicesById;
    }

    @Override
    public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<EncodedCommand> commands) {
        return callLeader(leader -> leader.executeCommands(commands));
    }

    @Override
    public CompletableFuture<RenewalResult> renewLeases(List<SessionId> sessions) {
        return callLeader(leader -> leader.renewLeases(sessions));
    }

    @Override
    public CompletableFuture<Long> readPlanningDelayMs() {
        return callLeader(LeaderService::readPlanningDelayMs);
    }

    private <T> CompletableFuture<T> callLeader(Function<LeaderService, CompletableFuture<T>> call) {
        Optional<String> leaderId = log.findLeaderId();
        if (leaderId.isEmpty()) {
            return CompletableFuture.failedFuture(createUnavailableError("no leader is known"));
        }
        CompletableFuture<T> result =
                call.apply(servicesById.apply(leaderId.get())).copy();
        leaderIdsByCall.put(result, leaderId.get());
        scheduleCheck();
        return result;
    }

    private void scheduleCheck() {
        if (!checkScheduled && !leaderIdsByCall.isEmpty()) {
            checkScheduled = true;
            loop.scheduleTask(LEADER_CHECK_INTERVAL_MS, this::failCallsToFormerLeaders);
        }
    }

    private void failCallsToFormerLeaders() {
        checkScheduled = false;
        String leaderId = log.findLeaderId().orElse(null);
        leaderIdsByCall.keySet().removeIf(CompletableFuture::isDone);
        leaderIdsByCall.entrySet().stream()
                .filter(call -> !call.getValue().equals(leaderId))
                .toList()
                .forEach(call -> call.getKey()
                        .completeExceptionally(createUnavailableError(call.getValue() + " no longer leads")));
        scheduleCheck();
    }

    private static ServiceUnavailableException createUnavailableError(String message) {
        return new ServiceUnavailableException(ServiceUnavailableException.Reason.UNAVAILABLE, message);
    }
}
