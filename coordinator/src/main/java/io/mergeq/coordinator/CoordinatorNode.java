package io.mergeq.coordinator;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import io.mergeq.api.HealthProblem;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.config.ConfigException;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.NotificationsFile;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RevocationsMarker;
import io.mergeq.coordinator.auth.LoggedRevocations;
import io.mergeq.coordinator.ci.LostRunCheck;
import io.mergeq.coordinator.control.Controller;
import io.mergeq.coordinator.control.Proposal;
import io.mergeq.coordinator.control.QueueReplica;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.health.HealthMonitor;
import io.mergeq.coordinator.health.JobWorkerCheck;
import io.mergeq.coordinator.health.RevokedTokenCheck;
import io.mergeq.coordinator.health.RollbackCheck;
import io.mergeq.coordinator.health.WorkerProblemCheck;
import io.mergeq.coordinator.http.HttpServer;
import io.mergeq.coordinator.jobs.JobClaimEndpoint;
import io.mergeq.coordinator.jobs.JobScheduler;
import io.mergeq.coordinator.landing.ReplacementCheck;
import io.mergeq.coordinator.landing.StaleStateCheck;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.logs.ClusterLogStore;
import io.mergeq.coordinator.notifications.Notifier;
import io.mergeq.coordinator.queues.NodeContext;
import io.mergeq.coordinator.queues.NodeDirectories;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.queues.QueueSupervisor;
import io.mergeq.coordinator.rpc.ClonePermitEndpoint;
import io.mergeq.coordinator.rpc.PeerClient;
import io.mergeq.coordinator.rpc.PeerEndpoint;
import io.mergeq.coordinator.rpc.SubmoduleEndpoint;
import io.mergeq.coordinator.rpc.WitnessCheck;
import io.mergeq.coordinator.rpc.WorkerAuthenticator;
import io.mergeq.coordinator.rpc.WorkerEndpoint;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.coordinator.targets.MachineIdentity;
import io.mergeq.coordinator.targets.TargetCommandEndpoint;
import io.mergeq.coordinator.targets.TargetCommandOffloader;
import io.mergeq.coordinator.tasks.SharedThreads;
import io.mergeq.git.targets.CommandScheduler;
import io.mergeq.loop.ThreadEventLoop;
import io.mergeq.replication.ManagedLog;
import io.mergeq.replication.NodeTransport;
import io.mergeq.replication.raft.RaftLogFactory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One running coordinator: its store, state thread, Raft node, gRPC server and HTTP server. */
public final class CoordinatorNode implements AutoCloseable {
    private final Closer resources = Closer.create();
    private final ThreadEventLoop loop = new ThreadEventLoop("mergeq-state");
    private final ThreadEventLoop plannerLoop = new ThreadEventLoop("mergeq-planner");
    private final ThreadEventLoop readLoop = new ThreadEventLoop("mergeq-read");
    private final ClusterHealth health = new ClusterHealth(InstantSource.system());

    private CoordinatorNode() {}

    /** Starts a coordinator without a configuration file, and so without a launcher. */
    public static CoordinatorNode start(CoordinatorConfig config) throws IOException {
        return start(config, Optional.empty());
    }

    /** Starts a coordinator, and returns without waiting for its peers. */
    public static CoordinatorNode start(CoordinatorConfig config, Optional<Path> configFile) throws IOException {
        Optional<LauncherConfig> launcher = configFile.flatMap(LauncherConfig::findForCoordinator);
        Optional<RepositoryCatalog> catalog =
                config.repository().map(repository -> new RepositoryCatalog(repository, configFile));
        CoordinatorNode node = new CoordinatorNode();
        try {
            node.openResources(
                    config, launcher, catalog, new NotificationsFile(configFile), new StartMarkers(config, configFile));
            return node;
        } catch (IOException | RuntimeException e) {
            node.close();
            // The log reports any failure of the state thread during its start as a damaged snapshot.
            if (node.getTermination()
                            .handle((unused, error) -> error == null ? null : error.getCause())
                            .getNow(null)
                    instanceof ConfigException mismatch) {
                throw mismatch;
            }
            throw e;
        }
    }

    /** Returns a future that completes when the node is closed, or fails with the error that stopped it. */
    public CompletableFuture<Void> getTermination() {
        return loop.getTermination();
    }

    @Override
    public synchronized void close() {
        try {
            resources.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void openResources(
            CoordinatorConfig config,
            Optional<LauncherConfig> launcher,
            Optional<RepositoryCatalog> catalog,
            NotificationsFile receivers,
            StartMarkers markers)
            throws IOException {
        ControlSettings settings = NodeOptions.createControlSettings(config);
        RevocationsMarker revocationsMarker = new RevocationsMarker(config);
        revocationsMarker.requireRevocations();
        revocationsMarker.recordRevocations();
        QueueStore store = QueueStore.openOnDisk(config.dataDirectory().resolve("history"), loop::stopWithError);
        addCloseAction(store::close);
        addCloseAction(plannerLoop::close);
        addCloseAction(readLoop::close);
        addCloseAction(loop::close);
        loop.handleCompletion(plannerLoop.getTermination(), unused -> {}, loop::stopWithError);
        loop.handleCompletion(readLoop.getTermination(), unused -> {}, loop::stopWithError);
        RevokedTokenCheck tokens = new RevokedTokenCheck(config.credentials(), InstantSource.system());
        NodeTransport transport =
                new NodeTransport(NodeOptions.createTransportOptions(config, tokens::authenticateToken));
        addCloseAction(transport::close);
        QueueReplica replica = new QueueReplica(loop, plannerLoop, Clock.systemUTC(), store, settings.policy());
        replica.startReadReplica(readLoop);
        replica.startReplay();
        Optional<LostRunCheck> lostRuns = catalog.map(LostRunCheck::new);
        lostRuns.ifPresent(check -> replica.setEpochCheck(check::isCleared));
        ModeCheck modeCheck = new ModeCheck(config.repository().isPresent(), store);
        ManagedLog<Proposal> log = RaftLogFactory.startLog(
                NodeOptions.createLogOptions(config, markers.hasStarted()),
                transport,
                new StateThreadAdapter(loop, replica, store, modeCheck, markers::recordStart));
        addCloseAction(log::close);

        Controller controller = new Controller(
                settings,
                loop,
                log,
                replica,
                peerId -> new PeerClient(transport.getPeerChannel(peerId)),
                repository -> catalog.map(configs -> configs.getConfig(repository)));
        controller.start();
        transport.addPeerService(new PeerEndpoint(loop, controller.getPeerService()));
        StaleStateCheck stateCheck = new StaleStateCheck();
        WitnessCheck witnesses = new WitnessCheck(controller.getQueueService(), stateCheck::recordLoss);
        addCloseAction(witnesses::close);
        witnesses.start();
        health.addCheck(HealthProblem.Kind.REQUESTS_LOST, witnesses::findLoss);
        WorkerAuthenticator workers = new WorkerAuthenticator(config.credentials(), transport);
        workers.addService(new WorkerEndpoint(
                loop,
                controller.getWorkerGateway(),
                config.credentials(),
                new WorkerProblemCheck(health, InstantSource.system()),
                witnesses));
        catalog.ifPresent(configs -> {
            SubmoduleEndpoint submodules = new SubmoduleEndpoint(
                    controller.getQueueService(),
                    configs,
                    config.dataDirectory().resolve("submodule-probe"));
            addCloseAction(submodules::close);
            workers.addService(submodules);
            workers.addService(new ClonePermitEndpoint());
        });
        workers.addService(new JobClaimEndpoint(config.credentials(), controller.getQueueService()));
        ClusterLogStore logs =
                ClusterLogStore.open(config.dataDirectory(), transport, workers, controller.getQueueService());
        LoggedRevocations revocations =
                LoggedRevocations.start(controller.getQueueService(), config.dataDirectory(), transport);
        addCloseAction(revocations::close);
        health.addCheck(HealthProblem.Kind.WORKER_TOKEN_REVOKED, () -> {
            revocationsMarker.recordRevocations();
            return tokens.findProblem(controller.getQueueService());
        });
        health.addStateCheck(
                HealthProblem.Kind.QUEUE_STALLED, controller.getQueueService(), replica.getPlanner()::findProblem);
        health.addStateCheck(
                HealthProblem.Kind.JOB_WITHOUT_WORKER, controller.getQueueService(), JobWorkerCheck::findProblem);
        health.addStateCheck(
                HealthProblem.Kind.REMOTE_ROLLED_BACK,
                controller.getQueueService(),
                queue -> RollbackCheck.findProblem(queue.getMainline(), queue.getName()));
        health.addCheck(
                HealthProblem.Kind.CREDENTIALS_FILE_INVALID,
                () -> config.credentials()
                        .findFileProblem()
                        .or(() -> catalog.flatMap(RepositoryCatalog::findProblem))
                        .map(problem -> "on " + config.nodeId() + ", " + problem));
        CommandScheduler targetCommands = CommandScheduler.createForMachine();
        TargetCommandEndpoint targetEndpoint =
                new TargetCommandEndpoint(targetCommands, MachineIdentity.readIdentity());
        addCloseAction(targetEndpoint::close);
        transport.addPeerService(targetEndpoint);
        addCloseAction(HealthMonitor.start(health, transport)::close);
        transport.start();
        QueueDirectory queues = QueueDirectory.createSimulated(stateCheck);
        WriteGate gate = WriteGate.OPEN;
        if (catalog.isPresent()) {
            QueueSupervisor supervisor = startQueues(
                    config,
                    launcher.isPresent(),
                    catalog.get(),
                    lostRuns.orElseThrow(),
                    controller,
                    logs,
                    targetCommands,
                    stateCheck);
            targetEndpoint.setAnalyzers(
                    name -> supervisor.findServices(name).orElseThrow().getTargets());
            addCloseAction(TargetCommandOffloader.start(targetCommands, transport)::close);
            log.setRemotes(supervisor.getRemotes());
            queues = supervisor;
            gate = supervisor.getLaunchGate();
        }
        addCloseAction(JobScheduler.start(config, launcher, controller.getQueueService(), health, gate)::close);
        Notifier notifier =
                new Notifier(config, receivers, controller.getQueueService(), health, Ticker.systemTicker());
        addCloseAction(notifier::close);
        addCloseAction(HttpServer.start(
                config,
                controller.getQueueService(),
                log.getMembershipService(),
                logs,
                logs,
                revocations,
                health,
                queues,
                notifier)::close);
        notifier.start();
    }

    private QueueSupervisor startQueues(
            CoordinatorConfig config,
            boolean hasLauncher,
            RepositoryCatalog catalog,
            LostRunCheck lostRuns,
            Controller controller,
            BuildLogReader logs,
            CommandScheduler targetCommands,
            StaleStateCheck stateCheck)
            throws IOException {
        SharedThreads threads = new SharedThreads();
        addCloseAction(threads::close);
        QueueSupervisor supervisor = QueueSupervisor.start(
                new NodeContext(
                        config,
                        hasLauncher,
                        controller.getQueueService(),
                        controller.getRunInputs(),
                        logs,
                        health,
                        threads,
                        targetCommands,
                        new NodeDirectories(config.dataDirectory()),
                        new CodeHosts(),
                        stateCheck,
                        new ReplacementCheck(threads.createStepExecutor(), stateCheck::findWitnessedLoss)),
                catalog);
        addCloseAction(supervisor::close);
        addCloseAction(lostRuns.start(controller.getQueueService(), health, threads)::close);
        return supervisor;
    }

    /** Actions run in the reverse order of their addition. */
    private void addCloseAction(Closeable action) {
        resources.register(action);
    }
}
