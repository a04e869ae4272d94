package io.mergeq.planner.adaptive;

import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.Fault;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.inference.OutcomeModel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Keeps the failures that the mainline, an outage or a worker explains out of the outcome model.
 *
 * <p>A failure on a target of the mainline's fault is no evidence against any change, so the dependents keep their paths while the
 * fault lasts. The leader discards failed builds when their cause is known, but a cancelled build has no result to discard. The
 * failures that it has reported end here instead. See journal/external-failures.md.
 */
final class ExternalFailures {
    private final AttributionView attribution;
    private final HeadGraph graph;
    private final OutcomeModel model;
    private final Consumer<Head> updateHead;
    private List<String> faultTargets = List.of();

    ExternalFailures(QueueView queue, HeadGraph graph, OutcomeModel model, Consumer<Head> updateHead) {
        this.attribution = queue.getAttribution();
        this.graph = graph;
        this.model = model;
        this.updateHead = updateHead;
    }

    void observeTransition(Transition transition) {
        for (QueueEvent event : transition.events()) {
            if (event instanceof AttributionEvent.OutageEnded) {
                discardReports((tracked, test) -> true);
            } else if (event instanceof AttributionEvent.WorkerQuarantined quarantined) {
                discardReports((tracked, test) -> tracked.ranOnWorker(quarantined.workerName()));
            }
        }
        Fault fault = attribution.getMainlineFault();
        List<String> targets = fault == null || attribution.isFullBuildTimeout() ? List.of() : fault.targets();
        if (!targets.equals(faultTargets)) {
            Set<String> previousTargets = new HashSet<>(faultTargets);
            faultTargets = targets;
            model.discardFailuresOn(attribution::hasMainlineFaultOn);
            discardReports((tracked, test) ->
                    (previousTargets.contains(test.target()) || previousTargets.contains(ChangeSpec.ALL_TARGETS))
                            && !attribution.hasMainlineFaultOn(List.of(test.target())));
        }
    }

    /** Discards the failed tests of cancelled builds that {@code filter} selects. */
    private void discardReports(BiPredicate<TrackedBuild, FailedTest> filter) {
        for (Head head : graph.getHeads()) {
            for (TrackedBuild tracked : head.builds) {
                if (tracked.build.getRecord().cancelReason() != null
                        && tracked.failedTests.removeIf(test -> filter.test(tracked, test))) {
                    if (!tracked.hasFailedTests()) {
                        model.discardFailures(head.belief, tracked.build.getId()::equals);
                    }
                    updateHead.accept(head);
                }
            }
        }
    }
}
