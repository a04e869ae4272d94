package io.mergeq.core.legacy;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureStreak;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.WorkerHealth;
import io.mergeq.core.state.AttributionState;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueState;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Takes a worker out of service when its builds keep failing, and discards those failures. It returns once a build that was
 * funded after them passes on it, which {@link CheckScheduler} keeps trying.
 */
final class WorkerQuarantine {
    private static final int QUARANTINE_SCORE = 5;

    /** The points for an infrastructure error, and for a failure of a path that then passes on another worker. */
    private static final int WORKER_ERROR_POINTS = 2;

    /** Without a pass elsewhere, at most one worker in this many is quarantined, since the cause may be a short outage. */
    private static final int WORKERS_PER_QUARANTINE = 3;

    private final QueueState state;
    private final AttributionState attribution;
    private final BuildManager builds;

    WorkerQuarantine(QueueState state, BuildManager builds) {
        this.state = state;
        this.attribution = state.attribution;
        this.builds = builds;
    }

    void recordPass(Build pass) {
        String workerName = pass.getSpec().workerName();
        BuildId lastPass = attribution.getHealth(workerName).lastPassedBuild();
        attribution.workers.put(
                workerName,
                new WorkerHealth(pass.getId().isAfter(lastPass) ? pass.getId() : lastPass, FailureStreak.EMPTY));
        Fault fault = attribution.quarantines.get(workerName);
        if (fault != null && pass.getId().isAfter(fault.build())) {
            reinstateWorker(workerName);
        }
        List<BuildFailure> failures = pass.isCheck() ? List.of() : LegacyFailures.listFailures(pass.getHead());
        for (BuildFailure failure : failures) {
            WorkerHealth health = attribution.getHealth(failure.getWorkerName());
            if (health.streak().score() > 0
                    && failure.getId().isAfter(health.lastPassedBuild())
                    && failure.build().hasSamePath(pass)
                    && !attribution.quarantines.containsKey(failure.getWorkerName())
                    && updateStreak(failure.getWorkerName(), streak -> streak.withPoints(WORKER_ERROR_POINTS))) {
                quarantineWorker(failure, pass.getSpec().head());
            }
        }
    }

    void recordFailure(BuildFailure failure, ChangeId trigger) {
        String workerName = failure.getWorkerName();
        if (attribution.quarantines.containsKey(workerName)) {
            Faults.discardFailures(builds, failure.build().getMembers(), failure::equals);
            return;
        }
        if (attribution.outage != null || attribution.hasBreakageOn(failure.getTargets())) {
            return;
        }
        int pointCount = BuildFailure.hasFailedCommand(failure.build()) ? 1 : WORKER_ERROR_POINTS;
        if (updateStreak(workerName, streak -> streak.withFailure(failure.getTargets(), pointCount))
                && WORKERS_PER_QUARANTINE * attribution.quarantines.size()
                        < state.ledger.getSessions().size()
                && state.ledger.hasActiveWorker(name -> !name.equals(workerName))) {
            quarantineWorker(failure, trigger);
        }
    }

    /** Schedules the next test of a worker after {@code test} has ended without a pass. */
    void scheduleTest(Build test) {
        attribution.quarantines.computeIfPresent(
                test.getSpec().workerName(),
                (name, fault) ->
                        Faults.createFault(fault, test.getSpec(), fault.targets(), fault.trigger(), state.getTimeMs()));
    }

    /** Reinstates the workers whose failures an outage or a broken mainline explains. */
    void reinstateHealthyWorkers() {
        for (Fault fault : List.copyOf(attribution.quarantines.values())) {
            if (attribution.outage != null || attribution.hasBreakageOn(fault.targets())) {
                reinstateWorker(fault.workerName());
            }
        }
    }

    /** Forgets a worker without a session. Its name may never return, and a restart may be its repair. */
    void removeWorker(String workerName) {
        if (attribution.quarantines.containsKey(workerName)) {
            reinstateWorker(workerName);
        }
        attribution.workers.remove(workerName);
    }

    /** Returns whether the streak has reached {@link #QUARANTINE_SCORE}, where it stops growing. */
    private boolean updateStreak(String workerName, UnaryOperator<FailureStreak> update) {
        WorkerHealth health = attribution.getHealth(workerName);
        FailureStreak streak =
                health.streak().score() < QUARANTINE_SCORE ? update.apply(health.streak()) : health.streak();
        attribution.workers.put(workerName, health.withStreak(streak));
        return streak.score() >= QUARANTINE_SCORE;
    }

    private void quarantineWorker(BuildFailure failure, ChangeId trigger) {
        String workerName = failure.getWorkerName();
        attribution.quarantines.put(
                workerName,
                Faults.createFault(null, failure.build().getSpec(), failure.getTargets(), trigger, state.getTimeMs()));
        state.ledger.setWorkerQuarantined(workerName, true);
        state.events.add(new AttributionEvent.WorkerQuarantined(workerName, failure.getId()));
        BuildId lastPass = attribution.getHealth(workerName).lastPassedBuild();
        Faults.discardFailures(
                builds,
                state.getPendingChanges(),
                other -> other.getWorkerName().equals(workerName)
                        && other.getId().isAfter(lastPass));
    }

    private void reinstateWorker(String workerName) {
        attribution.quarantines.remove(workerName);
        attribution.workers.put(workerName, attribution.getHealth(workerName).withStreak(FailureStreak.EMPTY));
        state.ledger.setWorkerQuarantined(workerName, false);
        state.events.add(new AttributionEvent.WorkerReinstated(workerName));
    }
}
