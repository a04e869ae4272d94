package io.mergeq.coordinator.logs;

import io.mergeq.core.ledger.BuildId;
import java.io.IOException;
import java.util.Optional;

/** Reads the logs of finished builds. Thread-safe. */
public interface BuildLogReader {
    /**
     * Blocks for a few seconds at most, and returns the log, or nothing if no coordinator has it.
     *
     * @throws IOException if no coordinator that answered has it, and those are not a majority
     */
    Optional<byte[]> findLog(BuildId build) throws IOException;
}
