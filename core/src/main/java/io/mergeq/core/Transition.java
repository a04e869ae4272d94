package io.mergeq.core;

import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one command. A rejected command has no events.
 *
 * @param timeMs the queue's clock, which never decreases
 */
public record Transition(
        long timeMs, List<QueueEvent> events, @Nullable Rejection rejection) {}
