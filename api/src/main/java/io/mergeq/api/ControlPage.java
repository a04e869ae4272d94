package io.mergeq.api;

import io.mergeq.api.events.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Uses of operator controls, newest first. Each event has an {@code actor}.
 *
 * @param nextCursor the {@code cursor} of the next page; absent on the last page
 */
public record ControlPage(List<LogEntry> events, @Nullable Long nextCursor) {}
