package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.alipay.sofa.jraft.util.Utils;
import io.mergeq.protocol.raft.PeerStateResponse;
import io.mergeq.replication.LogStateMachine;
import io.mergeq.replication.ManagedLog;
import io.mergeq.replication.Membership;
import io.mergeq.replication.NodeTransport;
import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.RocksDbLibrary;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** Assembles a {@link RaftLog} from its storage, restart gate, services and periodic tasks. */
public final class RaftLogFactory {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
    private static final Duration MEMBERSHIP_POLL_INTERVAL = Duration.ofMillis(250);

    private RaftLogFactory() {}

    /**
     * Opens the node's storage and adds the Raft service to {@code transport}, which the caller starts afterwards.
     * {@code stateMachine} may be called before this returns.
     *
     * @throws IOException if the storage is damaged, in use or belongs to another cluster
     */
    public static <C> ManagedLog<C> startLog(
            RaftLogOptions options, NodeTransport transport, LogStateMachine<C> stateMachine) throws IOException {
        TransportOptions cluster = transport.getOptions();
        RocksDbLibrary.loadLibrary(options.directory());
        String groupId = RaftSettings.configureGroup(cluster);
        StorageIdentity.claimDirectory(options.directory(), cluster);

        RestartGate gate = new RestartGate(transport.getPeerIds());
        Membership configuredMembership = Membership.ofVoters(cluster.members().keySet());
        RaftNode node = new RaftNode(groupId, cluster.nodeId(), gate, configuredMembership);
        LogEndFile logEnd = new LogEndFile(options.directory());
        DiskMonitor disk = new DiskMonitor(options.directory(), logEnd);
        GateFilter gateFilter = new GateFilter(gate, node);
        IncarnationTable incarnations =
                new IncarnationTable(cluster.nodeId(), options.directory(), options.electionTimeout());
        StorageRecovery recovery =
                new StorageRecovery(options.directory(), cluster.clusterId(), logEnd, stateMachine::verifySnapshot);
        AddressTable addresses = new AddressTable(transport, incarnations, options.directory());
        RaftPeers peers = new RaftPeers(transport, incarnations, disk);
        CommitNotifier notifier = new CommitNotifier(groupId, cluster.nodeId(), peers);
        RaftStateMachine<C> adapter = new RaftStateMachine<>(stateMachine, notifier, recovery, task -> {
            var unused = ThreadPoolsFactory.runInThread(groupId, task);
        });
        ElectionTimeout electionTimeout = new ElectionTimeout(options.electionTimeout(), Utils::monotonicMs);
        NodeOptions nodeOptions = new RaftNodeOptions(peers, gateFilter, electionTimeout);
        nodeOptions.setFsm(adapter);
        RaftSettings.configureNode(
                nodeOptions,
                options,
                configuredMembership,
                logEnd,
                stateMachine::verifySnapshot,
                term -> transport.getPeerIds().isEmpty() || gateFilter.allowsCandidacy(term));
        InitialSnapshot.completeStorage(options.directory(), cluster.clusterId(), incarnations);
        recovery.prepareStorage(groupId, nodeOptions, incarnations::recordAcceptedLoss);
        if (options.requiresState()
                && recovery.hasStartedEmpty()
                && cluster.members().size() == 1) {
            logEnd.close();
            throw new IOException(options.directory() + " is empty: " + RoundCollector.MISSING_STATE_MESSAGE);
        }
        // A sole voter elects itself before the RoundCollector runs.
        if (recovery.hasStartedFromRestore() && cluster.members().size() == 1) {
            incarnations.raiseEpoch();
        }
        SnapshotScrubber scrubber = new SnapshotScrubber(
                Path.of(nodeOptions.getSnapshotUri()), stateMachine::verifySnapshot, adapter::reportFatalError);

        SnapshotScheduler scheduler = new SnapshotScheduler(node, options, adapter::getEntriesSinceSnapshot);
        ReadBarrier readBarrier = new ReadBarrier(node, gate);
        ReadProbe readProbe = new ReadProbe(node, readBarrier);
        PeerStateClient stateClient = new PeerStateClient(transport);
        PeerPoller poller = new PeerPoller(node, transport, stateClient, incarnations, addresses);
        LogReader reader = new LogReader(node, scheduler, logEnd);
        LogCopier copier = new LogCopier(node, transport);
        LeadershipTransfer transfer = new LeadershipTransfer(node, poller, peers, electionTimeout);
        MembershipManager members = new MembershipManager(
                node, incarnations, transfer, stateMachine::areMembersUpgraded, options.demotionTimeout());
        ClusterRecovery clusterRecovery =
                new ClusterRecovery(node, poller, incarnations, copier, reader, recovery, stateMachine);
        RemoteProber prober = new RemoteProber(options.demotionTimeout());
        FitnessMonitor fitness = new FitnessMonitor(node, poller, prober, disk, transfer, options.demotionTimeout());
        PeriodicTasks tasks = new PeriodicTasks();
        RaftLog<C> log = new RaftLog<>(
                node,
                readBarrier,
                readProbe,
                incarnations,
                new RaftMembershipService(node, transport, addresses, members, clusterRecovery),
                tasks,
                prober,
                logEnd);
        try {
            loadStorage(node, options, nodeOptions, adapter);
            gate.recordStoredTerm(node.getStatus().term());
            // SOFAJRaft does not sync the parent of the directories that it creates.
            Utils.fsync(options.directory().toFile());
            transport.addPeerService(new RelayService(transport));
            transport.addPeerService(new RaftService(
                    cluster.nodeId(),
                    new IncarnationFilter(incarnations, new RequestDispatcher(node, gateFilter, scrubber, scheduler)),
                    new PeerStateReporter(
                            node,
                            stateClient,
                            incarnations,
                            addresses,
                            recovery,
                            clusterRecovery,
                            disk,
                            prober,
                            () -> gate.hasPassed() && stateMachine.areMembersUpgraded()),
                    reader,
                    members,
                    disk));
        } catch (IOException | RuntimeException e) {
            recovery.recordFailure();
            log.close();
            throw e;
        }
        tasks.scheduleTask("election tick", electionTimeout.getTickInterval(), electionTimeout::recordTick);
        tasks.scheduleTask(
                "restart gate",
                CHECK_INTERVAL,
                new GateTask(
                        node,
                        gate,
                        new RoundCollector(poller, gate, incarnations, recovery, options.requiresState()),
                        copier,
                        readBarrier,
                        recovery,
                        () -> {
                            scheduler.recordEndOfReplay();
                            adapter.reportReadiness();
                        }));
        tasks.scheduleTask("disk tick", DiskMonitor.TICK_INTERVAL, disk::recordTick);
        tasks.scheduleTask("disk test", DiskMonitor.TEST_INTERVAL, () -> {
            logEnd.recordCommit(node.getKnownCommittedIndex());
            disk.testDisk(adapter::reportFatalError);
            incarnations.findWriteFailure().or(addresses::findWriteFailure).ifPresent(adapter::reportFatalError);
        });
        tasks.scheduleTask("log flush", DiskMonitor.TEST_INTERVAL, () -> disk.measureFlush(node));
        tasks.scheduleTask("suspected remotes", Duration.ofSeconds(1), fitness::updateSuspectedRemotes);
        tasks.scheduleTask("read probe", ReadProbe.INTERVAL, readProbe);
        tasks.scheduleTask("peer routes", MEMBERSHIP_POLL_INTERVAL, addresses::updateTransport);
        tasks.scheduleTask("leadership transfer", CHECK_INTERVAL, transfer);
        ReplicatorWatchdog watchdog = new ReplicatorWatchdog(node, scheduler);
        tasks.scheduleTask("membership", MEMBERSHIP_POLL_INTERVAL, () -> {
            if (gate.hasBound()) {
                Map<String, PeerStateResponse> responses = poller.pollPeers().responses();
                PollingRound round = poller.createRound(responses);
                watchdog.observeRound(round.withoutRelayedPeers());
                peers.observeRound(round);
                transfer.observeRound(round);
                members.observeRound(round);
                clusterRecovery.observeRound(round);
                fitness.observeRound(round, responses);
            }
        });
        tasks.scheduleTask("idle snapshots", MEMBERSHIP_POLL_INTERVAL, reader::closeIdleSnapshots);
        tasks.scheduleTask("replacement", CHECK_INTERVAL, () -> {
            if (incarnations.getRemovedIds().contains(cluster.nodeId())) {
                adapter.reportFatalError(new IOException(cluster.nodeId() + " has been removed from the cluster"));
            } else if (gate.hasBound() && !incarnations.isOwnIncarnationLatest()) {
                adapter.reportFatalError(new IOException(
                        "this process has been replaced by a later one with the id " + cluster.nodeId()));
            }
        });
        tasks.scheduleTask("scrub timer", SnapshotScrubber.INTERVAL, scrubber::requestVerification);
        tasks.scheduleTask("scrub", CHECK_INTERVAL, scrubber::runRequestedVerification);
        tasks.scheduleTask("snapshot", CHECK_INTERVAL, scheduler);
        tasks.scheduleTask("vote timeout", options.electionTimeout(), node::abandonStalledElection);
        return log;
    }

    private static void loadStorage(
            RaftNode node, RaftLogOptions options, NodeOptions nodeOptions, RaftStateMachine<?> adapter)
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
        node.discardUnopenedLog();
        throw new IOException(
                "the log, the vote file or the snapshot in " + options.directory()
                        + " is missing, damaged or unsupported" + (cause == null ? "" : ": " + cause),
                cause);
    }
}
