package io.mergeq.replication;

import java.io.IOException;
import java.nio.file.Path;

/** A state machine's state at one log index, which is written while later entries are applied. */
public interface CapturedSnapshot {
    /**
     * Writes the state into the empty {@code directory}; subdirectories and hard links are allowed. The files must not
     * change afterwards. The log computes their checksums and syncs them. Never overlaps the loading of a snapshot.
     */
    void writeTo(Path directory) throws IOException;
}
