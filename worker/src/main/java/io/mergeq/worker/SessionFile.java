package io.mergeq.worker;

import io.mergeq.config.WorkerCredential;
import io.mergeq.core.model.SessionId;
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
 * waiting for the lease to expire. The caller must hold the data directory's lock. That proves that the predecessor has
 * exited only if it used the same inode under the same running kernel: after a reboot, the machine cannot be told from a
 * clone whose original still runs. A file that is lost or does not match costs only that wait.
 */
final class SessionFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionFile.class);
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    private final Path file;

    private final String workerName;
    private final String header;

    SessionFile(Path dataDirectory, String workerName) throws IOException {
        this(dataDirectory, workerName, readBootId());
    }

    SessionFile(Path dataDirectory, String workerName, String bootId) throws IOException {
        this.file = dataDirectory.resolve("session");
        this.workerName = workerName;
        Object directoryKey =
                Files.readAttributes(dataDirectory, BasicFileAttributes.class).fileKey();
        this.header = "mergeq-session/1 " + workerName + " " + directoryKey + " " + bootId;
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
        SessionId id = new SessionId(WorkerCredential.createSessionId(workerName));
        try {
            Files.write(file, List.of(header, id.value()));
        } catch (IOException e) {
            LOGGER.warn("Cannot write {}: {}", file, e.toString());
        }
        return id;
    }

    /** Returns the kernel's boot id, or a value that matches no file on a system that has none. */
    private static String readBootId() {
        try {
            return Files.readString(BOOT_ID_FILE).strip();
        } catch (IOException e) {
            return UUID.randomUUID().toString();
        }
    }
}
