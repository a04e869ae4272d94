package io.mergeq.coordinator.monitoring;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.SequenceIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs each event as its type and its fields in JSON, which keeps users' text on one line. */
final class EventLogger {
    private static final Logger LOG = LoggerFactory.getLogger(EventLogger.class);

    private EventLogger() {}

    static void logEvent(LoggedEvent logged, SequenceIndex index) {
        Level level = getLevel(logged.event());
        if (LOG.isEnabledForLevel(level)) {
            ObjectNode fields = logged.toLogEntry(index).toJson();
            fields.remove("time_s");
            LOG.atLevel(level).log("{} {}", fields.remove("type").asText(), fields);
        }
    }

    private static Level getLevel(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFinished finished) {
            return finished.report().result() == BuildResult.LOST ? Level.WARN : Level.DEBUG;
        } else if (event instanceof QueueEvent.SessionSuspicionChanged changed) {
            return changed.session().suspected() ? Level.WARN : Level.INFO;
        }
        return event instanceof QueueEvent.BuildFunded
                        || event instanceof QueueEvent.BuildCancelRequested
                        || event instanceof QueueEvent.JobUpdated
                        || event instanceof QueueEvent.TargetFailed
                        || event instanceof QueueEvent.ChangeAccepted
                ? Level.DEBUG
                : Level.INFO;
    }
}
