package io.mergeq.coordinator.notifications;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.api.HealthProblem;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.NotificationsFile;
import io.mergeq.config.ReceiverConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.NotificationCursor;
import io.mergeq.core.state.NotificationState;
import io.mergeq.loop.PeriodicTask;
import io.mergeq.replication.ReplicationStatus;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link ReceiverSender} for each receiver of the file, each on its own thread, so that a slow receiver delays no other. While
 * this coordinator leads, it also adds the cursors of new receivers and records the problems.
 */
public final class Notifier implements MeterBinder, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Notifier.class);
    private static final long STEP_INTERVAL_MS = 500;
    private static final long SENDER_INTERVAL_MS = 200;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final String nodeId;
    private final NotificationsFile file;
    private final QueueService service;
    private final ClusterHealth health;
    private final Ticker ticker;
    private final NotificationFactory factory;
    private final ProblemRecorder problems;
    private final CompositeMeterRegistry registry = new CompositeMeterRegistry();
    private final ScheduledExecutorService executor = createExecutor("mergeq-notifier");
    private final Map<String, RunningSender> sendersByName = new ConcurrentSkipListMap<>();
    private volatile NotificationsFile.Content content;

    /** Empty while this coordinator does not lead. */
    private volatile NotificationState leaderState = NotificationState.EMPTY;

    /** The receivers that have a cursor, and that the file lacks. */
    private volatile Map<String, Long> missingSinceNanosByName = Map.of();

    private record RunningSender(ReceiverSender sender, DeliveryMetrics metrics, ScheduledExecutorService executor) {}

    public Notifier(
            CoordinatorConfig config,
            NotificationsFile file,
            QueueService service,
            ClusterHealth health,
            Ticker ticker) {
        this.nodeId = config.nodeId();
        this.file = file;
        this.service = service;
        this.health = health;
        this.ticker = ticker;
        this.problems = new ProblemRecorder(ticker);
        this.content = file.readContent();
        this.factory = new NotificationFactory(
                service,
                CoordinatorConfig.getLineage(config.clusterId()),
                config.repository()
                        .flatMap(RepositoryConfig::codeHost)
                        .map(CodeHostConfig::publicUrl)
                        .orElseGet(() -> config.getHttpUrl(config.getSelf())));
        health.addCheck(HealthProblem.Kind.NOTIFICATIONS_FAILING, this::findProblem);
    }

    /** Call it after {@link #bindTo}, because a registry misses what was counted before it was bound. */
    public void start() {
        PeriodicTask.scheduleTask(executor, STEP_INTERVAL_MS, STEP_INTERVAL_MS, this::runStep);
    }

    public ReceiverAdministration createAdministration() {
        return new ReceiverAdministration(nodeId, file, factory);
    }

    @Override
    public void bindTo(MeterRegistry target) {
        registry.add(target);
    }

    @Override
    public synchronized void close() {
        executor.shutdownNow();
        List<RunningSender> senders = List.copyOf(sendersByName.values());
        updateSenders();
        // A sender reads the history, which is closed next.
        for (RunningSender running : senders) {
            if (!Uninterruptibles.awaitTerminationUninterruptibly(running.executor(), CLOSE_TIMEOUT)) {
                LOGGER.warn("A sender of notifications has not stopped within {} ms", CLOSE_TIMEOUT.toMillis());
            }
        }
    }

    void runStep() {
        content = file.readContent();
        updateSenders();
        try {
            if (!content.receivers().isEmpty() && isLeader()) {
                NotificationState state = readState(service);
                leaderState = state;
                updateMissingReceivers(state);
                updateState(state);
            } else {
                leaderState = NotificationState.EMPTY;
                problems.resetTimers();
                updateMissingReceivers(service.readCopy(
                                (queue, submissions) -> queue.getCluster().getNotifications())
                        .join());
            }
        } catch (RuntimeException e) {
            if (!(e.getCause() instanceof ServiceUnavailableException) && !executor.isShutdown()) {
                LOGGER.error("A step of the notifier failed", e);
            }
        }
    }

    static NotificationState readState(QueueService service) {
        return service.readState(queue -> queue.getCluster().getNotifications()).join();
    }

    /** Returns a cursor behind every event and every problem that exists now. */
    static NotificationCursor createEndCursor(QueueService service, NotificationState state, String receiver) {
        return new NotificationCursor(receiver, service.getHistory().getLastEventSequence(), state.lastProblemNumber());
    }

    private boolean isLeader() {
        ReplicationStatus status = service.getNodeStatus();
        return status.isLeader() && status.ready();
    }

    /** Problems come first, so that a new receiver starts behind those that began earlier. Rules before version 5 reject the commands. */
    private void updateState(NotificationState state) {
        List<Command> commands = problems.findUpdate(state, health.listProblems())
                .map(List::of)
                .orElseGet(() -> content.receivers().stream()
                        .map(ReceiverConfig::name)
                        .filter(name -> state.findCursor(name).isEmpty())
                        .<Command>map(name -> new Command.AddReceiver(createEndCursor(service, state, name)))
                        .toList());
        if (!commands.isEmpty()) {
            service.executeCommands(commands).join();
        }
    }

    private void updateMissingReceivers(NotificationState state) {
        missingSinceNanosByName = state.cursors().stream()
                .map(NotificationCursor::receiver)
                .filter(name -> content.findReceiver(name).isEmpty())
                .collect(Collectors.toMap(
                        name -> name, name -> missingSinceNanosByName.getOrDefault(name, ticker.read())));
    }

    private synchronized void updateSenders() {
        sendersByName.forEach((name, running) -> {
            if (executor.isShutdown() || content.findReceiver(name).isEmpty()) {
                running.executor().shutdownNow();
                running.metrics().close();
                sendersByName.remove(name);
            }
        });
        if (!executor.isShutdown()) {
            content.receivers()
                    .forEach(receiver ->
                            sendersByName.computeIfAbsent(receiver.name(), unused -> startSender(receiver)));
        }
    }

    private RunningSender startSender(ReceiverConfig receiver) {
        DeliveryMetrics metrics = new DeliveryMetrics(registry, receiver.name());
        ReceiverSender sender = new ReceiverSender(receiver, factory, metrics, ticker);
        ScheduledExecutorService senderExecutor = createExecutor("mergeq-notifier-" + receiver.name());
        PeriodicTask.scheduleTask(senderExecutor, 0, SENDER_INTERVAL_MS, () -> runSenderStep(sender, receiver.name()));
        return new RunningSender(sender, metrics, senderExecutor);
    }

    private void runSenderStep(ReceiverSender sender, String name) {
        Optional<ReceiverConfig> receiver = content.findReceiver(name);
        try {
            if (receiver.isPresent()) {
                sender.runStep(receiver.get(), leaderState);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Optional<String> findProblem() {
        Stream<String> failures =
                sendersByName.values().stream().flatMap(running -> running.sender().findProblem().stream());
        Stream<String> missing = missingSinceNanosByName.entrySet().stream()
                .filter(entry -> ticker.read() - entry.getValue() >= ReceiverSender.PROBLEM_DELAY.toNanos())
                .map(entry -> "%s lacks receiver %s: add it, or run 'mergeq notifications discard %2$s'"
                        .formatted(NotificationsFile.FILE_NAME, entry.getKey()));
        List<String> clauses = Stream.concat(content.error().stream(), Stream.concat(failures, missing))
                .toList();
        return clauses.isEmpty() ? Optional.empty() : Optional.of("on " + nodeId + ", " + String.join("; ", clauses));
    }

    private static ScheduledExecutorService createExecutor(String threadName) {
        return Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                .setNameFormat(threadName)
                .setDaemon(true)
                .build());
    }
}
