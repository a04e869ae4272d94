package io.mergeq.coordinator.logs;

import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.LogChunk;
import java.io.IOException;
import java.util.Optional;

/** Reads the logs of running and finished builds. Thread-safe. */
public interface BuildLogReader {
    /**
     * Blocks for a few seconds at most, and returns the log from {@code offset} on. Returns nothing if the build is not
     * running and no coordinator has its log.
     *
     * @throws IOException if too few coordinators answer to establish that
     */
    Optional<LogChunk> findLog(BuildId build, long offset) throws IOException;
}
