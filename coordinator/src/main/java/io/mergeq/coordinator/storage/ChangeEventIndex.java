package io.mergeq.coordinator.storage;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import java.util.List;

/** Selects the events that {@link HistoryReader#listChangeEvents} finds: those that leave no record in the state of their change. */
final class ChangeEventIndex {
    private ChangeEventIndex() {}

    /** Returns the changes under which {@code event} is indexed. */
    static List<ChangeId> listChanges(QueueEvent event) {
        if (event instanceof MainlineEvent.ChangeHeld held) {
            return List.of(held.change());
        } else if (event instanceof MainlineEvent.ChangeReleased released) {
            return List.of(released.change());
        } else if (event instanceof QueueEvent.ControlApplied applied
                && applied.control() instanceof Control.SetChangeUrgent control) {
            return List.of(control.change());
        } else if (event instanceof QueueEvent.BuildFinished finished
                && finished.report().result() == BuildResult.FAILED) {
            return finished.build().members().stream()
                    .map(BuildSpec.Member::change)
                    .toList();
        }
        return List.of();
    }
}
