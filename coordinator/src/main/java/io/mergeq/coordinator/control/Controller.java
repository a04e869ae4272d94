package io.mergeq.coordinator.control;

import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.ControlSettings;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.clock.ClockSynchronizer;
import io.mergeq.coordinator.lease.BuildDispatcher;
import io.mergeq.coordinator.lease.RunInputs;
import io.mergeq.coordinator.lease.WorkerGateway;
import io.mergeq.coordinator.routing.CommandBatcher;
import io.mergeq.coordinator.routing.LeaderRouter;
import io.mergeq.coordinator.routing.LeaderService;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.peer.RenewalResult;
import io.mergeq.protocol.storage.EncodedCommand;
import io.mergeq.replication.ReplicatedLog;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a coordinator's logic, and exposes its entry points for clients, workers and peers. */
public final class Controller {
    private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);

    private static final long FOLLOWER_SYNCHRONIZATION_MS = 10_000;
    private static final long UPGRADE_WARNING_INTERVAL_MS = 10_000;

    private final ControlSettings settings;
    private final EventLoop loop;
    private final ReplicatedLog<Proposal> log;
    private final QueueReplica replica;
    private final Function<String, PeerService> peersById;
    private final BuildDispatcher dispatcher;
    private final EventWaiters eventWaiters;
    private final QueueService queueService;
    private final WorkerGateway workerGateway;
    private final DivergenceDetector divergenceDetector;
    private final PeerService peerService = new LocalPeerService();
    private @Nullable ClockSynchronizer clockSynchronizer;
    private @Nullable LeaderTerm leaderTerm;

    /** Creates the controller of a cluster without repositories. */
    public Controller(
            ControlSettings settings,
            EventLoop loop,
            ReplicatedLog<Proposal> log,
            QueueReplica replica,
            Function<String, PeerService> peersById) {
        this(settings, loop, log, replica, peersById, repository -> Optional.empty());
    }

    public Controller(
            ControlSettings settings,
            EventLoop loop,
            ReplicatedLog<Proposal> log,
            QueueReplica replica,
            Function<String, PeerService> peersById,
            Function<String, Optional<RepositoryConfig>> repositoryConfigs) {
        this.settings = settings;
        this.loop = loop;
        this.log = log;
        this.replica = replica;
        this.peersById = peersById;
        this.eventWaiters = new EventWaiters(loop, replica.getStore().getHistory(), replica.getEventSequences());
        LeaderService leader =
                new LeaderRouter(loop, log, id -> id.equals(settings.nodeId()) ? peerService : peersById.apply(id));
        CommandBatcher commands = new CommandBatcher(loop, replica::getRulesVersion, leader::executeCommands);
        this.dispatcher = new BuildDispatcher(loop, replica.getStore(), commands, repositoryConfigs);
        this.queueService = new ReplicatedQueueService(
                loop,
                log,
                replica,
                commands,
                eventWaiters,
                new PlanningDelayMonitor(loop, leader::readPlanningDelayMs),
                settings.usesFence());
        this.workerGateway = new WorkerGateway(loop, log, leader, commands, dispatcher, settings.leaseMs());
        this.divergenceDetector = new DivergenceDetector(
                loop, settings.nodeId(), replica.getVerification(), queueService, log::getMembership, peersById);
    }

    /** Starts reacting to the replica. Any thread may call it. */
    public void start() {
        loop.execute(() -> replica.setListener(new ReplicaListener()));
        loop.handleCompletion(
                replica.awaitReadySequence(),
                sequence -> {
                    synchronizeFollowerClock();
                    divergenceDetector.startVerification();
                    scheduleUpgradeWarning();
                },
                error -> {});
    }

    public QueueService getQueueService() {
        return queueService;
    }

    public RunInputs getRunInputs() {
        return dispatcher.getRunInputs();
    }

    public WorkerGateway getWorkerGateway() {
        return workerGateway;
    }

    /** Returns the handler of forwarded requests, which never forwards them again. */
    public PeerService getPeerService() {
        return peerService;
    }

    private List<PeerService> getPeers() {
        return selectPeers(log.getMembership().getMemberIds());
    }

    private List<PeerService> selectPeers(Set<String> memberIds) {
        return memberIds.stream()
                .filter(id -> !id.equals(settings.nodeId()))
                .map(peersById)
                .toList();
    }

    /** After a replay the queue's clock lags by the age of the last entry, which would delay this node's first term. */
    private void synchronizeFollowerClock() {
        if (replica.getLeaderTerm() == null) {
            ClockSynchronizer synchronizer = new ClockSynchronizer(
                    loop, replica.getClock(), selectPeers(log.getMembership().getMemberIds()), () -> {});
            synchronizer.start();
            loop.scheduleTask(FOLLOWER_SYNCHRONIZATION_MS, synchronizer::stop);
        }
    }

    private void scheduleUpgradeWarning() {
        loop.scheduleTask(
                UPGRADE_WARNING_INTERVAL_MS,
                () -> CommandBatcher.findUpgradeError(replica.getRulesVersion()).ifPresent(error -> {
                    LOGGER.warn("Not ready: {}", error.getMessage());
                    scheduleUpgradeWarning();
                }));
    }

    private void startTerm(long term) {
        LOGGER.info("{} leads in term {}", settings.nodeId(), term);
        leaderTerm = new LeaderTerm(term, loop, log, replica, settings, this::getPeers);
        leaderTerm.start();
    }

    private final class LocalPeerService implements PeerService {
        @Override
        public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<EncodedCommand> commands) {
            return leaderTerm == null
                    ? refuseCall()
                    : leaderTerm.executeCommands(commands).thenCompose(replica.getVerification()::holdResult);
        }

        @Override
        public CompletableFuture<RenewalResult> renewLeases(List<SessionId> sessions) {
            return leaderTerm == null ? refuseCall() : leaderTerm.renewLeases(sessions);
        }

        @Override
        public CompletableFuture<Long> readPlanningDelayMs() {
            return CompletableFuture.completedFuture(replica.getPlanner().getDelayMs());
        }

        @Override
        public CompletableFuture<Long> readWallTime() {
            return CompletableFuture.completedFuture(replica.getClock().getWallTimeMs());
        }

        @Override
        public CompletableFuture<Integer> readMaxRulesVersion() {
            return CompletableFuture.completedFuture(RulesVersion.LATEST);
        }

        @Override
        public CompletableFuture<Optional<Long>> readStateDigest(long index, int digestVersion) {
            return CompletableFuture.completedFuture(
                    digestVersion == StateDigests.VERSION ? replica.getDigests().findDigest(index) : Optional.empty());
        }

        private <T> CompletableFuture<T> refuseCall() {
            return CompletableFuture.failedFuture(new ServiceUnavailableException(
                    ServiceUnavailableException.Reason.UNAVAILABLE, settings.nodeId() + " does not lead"));
        }
    }

    private final class ReplicaListener implements QueueReplica.Listener {
        @Override
        public void observeDigest(long index, long digest) {
            divergenceDetector.observeDigest(index, digest);
        }

        @Override
        public void observeEvent(QueueEvent event) {
            dispatcher.observeEvent(event);
            if (leaderTerm != null) {
                leaderTerm.observeEvent(event);
            }
        }

        @Override
        public void observeHistoryGrowth() {
            divergenceDetector.startVerification();
            eventWaiters.releaseSatisfiedWaiters();
        }

        @Override
        public void observeLeadershipChange() {
            if (clockSynchronizer != null) {
                clockSynchronizer.stop();
            }
            if (leaderTerm != null) {
                LOGGER.info("{} no longer leads", settings.nodeId());
                leaderTerm.stop();
                leaderTerm = null;
            }
            Long term = replica.getLeaderTerm();
            if (term != null) {
                clockSynchronizer = new ClockSynchronizer(
                        loop,
                        replica.getClock(),
                        selectPeers(log.getMembership().voterIds()),
                        () -> startTerm(term));
                clockSynchronizer.start();
            }
        }
    }
}
