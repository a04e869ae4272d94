package io.mergeq.coordinator.simulation;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.landing.Lander;
import io.mergeq.coordinator.landing.LandingCheck;
import io.mergeq.coordinator.landing.LandingGuard;
import io.mergeq.coordinator.landing.LandingQueue;
import io.mergeq.coordinator.landing.PushSchedule;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.landing.FenceOwner;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Runs the production {@link Lander} in one coordinator process, for as long as that believes that it leads. */
final class SimulatedLander implements LandingQueue {
    private static final long RETRY_DELAY_MS = 500;
    private static final FenceOwner OWNER = new FenceOwner("simulated", 0);

    final Coroutine coroutine;

    private final QueueService service;
    private final QueueStore store;
    private final SimulatedLog log;
    private final Lander lander;

    SimulatedLander(SimulatedCluster cluster, CoordinatorHost host, QueueName queue, InstantSource wallClock) {
        coroutine = new Coroutine(host.getProcess());
        service = host.controller.getQueueService().forQueue(queue);
        store = host.store;
        log = host.log;
        lander = new Lander(
                this,
                new SimulatedRepository(cluster, queue, host.getProcess(), coroutine),
                wallClock,
                new PushSchedule(Duration.ZERO),
                LandingCheck.NONE,
                LandingGuard.NONE,
                () -> OWNER.createIntentId(Long.toHexString(cluster.environment.random.nextLong())));
        coroutine.start(this::runSteps);
    }

    @Override
    public <T> T readState(LandingQueue.Reader<T> reader) {
        return coroutine.awaitResult(
                service.readQueue((queue, submissions) -> reader.readState(queue, submissions::findSubmission)));
    }

    @Override
    public boolean executeCommand(MainlineCommand command) {
        return coroutine.awaitResult(service.executeCommand(command)).isEmpty();
    }

    @Override
    public void executeCommands(List<MainlineCommand> commands) {
        coroutine.awaitResult(service.executeCommands(List.<Command>copyOf(commands)));
    }

    @Override
    public Stream<FinalChange> streamLandedChanges() {
        return service.getHistory().streamLandedChanges();
    }

    private void runSteps() {
        while (true) {
            if (!log.isLeader()
                    || store.getView().getCluster().findQueue(service.getQueueName()) == null
                    || !runStep()) {
                coroutine.awaitDelay(RETRY_DELAY_MS);
            }
        }
    }

    /** Returns whether the next step is due at once. */
    private boolean runStep() {
        try {
            Lander.StepResult result = lander.runStep();
            return result == Lander.StepResult.CONTINUE || result == Lander.StepResult.RESOLVED;
        } catch (CompletionException e) {
            SimulatedClient.verifyRetryable(e.getCause());
            return false;
        }
    }
}
