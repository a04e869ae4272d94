package io.mergeq.coordinator.ci;

import io.mergeq.api.HealthProblem;
import io.mergeq.codehost.ci.CiClient;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.config.CiConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.WriteGate;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.lease.RunInputs;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.command.Command;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Mirror;
import io.mergeq.replication.ReplicationStatus;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs a {@link CiDriver} for each term in which this coordinator leads. Without runs it has no thread, and sends no request. */
public final class CiService {
    /** Bounds the reads of the queue to 50 a second for each state machine, however many events it has. */
    private static final long EVENT_DELAY_MS = 20;

    /** A new epoch causes no event in most queues. */
    private static final Duration EVENT_TIMEOUT = Duration.ofMinutes(1);

    private static final long ROLE_POLL_INTERVAL_MS = 250;

    /**
     * What the drivers of one queue use.
     *
     * @param mirror the view of the queue's branch
     * @param lineage the name of the queue in its fences
     */
    public record Context(
            QueueService service,
            RunInputs inputs,
            RepositoryConfig config,
            CiHost host,
            Mirror mirror,
            String lineage,
            WriteGate gate,
            PushLimit pushLimit) {}

    private record Term(long number, CiDriver driver) {}

    private final Context context;
    private final QueueService service;
    private final TaskGroup tasks;
    private final CiClient client;
    private final CiSettings settings;
    private final TaskGroup.Task watchTask;
    private volatile @Nullable Term term;
    private CompletableFuture<Void> nextEvent = CompletableFuture.allOf();

    private CiService(Context context, TaskGroup tasks) {
        CiConfig config = context.config.ci().orElseThrow();
        this.context = context;
        this.service = context.service;
        this.tasks = tasks;
        this.client = CiClient.create(context.host, config);
        this.settings = CiSettings.create(
                config, context.config.codeHost().orElseThrow().pollInterval(), context.host);
        this.watchTask = tasks.createTask(TaskGroup.Scope.LEADER, this::watchQueue);
    }

    /** Starts the service of a repository that has a CI and a code host. */
    public static CiService start(Context context, ClusterHealth health, TaskGroup tasks) {
        CiService ci = new CiService(context, tasks);
        health.addCheck(HealthProblem.Kind.CI_RUN_STUCK, () -> ci.findDriver().flatMap(CiDriver::findProblem));
        ci.watchTask.requestStep(0);
        return ci;
    }

    /** Reads the run of {@code commit}, if this coordinator leads and there is one. */
    public void acceptWebhook(String commit) {
        findDriver().ifPresent(driver -> driver.observeWebhook(commit));
    }

    /** Returns whether branches are still to be deleted, which the queue's state does not show. */
    public boolean hasBranches() {
        return findDriver().filter(CiDriver::hasBranches).isPresent();
    }

    private Optional<CiDriver> findDriver() {
        return Optional.ofNullable(term)
                .filter(current -> leadsIn(current.number))
                .map(Term::driver);
    }

    private boolean leadsIn(long termNumber) {
        ReplicationStatus status = service.getNodeStatus();
        return status.isLeader() && status.term() == termNumber;
    }

    private long watchQueue() {
        ReplicationStatus status = service.getNodeStatus();
        if (!status.isLeader()) {
            return ROLE_POLL_INTERVAL_MS;
        }
        if (nextEvent.isDone()) {
            nextEvent = service.awaitEventAfter(service.getHistory().getLastEventSequence(), EVENT_TIMEOUT);
            var unused = nextEvent.thenRun(() -> watchTask.requestStep(EVENT_DELAY_MS));
        }
        Term current = term;
        if (current == null || current.number != status.term()) {
            current = new Term(status.term(), createDriver(status.term()));
            term = current;
        }
        current.driver.observeQueue();
        return TaskGroup.NO_DELAY_SET;
    }

    private CiDriver createDriver(long termNumber) {
        BranchRemote remote = new GitBranchRemote(
                context.mirror,
                CommitOptions.fromConfig(context.config.landing()),
                context.lineage,
                service.getQueueName(),
                termNumber,
                InstantSource.system());
        return new CiDriver(
                new TermQueue(termNumber),
                remote,
                client,
                context.gate,
                context.pushLimit,
                settings,
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                step -> {
                    TaskGroup.Task task = tasks.createTask(TaskGroup.Scope.LEADER, () -> runStep(termNumber, step));
                    return () -> task.requestStep(0);
                });
    }

    private long runStep(long termNumber, CiStep step) {
        if (!leadsIn(termNumber)) {
            watchTask.requestStep(0);
            return TaskGroup.NO_DELAY_SET;
        }
        long delayMs = step.runStep();
        return delayMs == CiStep.IDLE ? TaskGroup.NO_DELAY_SET : delayMs;
    }

    /** The queue as the leader of one term sees it. */
    private final class TermQueue implements CiQueue {
        private final long termNumber;

        TermQueue(long termNumber) {
            this.termNumber = termNumber;
        }

        @Override
        public <T> T readState(BiFunction<QueueView, RunInputs, T> reader) {
            T result = service.readState(queue -> reader.apply(queue, context.inputs))
                    .join();
            // A node that has applied an entry of a later leader knows that leader's term.
            if (!leadsIn(termNumber)) {
                throw new CompletionException(new ServiceUnavailableException(
                        ServiceUnavailableException.Reason.UNAVAILABLE, "term " + termNumber + " has ended"));
            }
            return result;
        }

        @Override
        public boolean executeCommands(List<Command> commands) {
            return service.executeCommands(commands).join().stream().allMatch(Optional::isEmpty);
        }
    }
}
