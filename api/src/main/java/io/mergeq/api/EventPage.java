package io.mergeq.api;

import io.mergeq.api.events.LogEntry;
import java.util.List;

/**
 * Consecutive entries of the event log, in commit order. Their times are seconds since the Unix epoch.
 *
 * @param nextCursor the cursor that continues after the last of {@code events}
 */
public record EventPage(List<LogEntry> events, long nextCursor) {}
