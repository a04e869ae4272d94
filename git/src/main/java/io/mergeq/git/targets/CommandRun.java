package io.mergeq.git.targets;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One run of a target command, which the analyses that need its tree share. Thread-safe. */
final class CommandRun {
    private final TargetCommand command;
    private final String tree;
    private final Origin origin;
    private final CompletableFuture<String> output = new CompletableFuture<>();
    private final List<AnalysisTicket> tickets = new ArrayList<>();
    private final Set<String> triedPeers = new HashSet<>();
    private CompletableFuture<?> attemptEnd = CompletableFuture.completedFuture(null);
    private @Nullable Thread thread;
    private boolean isAbandoned;
    private volatile boolean hasStarted;

    /** Where the tree comes from. */
    enum Origin {
        /** The run updates the command's cache. */
        MAINLINE,
        UNLANDED,
        /** Another coordinator waits for the run, which is not passed on. */
        PEER
    }

    /** The best priority and position of the analyses that wait for a run. */
    record Rank(AnalysisPriority priority, long sequence) {}

    /** Returns nothing if the run must be repeated elsewhere. */
    interface Attempt {
        Optional<String> computeOutput() throws IOException, InterruptedException;
    }

    CommandRun(TargetCommand command, String tree, Origin origin, AnalysisTicket ticket) {
        this.command = command;
        this.tree = tree;
        this.origin = origin;
        tickets.add(ticket);
    }

    TargetCommand getCommand() {
        return command;
    }

    Origin getOrigin() {
        return origin;
    }

    /** Fails with an {@link IOException} if the command has failed, and is cancelled if nothing needs it any more. */
    CompletableFuture<String> getOutput() {
        return output;
    }

    void recordStart() {
        hasStarted = true;
    }

    /** Returns whether the run has a slot on this coordinator. */
    boolean hasStarted() {
        return hasStarted;
    }

    /** Returns false if the run has been given up. */
    synchronized boolean tryAddTicket(AnalysisTicket ticket) {
        return !isAbandoned && tickets.add(ticket);
    }

    /** Returns nothing, from then on, once every ticket is cancelled. */
    synchronized Optional<Rank> findRank() {
        tickets.removeIf(AnalysisTicket::isCancelled);
        isAbandoned |= tickets.isEmpty();
        AnalysisPriority priority = origin == Origin.MAINLINE ? AnalysisPriority.MAINLINE : AnalysisPriority.LOW;
        long sequence = Long.MAX_VALUE;
        for (AnalysisTicket ticket : tickets) {
            priority = Comparators.min(priority, ticket.getPriority());
            sequence = Math.min(sequence, ticket.getSequence());
        }
        return isAbandoned ? Optional.empty() : Optional.of(new Rank(priority, sequence));
    }

    synchronized boolean hasPriority(AnalysisPriority priority) {
        return tickets.stream().anyMatch(ticket -> ticket.getPriority() == priority);
    }

    /** Returns whether the coordinator {@code peerId} may take the run. Each gets one attempt. */
    synchronized boolean mayRunOnPeer(String peerId) {
        return origin == Origin.UNLANDED && !triedPeers.contains(peerId);
    }

    void runLocally() {
        runAttempt(() -> Optional.of(command.runCommand(tree, origin == Origin.MAINLINE)));
    }

    /** Leaves the output incomplete if {@code peer} fails for any reason, so that no other machine's fault affects a change. */
    void runOnPeer(CommandPeer peer) {
        synchronized (this) {
            triedPeers.add(peer.getId());
        }
        runAttempt(() -> command.tryRunOnPeer(peer, tree));
    }

    void cancelRun() {
        synchronized (this) {
            isAbandoned = true;
        }
        output.cancel(false);
    }

    /** Like {@link #cancelRun}, but returns once the command's processes have ended. */
    void abortRun() {
        cancelRun();
        CompletableFuture<?> attempt;
        synchronized (this) {
            attempt = attemptEnd;
            if (thread != null) {
                thread.interrupt();
            }
        }
        attempt.join();
    }

    private void runAttempt(Attempt attempt) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        synchronized (this) {
            thread = Thread.currentThread();
            attemptEnd = end;
        }
        try {
            if (!output.isDone()) {
                attempt.computeOutput().ifPresent(output::complete);
            }
        } catch (IOException | RuntimeException e) {
            output.completeExceptionally(e);
        } catch (InterruptedException e) {
            output.cancel(false);
        } finally {
            synchronized (this) {
                thread = null;
            }
            end.complete(null);
        }
    }
}
