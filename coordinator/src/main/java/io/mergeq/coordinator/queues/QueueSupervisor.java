package io.mergeq.coordinator.queues;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.ConfigException;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.coordinator.WriteGate;
import io.mergeq.coordinator.targets.TargetCommandMetrics;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.QueueView;
import io.mergeq.replication.Remotes;
import io.mergeq.replication.ReplicationStatus;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, suspends and stops the services of a coordinator's queues, as the replicated state and the repositories' files change. */
public final class QueueSupervisor implements QueueDirectory, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueueSupervisor.class);
    private static final RateLimiter ERROR_LOG_RATE = RateLimiter.create(1);
    private static final long TICK_INTERVAL_MS = 100;

    /** Files change, and some commands take effect, without an event. */
    private static final int TICKS_PER_REFRESH = 10;

    /** The first steps of a queue take about 0.15 s of processor time, so this leaves half of the cores to queues with work. */
    private static final int IDLE_STARTS_PER_SECOND =
            Math.min(30, 3 * Runtime.getRuntime().availableProcessors());

    private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(20);

    private final NodeContext node;
    private final QueueRegistry registry;
    private final TaskGroup tasks;
    private final RateLimiter idleStarts = RateLimiter.create(IDLE_STARTS_PER_SECOND);
    private long tickCount;
    private long eventSequence = -1;

    private QueueSupervisor(NodeContext node, RepositoryCatalog catalog) {
        this.node = node;
        this.registry = new QueueRegistry(node, catalog);
        this.tasks = node.threads().createGroup(node.threads().createStepExecutor());
    }

    /** Starts the default queue's services before it returns, so that an error in the coordinator's own configuration stops it. */
    public static QueueSupervisor start(NodeContext node, RepositoryCatalog catalog) throws IOException {
        QueueSupervisor supervisor = new QueueSupervisor(node, catalog);
        try {
            supervisor.registry.findQueue(QueueName.DEFAULT).orElseThrow().useServices();
        } catch (IOException | RuntimeException e) {
            supervisor.close();
            throw e;
        }
        supervisor.tasks.setState(/* active= */ true, /* leads= */ false);
        supervisor.tasks.repeatAction(TaskGroup.Scope.ANY_NODE, TICK_INTERVAL_MS, supervisor::runTick);
        return supervisor;
    }

    @Override
    public Optional<QueueServices> findServices(QueueName name) {
        ManagedQueue queue = registry.findQueue(name).orElseGet(() -> awaitQueue(name));
        QueueSettings settings = queue.getSummary().settings();
        if (settings.isPattern()) {
            throw ApiException.forField(
                    "queue",
                    name + " stands for the branches " + settings.branch() + "; use the queue of one branch, such as "
                            + name + "/NAME");
        }
        try {
            QueueServices services = queue.useServices();
            if (!name.equals(QueueName.DEFAULT)) {
                services.requireCurrentState();
            }
            return Optional.of(services);
        } catch (IOException | ConfigException e) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "this coordinator cannot start the services of queue " + name + ": " + e.getMessage());
        }
    }

    @Override
    public MeterBinder getMetrics() {
        return new TargetCommandMetrics(node.targetCommands());
    }

    @Override
    public QueueSettings resolveSettings(QueueName name, QueueSettings settings) {
        QueueDefinitions.requireValidName(name);
        String branch = QueueDefinitions.normalizeBranch(settings.branch());
        synchronizeRegistry(/* readsFiles= */ true);
        String id = QueueDefinitions.normalizeRepository(
                settings.repository(),
                registry.getRepositories().stream()
                        .collect(Collectors.toMap(
                                ManagedRepository::getId,
                                repository -> repository.getConfig().url())));
        ManagedRepository repository = registry.reserveRepository(id);
        if (repository.getConfig().isShadow()
                || node.config().repository().orElseThrow().isShadow()) {
            throw new ApiException(ErrorCode.PERMISSION_DENIED, "in shadow mode a cluster has only the default queue");
        }
        int rulesVersion = node.cluster().readState(QueueView::getRulesVersion).join();
        return callWithTimeout(
                repository,
                () -> QueueDefinitions.resolveBranch(
                        node,
                        repository.openRepository(),
                        name,
                        CodeHostRequirement.applyTo(settings.withMainline(id, branch), repository, rulesVersion)));
    }

    @Override
    public void discoverQueue(QueueName name) {
        int index = name.value().indexOf('/');
        if (index > 0) {
            synchronizeRegistry(/* readsFiles= */ false);
            registry.findQueue(new QueueName(name.value().substring(0, index)))
                    .filter(parent -> parent.getSummary().settings().isPattern()
                            && registry.findQueue(name).isEmpty())
                    .map(ManagedQueue::getRepository)
                    .ifPresent(repository -> callWithTimeout(repository, () -> {
                        repository.getWatcher().addMatchingQueues();
                        return name;
                    }));
        }
    }

    @Override
    public void requireRemovable(QueueName name) {
        synchronizeRegistry(/* readsFiles= */ false);
        registry.findQueue(name).ifPresent(queue -> {
            QueueSettings settings = queue.getSummary().settings();
            ManagedRepository repository = queue.getRepository();
            if (settings.parent() != null
                    && callWithTimeout(repository, () -> repository.getWatcher().containsBranch(settings.branch()))) {
                throw ApiException.forField(
                        "queue",
                        name + " would return, because the branch " + settings.branch()
                                + " matches the pattern of queue " + settings.parent()
                                + "; pause it, delete the branch, or remove " + settings.parent());
            }
        });
    }

    @Override
    public void requireCurrentState() {
        // Shadow mode has no fence.
        if (!node.config().repository().orElseThrow().isShadow()) {
            node.defaultStateCheck()
                    .requireCurrentState(() -> node.cluster().getNodeStatus().ready());
        }
    }

    @Override
    public void requireCurrentQueue(QueueName name, boolean isWrite) {
        if (name.equals(QueueName.DEFAULT)) {
            return;
        }
        if (isWrite && registry.findQueue(name).isEmpty()) {
            synchronizeRegistry(/* readsFiles= */ false);
        }
        registry.findQueue(name).ifPresent(queue -> queue.requireCurrentState(isWrite));
    }

    @Override
    public Map<String, CodeHostConfig> listCodeHosts() {
        Map<String, CodeHostConfig> hosts = new HashMap<>();
        registry.getRepositories()
                .forEach(repository ->
                        repository.getConfig().codeHost().ifPresent(host -> hosts.put(repository.getId(), host)));
        return hosts;
    }

    @Override
    public boolean acceptHint(String repository, WebhookHint hint) {
        return registry.getRepositories().stream()
                .anyMatch(managed -> managed.getId().equals(repository)
                        && managed.getPullRequests().acceptHint(hint));
    }

    /** Returns the remotes without which this coordinator would be a worse leader. */
    public Remotes getRemotes() {
        return new RepositoryRemotes(registry, node.health());
    }

    /** Returns the gate of the launcher, whose jobs serve all queues. It is open while that of any queue is. */
    public WriteGate getLaunchGate() {
        return new WriteGate() {
            @Override
            public boolean isOpen() {
                return streamGates().anyMatch(WriteGate::isOpen);
            }

            @Override
            public Optional<String> findProblem() {
                return isOpen()
                        ? Optional.empty()
                        : registry.findQueue(QueueName.DEFAULT)
                                .flatMap(ManagedQueue::findStartedServices)
                                .flatMap(services -> services.getGate().findProblem());
            }
        };
    }

    @Override
    public void close() {
        tasks.close();
        registry.stopAll();
    }

    private Stream<WriteGate> streamGates() {
        return registry.getQueues().stream()
                .flatMap(queue -> queue.findStartedServices().stream())
                .map(QueueServices::getGate);
    }

    private ManagedQueue awaitQueue(QueueName name) {
        discoverQueue(name);
        synchronizeRegistry(/* readsFiles= */ false);
        return registry.findQueue(name)
                .orElseThrow(() -> new ApiException(ErrorCode.NOT_FOUND, "queue " + name + " does not exist"));
    }

    /** Afterwards the registry has every queue that was added before this call. */
    private void synchronizeRegistry(boolean readsFiles) {
        node.cluster().readState(QueueView::getName).join();
        registry.refreshQueues(readsFiles);
    }

    private static <T> T callWithTimeout(ManagedRepository repository, Callable<T> call) {
        FutureTask<T> task = new FutureTask<>(call);
        repository.getRequestExecutor().execute(task);
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task, RESOLUTION_TIMEOUT));
        } catch (TimeoutException e) {
            task.cancel(true);
            throw ApiException.forField("repository", "did not answer within " + RESOLUTION_TIMEOUT.toSeconds() + " s");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException || e.getCause() instanceof ConfigException) {
                throw ApiException.forField(
                        "repository",
                        "cannot be read by this coordinator: " + e.getCause().getMessage());
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : new CompletionException(e.getCause());
        }
    }

    private void runTick() {
        ReplicationStatus status = node.cluster().getNodeStatus();
        long sequence = node.cluster().getHistory().getLastEventSequence();
        boolean isRefreshDue = tickCount++ % TICKS_PER_REFRESH == 0;
        // A replay passes through states whose queues no longer exist.
        if (status.ready() && (isRefreshDue || sequence != eventSequence)) {
            eventSequence = sequence;
            registry.refreshQueues(isRefreshDue);
        }
        boolean isOnlyQueue = registry.getQueues().size() == 1;
        updateEach(registry.getQueues(), queue -> queue.updateState(status.isLeader(), isOnlyQueue, idleStarts));
        updateEach(
                registry.getRepositories(),
                repository -> repository.getPullRequests().updateState(status.isLeader()));
        Set<ManagedRepository> busyRepositories = registry.getRepositories().stream()
                .filter(repository -> isOnlyQueue || repository.hasWork())
                .collect(Collectors.toSet());
        updateEach(
                registry.getRepositories().stream()
                        .filter(repository -> !repository.getQueues().isEmpty())
                        .toList(),
                repository -> repository
                        .getWatcher()
                        .updateState(
                                status.isLeader(), busyRepositories.contains(repository), busyRepositories.size()));
    }

    /** Applies {@code update} to each of {@code items}. An exception for one is logged, at most once a second, and skips no other. */
    static <T> void updateEach(Collection<T> items, Consumer<T> update) {
        for (T item : items) {
            try {
                update.accept(item);
            } catch (RuntimeException e) {
                if (ERROR_LOG_RATE.tryAcquire()) {
                    LOGGER.error("The update of a queue or a repository failed, and will be repeated", e);
                }
            }
        }
    }
}
