package io.mergeq.config;

import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that is parsed again when it changes. An invalid edit is logged and leaves the previous content in force. */
final class ReloadingFile<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingFile.class);

    private record Version(long modifiedAtMs, long sizeBytes) {}

    private final Path file;
    private final Function<Path, T> parser;
    private Version version;
    private T content;
    /** If set, the read is retried, because a repair such as {@code chown} leaves the version unchanged. */
    private boolean isUnreadable;

    ReloadingFile(Path file, Function<Path, T> parser) {
        this.file = file;
        this.parser = parser;
        this.version = readVersion(file);
        this.content = parser.apply(file);
    }

    Path getPath() {
        return file;
    }

    synchronized T getContent() {
        Version current = readVersion(file);
        boolean isModified = !current.equals(version);
        if (isModified || isUnreadable) {
            version = current;
            try {
                content = parser.apply(file);
                isUnreadable = false;
                LOGGER.info("Reloaded {}", file);
            } catch (ConfigException e) {
                isUnreadable = e.getCause() instanceof FileSystemException;
                if (isModified || !isUnreadable) {
                    LOGGER.error("Keeping the previous content: {}", e.getMessage());
                }
            }
        }
        return content;
    }

    private static Version readVersion(Path file) {
        return new Version(file.toFile().lastModified(), file.toFile().length());
    }
}
