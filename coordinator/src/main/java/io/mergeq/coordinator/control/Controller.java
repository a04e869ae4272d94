package io.mergeq.coordinator.control;

import io.mergeq.coordinator.QueueService;
import io.mergeq.core.QueueEvent;
import io.mergeq.protocol.loop.EventLoop;
import io.mergeq.replication.ReplicatedLog;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a coordinator's logic, and exposes its entry points for clients, workers and peers. */
public final class Controller {
    private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);

    private final ControlSettings settings;
    private final EventLoop loop;
    private final ReplicatedLog<Proposal> log;
    private final QueueReplica replica;
    private final Function<String, LeaderService> peersById;
    private final BuildDispatcher dispatcher;
    private final EventWaiters eventWaiters;
    private final QueueService queueService;
    private final WorkerGateway workerGateway;
    private final LeaderService peerService;
    private @Nullable LeaderTerm leaderTerm;

    public Controller(
            ControlSettings settings,
            EventLoop loop,
            ReplicatedLog<Proposal> log,
            QueueReplica replica,
            Function<String, LeaderService> peersById) {
        this.settings = settings;
        this.loop = loop;
        this.log = log;
        this.replica = replica;
        this.peersById = peersById;
        this.dispatcher = new BuildDispatcher(replica.getStore());
        this.eventWaiters = new EventWaiters(loop, replica.getStore().getHistory());
        LeaderService leader = new LeaderRouter(settings.nodeId(), this::findLeader);
        CommandBatcher commands = new CommandBatcher(loop, leader::executeCommands);
        this.queueService = new ReplicatedQueueService(loop, log, replica, commands, eventWaiters);
        this.workerGateway = new WorkerGateway(loop, log, leader, commands, dispatcher);
        this.peerService = new LeaderRouter(settings.nodeId(), this::findLocalLeader);
    }

    /** Starts reacting to the replica. Any thread may call it. */
    public void start() {
        loop.execute(() -> replica.setListener(new ReplicaListener()));
    }

    public QueueService getQueueService() {
        return queueService;
    }

    public WorkerGateway getWorkerGateway() {
        return workerGateway;
    }

    /** Returns the handler of forwarded requests, which never forwards them again. */
    public LeaderService getPeerService() {
        return peerService;
    }

    private Optional<LeaderService> findLocalLeader() {
        return Optional.ofNullable(leaderTerm);
    }

    private Optional<LeaderService> findLeader() {
        return findLocalLeader()
                .or(() -> log.findLeaderId()
                        .filter(id -> !id.equals(settings.nodeId()))
                        .map(peersById));
    }

    private final class ReplicaListener implements QueueReplica.Listener {
        @Override
        public void observeEvent(QueueEvent event) {
            dispatcher.observeEvent(event);
            if (leaderTerm != null) {
                leaderTerm.observeEvent(event);
            }
        }

        @Override
        public void observeAppliedEntries() {
            eventWaiters.releaseSatisfiedWaiters();
        }

        @Override
        public void observeLeadershipChange() {
            if (leaderTerm != null) {
                LOGGER.info("{} no longer leads", settings.nodeId());
                leaderTerm.stop();
                leaderTerm = null;
            }
            Long term = replica.getLeaderTerm();
            if (term != null) {
                LOGGER.info("{} leads in term {}", settings.nodeId(), term);
                leaderTerm = new LeaderTerm(term, loop, log, replica, settings);
                leaderTerm.start();
            }
        }
    }
}
