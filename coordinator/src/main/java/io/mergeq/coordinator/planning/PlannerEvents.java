package io.mergeq.coordinator.planning;

import io.mergeq.core.MainlineEvent;
import io.mergeq.core.QueueEvent;
import io.mergeq.core.Transition;
import io.mergeq.core.ledger.BuildKind;

/** Hides a repository from planners, which know only the events of a queue without one. */
final class PlannerEvents {
    private PlannerEvents() {}

    /** Returns whether {@code transition} edits the graph or the builds in a way that a planner cannot follow. */
    static boolean requiresRebuild(Transition transition) {
        return transition.events().stream()
                .anyMatch(event -> event instanceof MainlineEvent.ChangeHeld
                        || event instanceof QueueEvent.ChangeMoved
                        || event instanceof MainlineEvent.ChangeReleased
                        || event instanceof MainlineEvent.BuildsInvalidated);
    }

    static Transition removeMainlineEvents(Transition transition) {
        return new Transition(
                transition.timeMs(),
                transition.events().stream()
                        .filter(PlannerEvents::isVisibleToPlanner)
                        .toList(),
                transition.rejection());
    }

    private static boolean isVisibleToPlanner(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFunded funded) {
            return funded.build().kind() != BuildKind.MAINLINE_CHECK;
        } else if (event instanceof QueueEvent.BuildCancelRequested cancel) {
            return cancel.build().kind() != BuildKind.MAINLINE_CHECK;
        } else if (event instanceof QueueEvent.BuildFinished finished) {
            return finished.build().kind() != BuildKind.MAINLINE_CHECK;
        }
        return !(event instanceof MainlineEvent);
    }
}
