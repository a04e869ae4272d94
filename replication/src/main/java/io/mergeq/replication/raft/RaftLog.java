package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.alipay.sofa.jraft.util.Utils;
import io.mergeq.replication.LogStateMachine;
import io.mergeq.replication.NodeTransport;
import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.ReplicatedLog;
import io.mergeq.replication.ReplicationException;
import io.mergeq.replication.ReplicationException.Reason;
import io.mergeq.replication.ReplicationStatus;
import io.mergeq.replication.RocksDbLibrary;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;

/** The {@link ReplicatedLog} on SOFAJRaft. */
public final class RaftLog<C> implements ReplicatedLog<C> {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_PENDING_BYTES = 4 * MAX_ENTRY_BYTES;

    private final RaftNode node;
    private final ReadBarrier readBarrier;
    private final PeriodicTasks tasks = new PeriodicTasks();
    private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);

    private RaftLog(RaftNode node, RestartGate gate) {
        this.node = node;
        readBarrier = new ReadBarrier(node, gate);
    }

    /**
     * Opens the node's storage and adds the Raft service to {@code transport}, which the caller starts afterwards.
     * {@code stateMachine} may be called before this returns.
     *
     * @throws IOException if the storage is damaged, in use or belongs to another cluster
     */
    public static <C> ReplicatedLog<C> start(
            RaftLogOptions options, NodeTransport transport, LogStateMachine<C> stateMachine) throws IOException {
        TransportOptions cluster = transport.getOptions();
        RocksDbLibrary.load(options.directory());
        String groupId = RaftSettings.configureGroup(cluster);
        StorageIdentity.claimDirectory(options.directory(), cluster);

        RestartGate gate = new RestartGate(transport.getPeerIds());
        RaftNode node = new RaftNode(groupId, cluster.nodeId(), gate);
        GateFilter gateFilter = new GateFilter(gate, () -> node.getPeerState().logPosition());
        IncarnationTable incarnations =
                new IncarnationTable(cluster.nodeId(), options.directory(), options.electionTimeout());
        StorageRecovery recovery = new StorageRecovery(options.directory());
        Map<String, PeerClient> peers = PeerClient.createClients(transport, incarnations);
        CommitNotifier notifier = new CommitNotifier(groupId, cluster.nodeId(), peers);
        RaftStateMachine<C> adapter = new RaftStateMachine<>(stateMachine, notifier, recovery, task -> {
            var unused = ThreadPoolsFactory.runInThread(groupId, task);
        });
        ElectionTimeout electionTimeout = new ElectionTimeout(options.electionTimeout(), Utils::monotonicMs);
        NodeOptions nodeOptions = new RaftNodeOptions(peers, gateFilter, electionTimeout);
        nodeOptions.setFsm(adapter);
        RaftSettings.configureNode(nodeOptions, options, cluster.members().keySet());
        recovery.prepareStorage(groupId, nodeOptions);
        SnapshotScrubber scrubber =
                new SnapshotScrubber(Path.of(nodeOptions.getSnapshotUri()), adapter::reportFatalError);

        SnapshotScheduler scheduler =
                new SnapshotScheduler(node, options, adapter::getEntriesSinceSnapshot, new Random());
        RaftLog<C> log = new RaftLog<>(node, gate);
        try {
            log.loadStorage(options, nodeOptions, adapter);
            gate.recordStoredTerm(node.getStatus().term());
            // SOFAJRaft does not sync the parent of the directories that it creates.
            Utils.fsync(options.directory().toFile());
            transport.addPeerService(new RaftService(
                    cluster.nodeId(),
                    new IncarnationFilter(incarnations, new RequestDispatcher(node, gateFilter, scrubber, scheduler)),
                    new PeerStateReporter(node, incarnations, recovery)));
        } catch (IOException | RuntimeException e) {
            recovery.recordFailure();
            log.close();
            throw e;
        }
        log.tasks.scheduleTask("election tick", electionTimeout.getTickInterval(), electionTimeout::recordTick);
        PeerPoller poller = new PeerPoller(transport, gate, incarnations, recovery);
        log.tasks.scheduleTask(
                "restart gate", CHECK_INTERVAL, new GateTask(node, gate, poller, log.readBarrier, recovery));
        log.tasks.scheduleTask("replacement", CHECK_INTERVAL, () -> {
            if (gate.hasBound() && !peers.isEmpty() && !incarnations.isOwnIncarnationLatest()) {
                adapter.reportFatalError(new IOException(
                        "this process has been replaced by a later one with the id " + cluster.nodeId()));
            }
        });
        log.scheduleMaintenance(options, scheduler, scrubber);
        return log;
    }

    @Override
    public CompletableFuture<Long> propose(long expectedTerm, byte[] data, C context) {
        int byteCount = data.length;
        if (byteCount > MAX_ENTRY_BYTES) {
            return CompletableFuture.failedFuture(new ReplicationException(
                    Reason.ENTRY_TOO_LARGE, "entry has " + byteCount + " bytes; the limit is " + MAX_ENTRY_BYTES));
        }
        if (!node.isLeaderInTerm(expectedTerm)) {
            return CompletableFuture.failedFuture(createNotLeaderError(expectedTerm));
        }
        if (!pendingBytes.tryAcquire(byteCount)) {
            return CompletableFuture.failedFuture(new ReplicationException(
                    Reason.UNAVAILABLE, "uncommitted entries would exceed " + MAX_PENDING_BYTES + " bytes"));
        }
        Proposal<C> proposal = new Proposal<>(context, new CompletableFuture<>());
        try {
            node.apply(new Task(ByteBuffer.wrap(data), proposal, expectedTerm));
        } catch (IllegalStateException e) {
            proposal.run(new Status(RaftError.ENODESHUTDOWN, "the node is stopping"));
        }
        return unwrapFailure(proposal.result().whenComplete((index, error) -> pendingBytes.release(byteCount)));
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return unwrapFailure(readBarrier.awaitCommittedEntries());
    }

    @Override
    public CompletableFuture<Void> confirmLeadership(long term) {
        if (!node.isLeaderInTerm(term)) {
            return CompletableFuture.failedFuture(createNotLeaderError(term));
        }
        // A node that leads in one term both before and after the read has served the read itself.
        return unwrapFailure(readBarrier.awaitCommittedEntries().thenRun(() -> {
            if (!node.isLeaderInTerm(term)) {
                throw createNotLeaderError(term);
            }
        }));
    }

    @Override
    public Optional<String> findLeaderId() {
        return node.findLeaderId();
    }

    @Override
    public ReplicationStatus getStatus() {
        return node.getStatus();
    }

    @Override
    public void close() {
        tasks.close();
        node.shutdown();
        try {
            node.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void loadStorage(RaftLogOptions options, NodeOptions nodeOptions, RaftStateMachine<C> adapter)
            throws IOException {
        Throwable cause;
        try {
            if (node.init(nodeOptions)) {
                return;
            }
            cause = adapter.getFatalError();
        } catch (RuntimeException e) {
            cause = e;
        }
        throw new IOException(
                "the vote file or the snapshot in " + options.directory() + " is missing, damaged or unsupported"
                        + (cause == null ? "" : ": " + cause),
                cause);
    }

    private void scheduleMaintenance(RaftLogOptions options, SnapshotScheduler scheduler, SnapshotScrubber scrubber) {
        tasks.scheduleTask("scrub timer", SnapshotScrubber.INTERVAL, scrubber::requestVerification);
        tasks.scheduleTask("scrub", CHECK_INTERVAL, scrubber::runRequestedVerification);
        tasks.scheduleTask("snapshot", CHECK_INTERVAL, scheduler);
        tasks.scheduleTask("vote timeout", options.electionTimeout(), node::abandonStalledElection);
    }

    private static ReplicationException createNotLeaderError(long term) {
        return new ReplicationException(Reason.NOT_LEADER, "this node is not the leader in term " + term);
    }

    /** Returns a future whose callbacks receive the {@link ReplicationException} itself. */
    private static <T> CompletableFuture<T> unwrapFailure(CompletableFuture<T> source) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = source.whenComplete((value, error) -> {
            if (error == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(error instanceof CompletionException ? error.getCause() : error);
            }
        });
        return result;
    }
}
