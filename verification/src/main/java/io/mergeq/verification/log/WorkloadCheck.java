package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.FinalState;
import java.util.Objects;

/** Checks that the log's submissions and cancellations are those of the workload. */
final class WorkloadCheck implements PromiseCheck {
    private final LogState state;
    private final GroundTruth truth;
    private final RunConditions conditions;

    WorkloadCheck(LogState state, GroundTruth truth, RunConditions conditions) {
        this.state = state;
        this.truth = truth;
        this.conditions = conditions;
    }

    @Override
    public Promise getPromise() {
        return new Promise("workload", "Every change is accepted in order, and cancelled only by its author");
    }

    @Override
    public void onEvent(LogEvent event) {
        if (event instanceof LogEvent.ChangeAccepted accepted) {
            int index = state.cluster.acceptedChangeIds.size();
            requireTrue(
                    index < truth.getChanges().size()
                            && truth.getChanges().get(index).id().equals(accepted.change()),
                    "change %s is not the next change of the workload",
                    accepted.change());
            requireTrue(
                    truth.getChanges().get(index).toQueueName().equals(state.name),
                    "change %s is not in the queue that the workload names",
                    accepted.change());
            double submitS = truth.getChanges().get(index).submitS();
            requireTrue(
                    !conditions.isEarly(state.nowS, submitS) && !conditions.isLate(state.nowS, submitS),
                    "change %s is not accepted at its submit_s %.3f",
                    accepted.change(),
                    submitS);
        }
    }

    @Override
    public void onChangeResolved(LoggedChange change, FinalState finalState) {
        double cancelS = Objects.requireNonNullElse(truth.getChange(change.id).cancelS(), Double.POSITIVE_INFINITY);
        requireTrue(
                finalState != FinalState.CANCELLED
                        || state.heldChangeIds.contains(change.id)
                        || !conditions.isEarly(state.nowS, cancelS),
                "change %s is cancelled before its author's request",
                change);
        requireTrue(!conditions.isLate(state.nowS, cancelS), "change %s is pending after its cancel_s", change);
    }

    @Override
    public void onLogEnd() {
        int missingCount = truth.getChanges().size() - state.cluster.acceptedChangeIds.size();
        requireTrue(missingCount == 0, "%d changes of the workload were never accepted", missingCount);
    }
}
