package io.mergeq.coordinator.logs;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.protocol.logs.LogCompression;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of compressed logs with a size limit, from which the oldest are deleted. Thread-safe. */
final class LogDirectory {
    /** Each file counts as at least this size, which bounds the number of files and the heap for their index. */
    static final int MIN_CHARGED_BYTES = 32 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(LogDirectory.class);
    private static final Pattern FILE_NAME = Pattern.compile("b(\\d{1,18})\\.log\\.gz");

    private final Path directory;
    private final long maxBytes;
    private final Map<BuildId, Long> chargedBytesOldestFirst = new LinkedHashMap<>();
    private long totalBytes;

    LogDirectory(Path directory, long maxBytes) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.maxBytes = maxBytes;
        for (BuildId build : listBuilds(directory)) {
            chargeFile(build, Files.size(getFile(build)));
        }
    }

    synchronized void storeLog(BuildId build, byte[] compressed) throws IOException {
        // Charging comes first, so that the deletions free space on a full disk.
        chargeFile(build, compressed.length);
        Path temporaryFile = Files.write(Files.createDirectories(directory).resolve("upload.tmp"), compressed);
        Files.move(temporaryFile, getFile(build), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns the decompressed log, unless it is absent or damaged. */
    Optional<byte[]> findLog(BuildId build) {
        try {
            return Optional.of(LogCompression.decompressLog(Files.readAllBytes(getFile(build))));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            LOGGER.warn("Ignoring the unreadable log {}: {}", getFile(build), e.toString());
            return Optional.empty();
        }
    }

    private void chargeFile(BuildId build, long fileBytes) throws IOException {
        long chargedBytes = Math.max(fileBytes, MIN_CHARGED_BYTES);
        totalBytes += chargedBytes - Objects.requireNonNullElse(chargedBytesOldestFirst.put(build, chargedBytes), 0L);
        while (totalBytes > maxBytes) {
            Map.Entry<BuildId, Long> oldest =
                    chargedBytesOldestFirst.entrySet().iterator().next();
            Files.deleteIfExists(getFile(oldest.getKey()));
            totalBytes -= oldest.getValue();
            chargedBytesOldestFirst.remove(oldest.getKey());
        }
    }

    private Path getFile(BuildId build) {
        return directory.resolve(build + ".log.gz");
    }

    private static List<BuildId> listBuilds(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> FILE_NAME.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> Long.parseLong(name.group(1)))
                    .sorted()
                    .map(BuildId::new)
                    .toList();
        }
    }
}
