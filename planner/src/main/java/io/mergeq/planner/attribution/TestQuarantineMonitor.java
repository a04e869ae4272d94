package io.mergeq.planner.attribution;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.TestQuarantines;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import org.jspecify.annotations.Nullable;

/**
 * Discards the failures of builds that precede the quarantine of a test which may have failed them. A later check ignores that test, so
 * its pass does not show that the change is the cause.
 */
final class TestQuarantineMonitor implements Monitor {
    private final QueueView queue;
    private final FailureIndex failures;
    private boolean isStale = true;

    TestQuarantineMonitor(QueueView queue, FailureIndex failures) {
        this.queue = queue;
        this.failures = failures;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        isStale |= failure != null && isOutdated(failure);
    }

    @Override
    public void observeEvent(QueueEvent event) {
        isStale |= event instanceof QueueEvent.ControlApplied;
    }

    @Override
    public void proposeCommands(Round round) {
        isStale = isStale && !getQuarantines().entries().isEmpty() && failures.discardFailures(round, this::isOutdated);
    }

    private boolean isOutdated(BuildFailure failure) {
        return BuildFailure.hasFailedCommand(failure.build())
                && getQuarantines()
                        .mayExplainFailure(
                                failure.getId(), failure.build().getRecord().getTestResults());
    }

    private TestQuarantines getQuarantines() {
        return queue.getControls().testQuarantines();
    }
}
