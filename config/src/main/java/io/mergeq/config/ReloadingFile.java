package io.mergeq.config;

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
        if (!current.equals(version)) {
            version = current;
            try {
                content = parser.apply(file);
                LOGGER.info("Reloaded {}", file);
            } catch (ConfigException e) {
                LOGGER.error("Keeping the previous content: {}", e.getMessage());
            }
        }
        return content;
    }

    private static Version readVersion(Path file) {
        return new Version(file.toFile().lastModified(), file.toFile().length());
    }
}
