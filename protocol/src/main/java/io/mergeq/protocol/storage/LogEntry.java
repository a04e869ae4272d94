package io.mergeq.protocol.storage;

import io.mergeq.core.Command;
import java.util.List;

/** One entry of the replicated log: {@code commands} that are applied in order at the leader's time {@code timeMs}. */
public record LogEntry(long timeMs, List<Command> commands) {
    public LogEntry {
        commands = List.copyOf(commands);
    }
}
