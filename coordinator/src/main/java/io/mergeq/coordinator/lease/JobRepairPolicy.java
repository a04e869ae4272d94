package io.mergeq.coordinator.lease;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.QueueView;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Decides whether a worker may pass a change that replaces a job because that job fails without the change too. The worker itself may
 * be the cause, so the mainline must have failed the job on another one, if there is another.
 */
final class JobRepairPolicy {
    /** The mainline's fault names only the worker of its latest check. */
    private final Queue<BuildSpec> failedChecks = new ArrayDeque<>();

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFinished finished
                && finished.build().kind() == BuildKind.MAINLINE_CHECK
                && finished.report().result() == BuildResult.FAILED) {
            failedChecks.add(finished.build());
            if (failedChecks.size() > AttributionView.MAX_FINISHED_CHECKS) {
                failedChecks.remove();
            }
        }
    }

    BuildRequest restrictRequest(QueueView queue, RunSpec run, BuildRequest request) {
        return run.job() == null || permitsRepair(queue, run, request) ? request : request.withoutJobRepair();
    }

    private boolean permitsRepair(QueueView queue, RunSpec run, BuildRequest request) {
        Predicate<String> isOtherWorker = Predicate.not(run.workerName()::equals);
        // A CI job is never the only machine, because the next one may start elsewhere.
        if (!run.session().isJobSession() && !queue.getLedger().hasActiveWorker(run.job(), isOtherWorker)) {
            return true;
        }
        Fault fault = queue.getAttribution().getMainlineFault();
        if (fault == null) {
            return false;
        }
        return (Objects.equals(fault.job(), run.job()) && isOtherWorker.test(fault.workerName()))
                || failedChecks.stream()
                        .anyMatch(check -> Objects.equals(check.job(), run.job())
                                && Objects.equals(check.mainlineCommit(), request.mainlineCommit())
                                && isOtherWorker.test(check.workerName()));
    }
}
