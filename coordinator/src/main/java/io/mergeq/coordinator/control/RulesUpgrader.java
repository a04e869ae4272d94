package io.mergeq.coordinator.control;

import io.mergeq.coordinator.routing.CommandExecutor;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.loop.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** On the leader, raises the queue's rules version to the latest one that every coordinator supports. */
final class RulesUpgrader {
    private static final long POLL_TIMEOUT_MS = 2_000;

    private final EventLoop loop;
    private final IntSupplier rulesVersion;
    private final Supplier<List<PeerService>> peers;
    private final CommandExecutor commands;
    private boolean pollInFlight;

    RulesUpgrader(
            EventLoop loop, IntSupplier rulesVersion, Supplier<List<PeerService>> peers, CommandExecutor commands) {
        this.loop = loop;
        this.rulesVersion = rulesVersion;
        this.peers = peers;
        this.commands = commands;
    }

    /**
     * Asks all peers at once. An answer of an earlier poll does not count, because that peer may have been downgraded. A peer that
     * does not answer counts as the earliest supported release: an earlier one stops at the entry that raises the version.
     */
    CompletableFuture<Integer> readCommonVersion() {
        CompletableFuture<Integer> commonVersion = CompletableFuture.completedFuture(RulesVersion.LATEST);
        for (PeerService peer : peers.get()) {
            CompletableFuture<Integer> version =
                    peer.readMaxRulesVersion().exceptionally(error -> RulesVersion.MIN_WRITABLE);
            loop.scheduleTask(POLL_TIMEOUT_MS, () -> version.complete(RulesVersion.MIN_WRITABLE));
            commonVersion = commonVersion.thenCombine(version, Math::min);
        }
        return commonVersion;
    }

    void pollPeers() {
        if (!pollInFlight && rulesVersion.getAsInt() < RulesVersion.LATEST) {
            pollInFlight = true;
            loop.handleCompletion(readCommonVersion(), this::raiseVersion, error -> pollInFlight = false);
        }
    }

    private void raiseVersion(int version) {
        if (version <= rulesVersion.getAsInt()) {
            pollInFlight = false;
            return;
        }
        loop.handleCompletion(
                commands.executeCommand(new Command.RaiseRulesVersion(version)),
                rejection -> pollInFlight = false,
                error -> pollInFlight = false);
    }
}
