package io.mergeq.worker;

import io.mergeq.core.SessionId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates session ids and stores the latest, so that a restarted worker can close its predecessor's session without
 * waiting for the lease to expire. The caller must hold the data directory's lock, which proves that the predecessor has
 * exited. A lost file costs only that wait.
 */
final class SessionFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionFile.class);

    private final Path file;
    /** Names the worker and the directory's inode, because the lock proves nothing about the original of a copy. */
    private final String header;

    SessionFile(Path dataDirectory, String workerName) throws IOException {
        this.file = dataDirectory.resolve("session");
        Object directoryKey =
                Files.readAttributes(dataDirectory, BasicFileAttributes.class).fileKey();
        this.header = "mergeq-session/1 " + workerName + " " + directoryKey;
    }

    /** Returns the last session of this worker in this directory, if one is stored. */
    Optional<SessionId> findPreviousSession() {
        try {
            List<String> lines = Files.readAllLines(file);
            return lines.size() == 2 && lines.get(0).equals(header)
                    ? Optional.of(new SessionId(lines.get(1)))
                    : Optional.empty();
        } catch (IOException e) {
            LOGGER.debug("No previous session in {}: {}", file, e.toString());
            return Optional.empty();
        }
    }

    SessionId createSessionId() {
        SessionId id = new SessionId(UUID.randomUUID().toString());
        try {
            Files.write(file, List.of(header, id.value()));
        } catch (IOException e) {
            LOGGER.warn("Cannot write {}: {}", file, e.toString());
        }
        return id;
    }
}
