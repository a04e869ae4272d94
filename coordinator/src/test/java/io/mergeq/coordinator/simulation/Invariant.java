package io.mergeq.coordinator.simulation;

import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Verdict;
import java.util.List;
import java.util.Optional;

/** The check of one promise. A violation throws. Each callback precedes the update of the {@link Observations}. */
interface Invariant {
    /** Returns whether {@link #checkCommittedEvent} gets the events of {@code queue}. */
    default boolean coversQueue(QueueName queue) {
        return true;
    }

    /**
     * What a client read about one change.
     *
     * @param acknowledged whether the submission was acknowledged before the read began
     * @param minLandedCount the length of the committed mainline when the read began
     */
    record Read(
            QueueName queue,
            ChangeId change,
            boolean acknowledged,
            int minLandedCount,
            boolean pending,
            Optional<Verdict> verdict,
            long landedCount) {}

    default void checkCommittedEvent(QueueEvent event) {}

    default void checkBuildStart(Execution execution) {}

    default void checkAcknowledgement(Command command) {}

    default void checkRead(Read read) {}

    /** Called after every event of the simulation. */
    default void checkState() {}

    /** Called after all events of a committed transition. */
    default void checkTransition(Transition transition) {}

    /** Called once the healed cluster has had time to finish. */
    default void checkFinalState(List<QueueStore> replicas) {}
}
