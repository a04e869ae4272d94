package io.mergeq.coordinator.logs;

import io.mergeq.protocol.logs.LogCompression;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of compressed logs and test reports with a size limit, from which the oldest are deleted. Thread-safe. */
final class LogDirectory {
    /** Each file counts as at least this size, which bounds the number of files and the heap for their index. */
    static final int MIN_CHARGED_BYTES = 32 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(LogDirectory.class);

    private final Path directory;
    private final long maxBytes;
    private final Map<BuildFile, Long> chargedBytesOldestFirst = new LinkedHashMap<>();
    private long totalBytes;

    LogDirectory(Path directory, long maxBytes) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.maxBytes = maxBytes;
        for (BuildFile file : listFiles(directory)) {
            chargeFile(file, Files.size(getPath(file)));
        }
    }

    synchronized void storeFile(BuildFile file, byte[] compressed) throws IOException {
        // Charging comes first, so that the deletions free space on a full disk.
        chargeFile(file, compressed.length);
        Path temporaryFile = Files.write(Files.createDirectories(directory).resolve("upload.tmp"), compressed);
        Files.move(temporaryFile, getPath(file), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns the decompressed content, unless it is absent or damaged. */
    Optional<byte[]> findFile(BuildFile file) {
        try {
            return Optional.of(LogCompression.decompressLog(Files.readAllBytes(getPath(file))));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            LOGGER.warn("Ignoring the unreadable file {}: {}", getPath(file), e.toString());
            return Optional.empty();
        }
    }

    private void chargeFile(BuildFile file, long fileBytes) throws IOException {
        long chargedBytes = Math.max(fileBytes, MIN_CHARGED_BYTES);
        totalBytes += chargedBytes - Objects.requireNonNullElse(chargedBytesOldestFirst.put(file, chargedBytes), 0L);
        while (totalBytes > maxBytes) {
            Map.Entry<BuildFile, Long> oldest =
                    chargedBytesOldestFirst.entrySet().iterator().next();
            Files.deleteIfExists(getPath(oldest.getKey()));
            totalBytes -= oldest.getValue();
            chargedBytesOldestFirst.remove(oldest.getKey());
        }
    }

    private Path getPath(BuildFile file) {
        return directory.resolve(file.formatName());
    }

    private static List<BuildFile> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.flatMap(file -> BuildFile.parseName(file.getFileName().toString()).stream())
                    .sorted(Comparator.comparingLong(file -> file.build().value()))
                    .toList();
        }
    }
}
