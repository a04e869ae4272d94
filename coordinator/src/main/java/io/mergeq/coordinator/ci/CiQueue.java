package io.mergeq.coordinator.ci;

import io.mergeq.coordinator.lease.RunInputs;
import io.mergeq.core.command.Command;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.function.BiFunction;

/** One leader's access to its queue. Calls block, and throw an unchecked exception without a quorum. */
interface CiQueue {
    /** Runs {@code reader} on the current state. It throws once the leader's term has ended, so no result shows a later leader's work. */
    <T> T readState(BiFunction<QueueView, RunInputs, T> reader);

    /** Commits {@code commands} in one entry, and returns whether the state machine accepted all. */
    boolean executeCommands(List<Command> commands);
}
