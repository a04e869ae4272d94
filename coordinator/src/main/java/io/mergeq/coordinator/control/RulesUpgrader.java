package io.mergeq.coordinator.control;

import io.mergeq.coordinator.routing.CommandExecutor;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Command;
import io.mergeq.loop.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** On the leader, raises the queue's rules version to the latest one that every coordinator supports. */
final class RulesUpgrader {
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

    /** Asks all peers at once. An answer of an earlier poll does not count, because that peer may have been downgraded. */
    void pollPeers() {
        if (pollInFlight || rulesVersion.getAsInt() == RulesVersion.LATEST) {
            return;
        }
        pollInFlight = true;
        CompletableFuture<Integer> commonVersion = CompletableFuture.completedFuture(RulesVersion.LATEST);
        for (PeerService peer : peers.get()) {
            commonVersion = commonVersion.thenCombine(peer.readMaxRulesVersion(), Math::min);
        }
        loop.handleCompletion(commonVersion, this::raiseVersion, error -> pollInFlight = false);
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
