package io.mergeq.coordinator.queues;

import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.codehost.reconciler.ReconcilerLoop;
import io.mergeq.codehost.reconciler.StepScheduler;
import io.mergeq.coordinator.tasks.SharedThreads;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.model.QueueName;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the one {@link ReconcilerLoop} of a repository while this coordinator leads and the {@link WriteGate} of one of its queues is
 * open. Thread-safe.
 */
final class PullRequestSupervisor {
    private final NodeContext node;
    private final ManagedRepository repository;
    private @Nullable ReconcilerLoop loop;
    private CompletableFuture<Void> closing = CompletableFuture.allOf();
    private long eventSequence;
    private List<ManagedQueue> knownQueues = List.of();
    private boolean isClosed;

    PullRequestSupervisor(NodeContext node, ManagedRepository repository) {
        this.node = node;
        this.repository = repository;
    }

    /** Starts or stops the loop, and tells it of its queues' events. It does not block. */
    synchronized void updateState(boolean isLeader) {
        if (repository.getConfig().codeHost().isEmpty()) {
            return;
        }
        List<ManagedQueue> queues = repository.getQueues();
        Optional<QueueServices> writer = queues.stream()
                .filter(queue -> isLeader && !isClosed)
                .flatMap(queue -> queue.findStartedServices().stream())
                .filter(services -> services.getPullRequests().isPresent()
                        && services.getGate().isOpen())
                .findFirst();
        if (writer.isEmpty()) {
            stopLoop();
            return;
        }
        if (loop == null) {
            loop = startLoop(writer.get().getRepository());
        }
        long sequence = queues.stream()
                .mapToLong(queue ->
                        node.cluster().getLastEventSequence(queue.getSummary().name()))
                .max()
                .orElse(0);
        if (sequence != eventSequence) {
            loop.observeQueueEvent();
        }
        if (!queues.equals(knownQueues)) {
            loop.observeQueueSet();
        }
        eventSequence = sequence;
        knownQueues = queues;
    }

    /** Passes {@code hint} to the services that read the code host, and returns false if this coordinator runs none. */
    boolean acceptHint(WebhookHint hint) {
        repository.getQueues().stream()
                .flatMap(queue -> queue.findStartedServices().flatMap(QueueServices::getCi).stream())
                .forEach(ci -> ci.acceptWebhook(hint.commit()));
        Optional<ReconcilerLoop> running = findLoop();
        running.ifPresent(present -> present.acceptHint(hint));
        return running.isPresent();
    }

    /** Returns the loop if {@code queue} is the one that shows its problems, so that each is reported once. */
    Optional<ReconcilerLoop> findReportedLoop(QueueName queue) {
        return findLoop()
                .filter(unused -> ManagedRepositoryQueues.streamByPrecedence(repository)
                        .limit(1)
                        .anyMatch(first -> first.getSummary().name().equals(queue)));
    }

    /** Waits for the end of the loop's steps. */
    void close() {
        CompletableFuture<Void> closed;
        synchronized (this) {
            isClosed = true;
            stopLoop();
            closed = closing;
        }
        closed.join();
    }

    private synchronized Optional<ReconcilerLoop> findLoop() {
        return Optional.ofNullable(loop);
    }

    private void stopLoop() {
        if (loop != null) {
            closing = closing.thenRunAsync(loop::close, node.threads().createStepExecutor());
            loop = null;
        }
    }

    private ReconcilerLoop startLoop(OpenRepository opened) {
        CodeHost host = opened.getCodeHost().orElseThrow();
        TaskGroup tasks = node.threads().createGroup(node.threads().createCodeHostExecutor());
        tasks.setState(/* active= */ true, /* leads= */ true);
        return ReconcilerLoop.start(
                new ReconcilerLoop.Repository(
                        repository.getConfig().codeHost().orElseThrow(),
                        host,
                        opened.getPullRequestReader(),
                        new ManagedRepositoryQueues(node.cluster(), repository, host),
                        /* backsOff= */ !repository.getId().isEmpty()),
                new GroupScheduler(tasks, node.threads()));
    }

    private record GroupScheduler(TaskGroup tasks, SharedThreads threads) implements StepScheduler {
        @Override
        public Task createTask(LongSupplier step) {
            return tasks.createTask(TaskGroup.Scope.LEADER, step::getAsLong)::requestStep;
        }

        @Override
        public Executor createExecutor(int maxRunningCount) {
            return tasks.createExecutor(threads.createCodeHostExecutor(), maxRunningCount);
        }

        @Override
        public void close() {
            tasks.close();
        }
    }
}
