package io.mergeq.protocol.storage;

import io.mergeq.core.command.Command;
import java.util.List;

/**
 * One entry of the replicated log: {@code commands} that are applied in order at the leader's time {@code timeMs}.
 *
 * @param suspicionBlocksRenewal whether the leader renews a suspected session only after it has committed the end of the
 *     suspicion. It has no effect on the queue's state
 */
public record CommandBatch(long timeMs, List<Command> commands, boolean suspicionBlocksRenewal) {
    public CommandBatch(long timeMs, List<Command> commands) {
        this(timeMs, commands, false);
    }

    public CommandBatch {
        commands = List.copyOf(commands);
    }
}
