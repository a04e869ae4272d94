package io.mergeq.coordinator.ci;

import io.mergeq.codehost.ci.CiClient;
import io.mergeq.coordinator.WriteGate;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The driver of one queue's runs for one term of its leader. Its state machines wait for different systems, so each has its own
 * {@link StepScheduler}: a slow push delays no result, and a CI that is down delays no push.
 */
final class CiDriver {
    /** Runs one {@link CiStep}. */
    interface StepScheduler {
        /** Makes the next step follow soon, also if one is running. */
        void requestStep();
    }

    private final AssumptionMonitor assumptions;
    private final RunTracker tracker;
    private final BranchPusher pusher;
    private final RunObserver observer;
    private final RunCanceller canceller;
    private final PushMonitor outages;
    private final StepScheduler outageSteps;
    private final StepScheduler pushSteps;
    private final StepScheduler observeSteps;
    private final LongSupplier clockMs;

    CiDriver(
            CiQueue queue,
            BranchRemote remote,
            CiClient client,
            WriteGate gate,
            PushLimit limit,
            CiSettings settings,
            LongSupplier clockMs,
            Function<CiStep, StepScheduler> schedulerFactory) {
        this.clockMs = clockMs;
        this.assumptions = new AssumptionMonitor(queue, client, settings, clockMs);
        this.tracker = new RunTracker(client, settings, assumptions::isTrusted);
        this.outages = new PushMonitor(queue, limit.getIntervalMs(), clockMs);
        this.pusher = new BranchPusher(
                queue,
                remote,
                gate,
                outages,
                limit,
                settings.maxBranchesPerPush(),
                () -> client.host().getMaxRunsPerPush(client.reporter()),
                clockMs);
        this.observer = new RunObserver(queue, client.host(), tracker, assumptions, settings, clockMs);
        this.canceller = new RunCanceller(client.canceller(), gate, tracker, settings, clockMs);
        this.pushSteps = schedulerFactory.apply(pusher);
        this.observeSteps = schedulerFactory.apply(observer);
        this.outageSteps = schedulerFactory.apply(outages);
        outages.setChangeListener(outageSteps::requestStep);
        assumptions.setReadListener(schedulerFactory.apply(assumptions)::requestStep);
        pusher.setRecordListener(observeSteps::requestStep);
        observer.setCancellationListener(schedulerFactory.apply(canceller)::requestStep);
        canceller.setProgressListener(observeSteps::requestStep);
    }

    /** Must be called at the start of the term, and after each event of the queue. */
    void observeQueue() {
        pushSteps.requestStep();
        outageSteps.requestStep();
        observeSteps.requestStep();
    }

    /** Reads the run of {@code commit}, if there is one. */
    void observeWebhook(String commit) {
        if (tracker.updateRun(commit, run -> run.requestRead(clockMs.getAsLong()))) {
            observeSteps.requestStep();
        } else {
            assumptions.observeWebhook(commit);
        }
    }

    boolean hasBranches() {
        return pusher.hasBranches();
    }

    Optional<String> findProblem() {
        return pusher.findProblem()
                .or(outages::findProblem)
                .or(assumptions::findProblem)
                .or(observer::findProblem)
                .or(canceller::findProblem);
    }
}
