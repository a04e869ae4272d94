package io.mergeq.coordinator.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.hash.Hashing;
import io.mergeq.api.ApiJson;
import io.mergeq.config.PrivateFiles;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/** This coordinator's copy of the revoked sessions. An entry is dropped once its session has expired. Thread-safe. */
final class RevocationFile {
    /** Names the format version. */
    private static final String FILE_NAME = "revoked-sessions-v1.json";

    private final Path file;
    private final InstantSource clock;
    private volatile Content content = new Content(Map.of());

    /** The file's content. {@code expiresAtMs} is keyed by session id. */
    record Content(Map<String, Long> expiresAtMs) {
        Content {
            expiresAtMs = Map.copyOf(expiresAtMs);
        }
    }

    /** If {@code hasPeers}, a damaged file counts as empty, because they hold copies. */
    RevocationFile(Path dataDirectory, InstantSource clock, boolean hasPeers) throws IOException {
        this.file = dataDirectory.resolve(FILE_NAME);
        this.clock = clock;
        try {
            if (Files.exists(file)) {
                content = Objects.requireNonNullElse(ApiJson.MAPPER.readValue(file.toFile(), Content.class), content);
            }
        } catch (JsonProcessingException | CharConversionException e) {
            if (!hasPeers) {
                throw new IOException(
                        file + " is damaged; delete it, and end every session with 'mergeq cluster rotate-token'", e);
            }
            LoggerFactory.getLogger(RevocationFile.class)
                    .warn("{} is damaged; fetching its entries from the peers", file);
        }
    }

    Map<String, Long> getEntries() {
        return content.expiresAtMs();
    }

    long computeDigest() {
        return getEntries().keySet().stream()
                .mapToLong(id ->
                        Hashing.farmHashFingerprint64().hashString(id, UTF_8).asLong())
                .sum();
    }

    /** Returns once {@code additions} are synced to the disk. */
    synchronized void addEntries(Map<String, Long> additions) throws IOException {
        long nowMs = clock.millis();
        Map<String, Long> entries = new HashMap<>(getEntries());
        entries.putAll(additions);
        entries.values().removeIf(expiresAtMs -> expiresAtMs <= nowMs);
        if (!entries.equals(getEntries())) {
            Content newContent = new Content(entries);
            PrivateFiles.replaceFile(file, ApiJson.formatJson(newContent));
            content = newContent;
        }
    }
}
