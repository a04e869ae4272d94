package io.mergeq.coordinator.simulation;

import com.google.protobuf.ByteString;
import io.mergeq.coordinator.control.Proposal;
import io.mergeq.coordinator.control.QueueReplica;
import io.mergeq.core.command.Command;
import io.mergeq.protocol.storage.CommandBatchCodec;
import io.mergeq.replication.CommittedEntry;
import io.mergeq.replication.Membership;
import io.mergeq.replication.ReplicatedLog;
import io.mergeq.replication.ReplicationException;
import io.mergeq.replication.ReplicationException.Reason;
import io.mergeq.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One process's view of the {@link Consensus}. It lags, and learns late that it was deposed. */
final class SimulatedLog implements ReplicatedLog<Proposal> {
    private static final long MAX_LATENCY_MS = 30;
    private static final long READ_TIMEOUT_MS = 2_000;

    private record Read(int index, CompletableFuture<Void> result) {}

    final SimulatedProcess process;
    private final Environment environment;
    private final Consensus consensus;
    private final QueueReplica replica;
    private final List<Read> pendingReads = new ArrayList<>();
    private final List<CompletableFuture<Long>> proposalResults = new ArrayList<>();
    private Consensus.Term ownTerm;
    private boolean leaderStartPending;
    private Optional<String> knownLeaderId = Optional.empty();
    private int appliedCount;
    private long stalledUntilMs;

    SimulatedLog(Environment environment, Consensus consensus, SimulatedProcess process, QueueReplica replica) {
        this.environment = environment;
        this.consensus = consensus;
        this.process = process;
        this.replica = replica;
    }

    @Override
    public CompletableFuture<Long> propose(long expectedTerm, byte[] data, Proposal context) {
        List<Command> commands = CommandBatchCodec.decodeEntry(data).commands();
        reachSteps(commands, DispatchStep.BUILD_CHOSEN, DispatchStep.REPORT_RECEIVED);
        if (!isLeaderIn(expectedTerm)) {
            return CompletableFuture.failedFuture(new ReplicationException(Reason.NOT_LEADER, "not the leader"));
        }
        CompletableFuture<Long> result = new CompletableFuture<>();
        proposalResults.removeIf(CompletableFuture::isDone);
        proposalResults.add(result);
        ownTerm.uncommittedEntries().add(new Consensus.Entry(ownTerm, ByteString.copyFrom(data), context, result));
        environment.scheduleEvent(drawLatencyMs(), () -> consensus.replicateEntries(1));
        reachSteps(commands, DispatchStep.FUNDING_APPENDED, DispatchStep.REPORT_APPENDED);
        return result;
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return readIndex(term -> true);
    }

    @Override
    public CompletableFuture<Void> confirmLeadership(long expectedTerm) {
        return isLeaderIn(expectedTerm)
                ? readIndex(term -> term.number() == expectedTerm)
                : CompletableFuture.failedFuture(new ReplicationException(Reason.NOT_LEADER, "not the leader"));
    }

    @Override
    public Optional<String> findLeaderId() {
        return knownLeaderId;
    }

    @Override
    public Membership getMembership() {
        return consensus.getMembership();
    }

    @Override
    public ReplicationStatus getStatus() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}

    int getAppliedCount() {
        return appliedCount;
    }

    boolean isLeader() {
        return ownTerm != null;
    }

    boolean isLeaderIn(long termNumber) {
        return !process.isKilled() && ownTerm != null && ownTerm.number() == termNumber;
    }

    void stallApply(long durationMs) {
        stalledUntilMs = Math.max(stalledUntilMs, environment.getNowMs() + durationMs);
    }

    void loadSnapshot(Consensus.Snapshot snapshot) {
        replica.loadSnapshot(snapshot.directory());
        appliedCount = snapshot.index();
    }

    void startTerm(Consensus.Term term) {
        stopTerm();
        ownTerm = term;
        leaderStartPending = true;
        knownLeaderId = Optional.of(process.hostName);
        scheduleApply();
    }

    /** May learn of a new leader, or, more slowly, that there is none. */
    void updateKnownLeader() {
        Optional<Consensus.Term> term = consensus.findReachableTerm(this);
        if (process.isRunning() && environment.drawBoolean(term.isPresent() ? 0.5 : 0.01)) {
            knownLeaderId = term.map(latest -> latest.leader().process.hostName);
            if (term.isEmpty() || !isLeaderIn(term.get().number())) {
                stopTerm();
            }
        }
    }

    void scheduleApply() {
        int committedCount = consensus.committedEntries.size();
        if ((appliedCount < committedCount || leaderStartPending)
                && environment.getNowMs() >= stalledUntilMs
                && consensus.findReachableTerm(this).isPresent()) {
            process.scheduleTask(drawLatencyMs(), () -> applyEntries(committedCount));
        }
    }

    private void stopTerm() {
        if (ownTerm != null) {
            ownTerm = null;
            leaderStartPending = false;
            proposalResults.forEach(result ->
                    result.completeExceptionally(new ReplicationException(Reason.OUTCOME_UNKNOWN, "deposed")));
            proposalResults.clear();
            process.runTask(() -> replica.setLeaderTerm(null));
        }
    }

    private void applyEntries(int committedCount) {
        for (Consensus.Snapshot snapshot : consensus.snapshots) {
            if (ownTerm == null && snapshot.index() > appliedCount && environment.drawBoolean(0.5)) {
                loadSnapshot(snapshot);
            }
        }
        List<CommittedEntry<Proposal>> batch = new ArrayList<>();
        for (; appliedCount < committedCount; appliedCount++) {
            Consensus.Entry entry = consensus.committedEntries.get(appliedCount);
            // Each term starts with an entry of Raft's own.
            long index = appliedCount + 1L + entry.term().number();
            boolean isProposer = isLeaderIn(entry.term().number());
            batch.add(new CommittedEntry<>(
                    index, entry.term().number(), entry.data(), isProposer ? entry.context() : null));
            if (isProposer) {
                process.execute(() -> entry.result().complete(index));
            }
        }
        replica.applyEntries(batch);
        if (leaderStartPending && appliedCount >= ownTerm.startIndex()) {
            leaderStartPending = false;
            replica.setLeaderTerm(ownTerm.number());
        }
        completeReads();
    }

    /** Asks for a quorum at once and delivers its answer later, when another node may lead. */
    private CompletableFuture<Void> readIndex(Predicate<Consensus.Term> isAccepted) {
        Read read = new Read(consensus.committedEntries.size(), new CompletableFuture<>());
        process.scheduleTask(READ_TIMEOUT_MS, () -> {
            if (!read.result().isDone()) {
                read.result().completeExceptionally(new ReplicationException(Reason.UNAVAILABLE, "no quorum"));
            }
        });
        if (consensus.findReachableTerm(this).filter(isAccepted).isPresent()) {
            process.scheduleTask(drawLatencyMs(), () -> {
                pendingReads.add(read);
                completeReads();
            });
        }
        return read.result();
    }

    private void completeReads() {
        pendingReads.stream()
                .filter(read -> read.index() <= appliedCount)
                .forEach(read -> read.result().complete(null));
        pendingReads.removeIf(read -> read.result().isDone());
    }

    private void reachSteps(List<Command> commands, DispatchStep fundingStep, DispatchStep reportStep) {
        for (Command command : commands) {
            if (command instanceof Command.FundBuild) {
                environment.reachStep(fundingStep);
            } else if (command instanceof Command.FinishBuild) {
                environment.reachStep(reportStep);
            }
        }
    }

    private long drawLatencyMs() {
        return environment.drawDurationMs(1, MAX_LATENCY_MS);
    }
}
