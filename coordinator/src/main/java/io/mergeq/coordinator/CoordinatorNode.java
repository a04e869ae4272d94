package io.mergeq.coordinator;

import com.google.common.io.Closer;
import io.mergeq.api.HealthProblem;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.config.ConfigException;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.RevocationsMarker;
import io.mergeq.coordinator.auth.LoggedRevocations;
import io.mergeq.coordinator.control.Controller;
import io.mergeq.coordinator.control.Proposal;
import io.mergeq.coordinator.control.QueueReplica;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.health.HealthMonitor;
import io.mergeq.coordinator.health.JobWorkerCheck;
import io.mergeq.coordinator.health.RevokedTokenCheck;
import io.mergeq.coordinator.health.TargetGraphCheck;
import io.mergeq.coordinator.http.HttpServer;
import io.mergeq.coordinator.jobs.JobClaimEndpoint;
import io.mergeq.coordinator.jobs.JobScheduler;
import io.mergeq.coordinator.landing.FenceGuard;
import io.mergeq.coordinator.landing.Lander;
import io.mergeq.coordinator.landing.LanderThread;
import io.mergeq.coordinator.landing.LandingCheck;
import io.mergeq.coordinator.landing.LandingGuard;
import io.mergeq.coordinator.landing.LandingQueue;
import io.mergeq.coordinator.landing.MainlineRecorder;
import io.mergeq.coordinator.landing.ShadowLandingRepository;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.logs.ClusterLogStore;
import io.mergeq.coordinator.pullrequests.DisconnectedCheck;
import io.mergeq.coordinator.pullrequests.GitCredentialRefresher;
import io.mergeq.coordinator.pullrequests.MirroredPullRequestRepository;
import io.mergeq.coordinator.pullrequests.PullRequestService;
import io.mergeq.coordinator.pullrequests.StaleChangeCanceller;
import io.mergeq.coordinator.rpc.PeerClient;
import io.mergeq.coordinator.rpc.PeerEndpoint;
import io.mergeq.coordinator.rpc.WorkerAuthenticator;
import io.mergeq.coordinator.rpc.WorkerEndpoint;
import io.mergeq.coordinator.shadow.MergeFollower;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.loop.ThreadEventLoop;
import io.mergeq.replication.ManagedLog;
import io.mergeq.replication.NodeTransport;
import io.mergeq.replication.raft.RaftLogFactory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.UUID;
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
        CoordinatorNode node = new CoordinatorNode();
        try {
            node.openResources(config, launcher, new StartMarkers(config, configFile));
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

    private void openResources(CoordinatorConfig config, Optional<LauncherConfig> launcher, StartMarkers markers)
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
        ModeCheck modeCheck = new ModeCheck(config.repository().isPresent(), store);
        ManagedLog<Proposal> log = RaftLogFactory.startLog(
                NodeOptions.createLogOptions(config, markers.hasStarted()),
                transport,
                new StateThreadAdapter(loop, replica, store, modeCheck, markers::recordStart));
        addCloseAction(log::close);

        Controller controller = new Controller(
                settings, loop, log, replica, peerId -> new PeerClient(transport.getPeerChannel(peerId)));
        controller.start();
        transport.addPeerService(new PeerEndpoint(loop, controller.getPeerService()));
        WorkerAuthenticator workers = new WorkerAuthenticator(config.credentials(), transport);
        workers.addService(new WorkerEndpoint(loop, controller.getWorkerGateway(), config.credentials()));
        workers.addService(new JobClaimEndpoint(config.credentials(), controller.getQueueService()));
        addCloseAction(JobScheduler.start(config, launcher, controller.getQueueService(), health)::close);
        BuildLogReader logs =
                ClusterLogStore.open(config.dataDirectory(), transport, workers, controller.getQueueService());
        LoggedRevocations revocations =
                LoggedRevocations.start(controller.getQueueService(), config.dataDirectory(), transport);
        addCloseAction(revocations::close);
        health.addCheck(HealthProblem.Kind.WORKER_TOKEN_REVOKED, () -> {
            revocationsMarker.recordRevocations();
            return tokens.findProblem(controller.getQueueService());
        });
        health.addCheck(
                HealthProblem.Kind.JOB_WITHOUT_WORKER, () -> JobWorkerCheck.findProblem(controller.getQueueService()));
        health.addCheck(
                HealthProblem.Kind.CREDENTIALS_FILE_INVALID,
                () -> config.credentials().findFileProblem().map(problem -> "on " + config.nodeId() + ", " + problem));
        addCloseAction(HealthMonitor.start(health, transport)::close);
        transport.start();
        Optional<RepositoryServices> repository = openRepository(config, controller.getQueueService(), store, logs);
        addCloseAction(
                HttpServer.start(
                        config,
                        controller.getQueueService(),
                        log.getMembershipService(),
                        logs,
                        revocations,
                        health,
                        repository)::close);
    }

    private Optional<RepositoryServices> openRepository(
            CoordinatorConfig config, QueueService service, QueueStore store, BuildLogReader logs) throws IOException {
        if (config.repository().isEmpty()) {
            return Optional.empty();
        }
        RepositoryConfig repository = config.repository().get();
        // Otherwise this would show only once the node leads.
        repository.landing().signingKey().filter(key -> !Files.isReadable(key)).ifPresent(key -> {
            throw new ConfigException("cannot read landing.signing_key " + key);
        });
        Optional<CodeHost> codeHost =
                repository.codeHost().map(host -> CodeHosts.createClient(host, repository.landing()));
        Mirror writableMirror = Mirror.open(
                config.dataDirectory().resolve("mirror"),
                repository.url(),
                codeHost.flatMap(host -> host.getReadLimits().gitReadsPerSecond()));
        Mirror mirror = repository.isShadow() ? writableMirror.withoutPushes() : writableMirror;
        codeHost.ifPresent(host -> addCloseAction(GitCredentialRefresher.start(host, repository, mirror)::close));
        TargetAnalyzer targets = TargetAnalyzer.create(mirror, repository);
        MainlineInspector inspector = new MainlineInspector(
                mirror, targets, id -> service.getHistory().findChange(id));
        addCloseAction(TargetGraphCheck.start(repository, service, targets, inspector.getJobTargets(), health)::close);
        LandingOptions options = LandingOptions.fromConfig(repository.landing());
        LandingQueue landingQueue = LandingQueue.of(service, store::findSubmission);
        String lineage = CoordinatorConfig.getLineage(config.clusterId());
        FenceGuard fence = new FenceGuard(landingQueue, mirror, options, lineage);
        MainlineRecorder recorder = new MainlineRecorder(landingQueue, mirror, inspector, options, fence);
        BranchService branches = BranchService.start(config, service, mirror, targets, options.commits(), recorder);
        addCloseAction(branches::close);
        if (repository.isShadow()) {
            MergeFollower follower = new MergeFollower(config, codeHost.orElseThrow(), service, mirror, targets);
            Lander lander = new Lander(
                    landingQueue,
                    new ShadowLandingRepository(mirror, inspector, follower::followHost),
                    InstantSource.system(),
                    /* minPushInterval= */ Duration.ZERO,
                    follower,
                    LandingGuard.NONE,
                    () -> UUID.randomUUID().toString());
            addCloseAction(LanderThread.start(service, lander)::close);
            return Optional.of(new RepositoryServices(branches, Optional.empty()));
        }
        PullRequestRepository commits = new MirroredPullRequestRepository(service, mirror);
        addCloseAction(StaleChangeCanceller.start(service, commits, codeHost.isPresent())::close);
        Optional<PullRequestService> pullRequests =
                codeHost.map(host -> PullRequestService.start(config, host, service, branches, logs, commits, health));
        pullRequests.ifPresent(started -> addCloseAction(started::close));
        Lander lander = new Lander(
                landingQueue,
                mirror,
                inspector,
                InstantSource.system(),
                options,
                pullRequests.map(LandingCheck.class::cast).orElse(new DisconnectedCheck(service)),
                lineage);
        addCloseAction(LanderThread.start(service, lander)::close);
        return Optional.of(new RepositoryServices(branches, pullRequests));
    }

    /** Actions run in the reverse order of their addition. */
    private void addCloseAction(Closeable action) {
        resources.register(action);
    }
}
