package io.mergeq.coordinator.queues;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import io.mergeq.api.HealthProblem;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.WriteGate;
import io.mergeq.coordinator.ci.CiService;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.health.TargetGraphCheck;
import io.mergeq.coordinator.landing.FenceGate;
import io.mergeq.coordinator.landing.FenceGuard;
import io.mergeq.coordinator.landing.FenceMonitor;
import io.mergeq.coordinator.landing.FenceRefresher;
import io.mergeq.coordinator.landing.Lander;
import io.mergeq.coordinator.landing.LanderTask;
import io.mergeq.coordinator.landing.LandingCheck;
import io.mergeq.coordinator.landing.LandingGuard;
import io.mergeq.coordinator.landing.LandingQueue;
import io.mergeq.coordinator.landing.MainlineRecorder;
import io.mergeq.coordinator.landing.PushSchedule;
import io.mergeq.coordinator.landing.QueueLineage;
import io.mergeq.coordinator.landing.ShadowLandingRepository;
import io.mergeq.coordinator.landing.StaleStateCheck;
import io.mergeq.coordinator.pullrequests.DisconnectedCheck;
import io.mergeq.coordinator.pullrequests.GitCredentialRefresher;
import io.mergeq.coordinator.pullrequests.MirroredPullRequestRepository;
import io.mergeq.coordinator.pullrequests.PullRequestService;
import io.mergeq.coordinator.pullrequests.StaleChangeCanceller;
import io.mergeq.coordinator.shadow.MergeFollower;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.coordinator.submission.OtherQueuesReader;
import io.mergeq.coordinator.targets.TargetCacheUpdater;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.submission.CommitPins;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/** The services of one queue that lands on git, on one coordinator. Their repeated work runs only while the queue is active. */
public final class QueueServices implements Closeable {
    private final Closer resources = Closer.create();
    private final NodeContext node;
    private final ManagedRepository managed;
    private final OpenRepository repository;
    private final RepositoryConfig config;
    private final BoundQueueService service;
    private final ClusterHealth health;
    private final TaskGroup tasks;
    private final Mirror mirror;
    private final TargetAnalyzer targets;
    private final MainlineInspector inspector;
    private final LandingOptions options;
    private final LandingQueue landingQueue;

    private final FenceGuard fence;
    private final String lineage;
    private final BranchService branches;
    private Optional<PullRequestService> pullRequests = Optional.empty();
    private Optional<StaleStateCheck> stateCheck = Optional.empty();
    private Optional<CiService> ci = Optional.empty();
    private Optional<LanderTask> watchedLander = Optional.empty();
    private WriteGate gate = WriteGate.OPEN;

    private QueueServices(NodeContext node, ManagedRepository managed, QueueSummary queue) throws IOException {
        CodeHostRequirement.requireConfig(node, queue.settings(), managed);
        this.node = node;
        this.managed = managed;
        this.repository = managed.openRepository();
        this.config = queue.applyOverrides(repository.getConfig());
        this.service = new BoundQueueService(node.cluster(), queue);
        this.health = node.health().forQueue(queue.name());
        this.tasks = node.threads().createGroup(managed.getStepExecutor());
        this.mirror = repository.getMirror().withRefs(QueueRefs.fromSettings(queue.settings()));
        this.targets = TargetAnalyzer.create(
                mirror,
                config,
                new TargetAnalyzer.Environment(
                        queue.name(),
                        node.directories().getQueueDirectory(queue.settings()),
                        () -> node.directories().openSandbox(config.sandbox()),
                        node.targetCommands(),
                        Ticker.systemTicker()));
        this.inspector = new MainlineInspector(
                mirror,
                targets,
                id -> {
                    FinalChange change = service.getHistory().findChange(id);
                    return change != null && change.outcome().sequence() >= queue.firstSequence() ? change : null;
                },
                () -> OtherQueuesReader.readOtherQueues(service));
        this.options = LandingOptions.fromConfig(config).forQueue(mirror.getRefs());
        this.landingQueue = LandingQueue.of(service);
        this.lineage = QueueLineage.computeLineage(node.getClusterLineage(), queue.name(), queue.firstSequence());
        this.fence = new FenceGuard(
                landingQueue,
                mirror,
                options,
                lineage,
                isDefaultQueue() ? Optional.empty() : Optional.of(node.defaultStateCheck()),
                node.replacements());
        MainlineRecorder recorder = new MainlineRecorder(landingQueue, mirror, inspector, options, fence);
        this.branches = BranchService.start(
                getNodeConfig(),
                service,
                mirror,
                targets,
                options.commits(),
                recorder,
                health,
                tasks,
                managed.getRequestExecutor());
        resources.register(() -> node.replacements().removeGuard(fence));
        resources.register(health::removeChecks);
        resources.register(targets::close);
        resources.register(branches::close);
    }

    static QueueServices start(NodeContext node, ManagedRepository repository, Supplier<QueueSummary> queue)
            throws IOException {
        QueueServices services = new QueueServices(node, repository, queue.get());
        try {
            CodeHostRequirement.startRecording(node.cluster(), queue.get(), repository, services.tasks);
            services.startServices();
            if (services.ci.isEmpty()) {
                services.health.addCheck(HealthProblem.Kind.CI_RUN_STUCK, () -> services.findMissingCi(queue.get()));
            }
            return services;
        } catch (RuntimeException e) {
            services.close();
            throw e;
        }
    }

    public QueueService getService() {
        return service;
    }

    public OpenRepository getRepository() {
        return repository;
    }

    /** Returns the repository's configuration with this queue's own values. */
    public RepositoryConfig getConfig() {
        return config;
    }

    /** Returns the view of the repository's mirror whose mainline is this queue's branch. */
    public Mirror getMirror() {
        return mirror;
    }

    public TaskGroup getTasks() {
        return tasks;
    }

    public TargetAnalyzer getTargets() {
        return targets;
    }

    public BranchService getBranches() {
        return branches;
    }

    /** Returns nothing without a code host, and in shadow mode. */
    public Optional<PullRequestService> getPullRequests() {
        return pullRequests;
    }

    /** See {@link StaleStateCheck#requireCurrentState}. Shadow mode has no fence. */
    void requireCurrentState() {
        stateCheck.ifPresent(
                check -> check.requireCurrentState(() -> service.getNodeStatus().ready()));
    }

    /** See {@link StaleStateCheck#requireNoRefusal}. */
    void requireNoRefusal() {
        stateCheck.ifPresent(StaleStateCheck::requireNoRefusal);
    }

    /** Returns nothing unless the repository has a CI. */
    public Optional<CiService> getCi() {
        return ci;
    }

    public WriteGate getGate() {
        return gate;
    }

    /** Returns how often a listing should look for a direct push while the queue has changes. */
    Duration getListingInterval() {
        return pullRequests
                .map(LandingCheck.class::cast)
                .orElse(LandingCheck.NONE)
                .getIdleFetchInterval();
    }

    boolean hasGate() {
        return gate instanceof FenceGate;
    }

    boolean awaitsStateCheck() {
        return stateCheck.filter(StaleStateCheck::needsComparison).isPresent();
    }

    /** Makes the lander compare the remote with the queue. */
    void requestFetch() {
        watchedLander.ifPresent(LanderTask::requestFetch);
    }

    /** See {@link LanderTask#observeFence}. */
    boolean observeFence(String fenceCommit) {
        return watchedLander.filter(lander -> lander.observeFence(fenceCommit)).isPresent();
    }

    @Override
    public void close() throws IOException {
        service.revokeAccess();
        tasks.close();
        resources.close();
    }

    /** Follows the removal of the queue with {@code settings}, and {@link #close}. The pins of a cancelled change may keep a secret reachable. */
    void deletePins(QueueSettings settings) throws GitException {
        // Pull requests have no pins.
        if (!node.cluster().getNodeStatus().isLeader() || config.codeHost().isPresent()) {
            return;
        }
        CommitPins.deleteAllPins(mirror, () -> {
            String fenceCommit = RemoteRefs.readRefsWithOptionalMainline(mirror, options.fenceRef())
                    .fence();
            return FenceOwner.readOwner(mirror, fenceCommit)
                            .filter(owner -> !owner.lineage().equals(lineage))
                            .isPresent()
                    || node.cluster()
                            .readState(view -> view.getCluster().getQueues().stream()
                                    .map(QueueView::getSettings)
                                    .anyMatch(other -> other.repository().equals(settings.repository())
                                            && (settings.usesDefaultRefs()
                                                    ? other.usesDefaultRefs()
                                                    : other.hasSameMainline(settings))))
                            .join();
        });
    }

    /** Returns the configuration of a coordinator whose only queue is this one. */
    private CoordinatorConfig getNodeConfig() {
        return node.config().withRepository(config);
    }

    private boolean isDefaultQueue() {
        return service.getQueueName().equals(QueueName.DEFAULT);
    }

    private void startServices() {
        TargetGraphCheck.start(config, service, mirror, targets, inspector.getJobTargets(), health, tasks);
        if (targets.usesCommand()) {
            TargetCacheUpdater.start(service, targets, tasks);
        }
        if (config.isShadow()) {
            LanderTask.start(service, createShadowLander(), tasks);
        } else {
            watchedLander = Optional.of(LanderTask.start(service, startLiveServices(), tasks));
            requestFetch();
        }
    }

    private Optional<String> findMissingCi(QueueSummary queue) {
        return queue.needsCi() && node.cluster().getNodeStatus().isLeader()
                ? Optional.of("the queue has jobs or runs on the team's CI, but "
                        + node.config().nodeId()
                        + " has no CI configured. Pass the --ci options to 'mergeq connect'; or remove the checks from "
                        + JobFile.PATH + ", and run 'mergeq ci release'")
                : Optional.empty();
    }

    private PullRequestService.Repository describeRepository(CodeHost host, PullRequestRepository commits) {
        String branch = mirror.getRefs().branch();
        // The same client has the same cached rules.
        boolean isDefault = branch.isEmpty()
                && config.landing().equals(repository.getConfig().landing());
        return new PullRequestService.Repository(
                isDefault ? host : host.forBranch(branch, config.landing()),
                repository.getPullRequestReader(),
                commits,
                name -> ManagedRepositoryQueues.isQueueBranch(managed, host, name),
                () -> managed.getPullRequests().findReportedLoop(service.getQueueName()));
    }

    private Lander createShadowLander() {
        MergeFollower follower =
                new MergeFollower(getNodeConfig(), repository.getCodeHost().orElseThrow(), service, mirror, targets);
        return new Lander(
                landingQueue,
                new ShadowLandingRepository(mirror, inspector, config.ciRevision(), follower::followHost),
                InstantSource.system(),
                new PushSchedule(Duration.ZERO),
                follower,
                LandingGuard.NONE,
                () -> UUID.randomUUID().toString());
    }

    /** Starts what only a queue that writes to its remote needs, and returns its lander. */
    private Lander startLiveServices() {
        Optional<CodeHost> codeHost = repository.getCodeHost();
        FenceGate fenceGate = new FenceGate(
                fence,
                codeHost.map(host -> new FenceGate.HostRepository(
                        host::findRefCommit, GitCredentialRefresher.isHostRepository(repository.getConfig()))),
                InstantSource.system());
        boolean needsGate = codeHost.isPresent() || node.hasLauncher();
        gate = needsGate ? fenceGate : WriteGate.OPEN;
        if (isDefaultQueue()) {
            node.replacements().setDefaultGuard(fence);
        }
        stateCheck = Optional.of(isDefaultQueue() ? node.defaultStateCheck() : new StaleStateCheck());
        FenceMonitor.start(
                service,
                stateCheck.get(),
                fence,
                new FenceRefresher(landingQueue, fence),
                needsGate ? Optional.of(fenceGate) : Optional.empty(),
                tasks);
        ci = codeHost.filter(host -> config.ci().isPresent())
                .map(host -> CiService.start(
                        new CiService.Context(
                                service,
                                node.runInputs(),
                                config,
                                host.getCi(),
                                mirror,
                                lineage,
                                gate,
                                repository.getCiPushLimit()),
                        health,
                        tasks));
        PullRequestRepository commits = new MirroredPullRequestRepository(service, mirror);
        StaleChangeCanceller.start(service, commits, codeHost.isPresent(), tasks);
        pullRequests = codeHost.map(host -> new PullRequestService(
                getNodeConfig(),
                describeRepository(host, commits),
                service,
                branches,
                node.logs(),
                health,
                gate,
                managed.getRequestExecutor()));
        return new Lander(
                landingQueue,
                mirror,
                inspector,
                InstantSource.system(),
                options,
                repository.getLandingSchedule(),
                pullRequests.map(LandingCheck.class::cast).orElse(new DisconnectedCheck(service)),
                fence);
    }
}
