package io.mergeq.api;

import io.mergeq.api.events.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Events in order. The page can be empty before the end of the log, if the events that it covers belong to other queues.
 *
 * @param cursors the cursor of each event; absent if they are consecutive and end with {@code nextCursor}
 * @param nextCursor continues after the last event that the page covers
 */
public record EventPage(List<LogEntry> events, @Nullable List<Long> cursors, long nextCursor) {
    public long getCursor(int index) {
        return cursors == null ? nextCursor - events.size() + index + 1 : cursors.get(index);
    }
}
