package io.mergeq.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of credentials that is parsed again when it changes. While it is unreadable or invalid, it has no content, because the
 * same edit may have revoked a token.
 */
final class ReloadingFile<T> implements Supplier<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingFile.class);

    private final Path file;
    private final Function<Path, T> parser;
    private Map<String, Object> version;
    private T content;
    private @Nullable ConfigException failure;

    ReloadingFile(Path file, Function<Path, T> parser) {
        this.file = file;
        this.parser = parser;
        this.version = readVersion(file);
        this.content = parser.apply(file);
    }

    Path getPath() {
        return file;
    }

    /** Returns the content, or throws a {@link ConfigException} while the file is unreadable or invalid. */
    @Override
    public synchronized T get() {
        reloadIfModified();
        if (failure != null) {
            throw new ConfigException(String.valueOf(failure.getMessage()), failure);
        }
        return content;
    }

    /** Describes why the file is not in force. */
    synchronized Optional<String> findProblem() {
        reloadIfModified();
        return Optional.ofNullable(failure).map(ReloadingFile::describeFailure);
    }

    private void reloadIfModified() {
        Map<String, Object> current = readVersion(file);
        boolean isModified = !current.equals(version);
        // A repair of the parent directory leaves the version unchanged.
        if (isModified || isUnreadable()) {
            version = current;
            try {
                content = parser.apply(file);
                failure = null;
                LOGGER.info("Reloaded {}", file);
            } catch (ConfigException e) {
                failure = e;
                if (isModified || !isUnreadable()) {
                    LOGGER.error("{}", describeFailure(e));
                }
            }
        }
    }

    private static String describeFailure(ConfigException cause) {
        return cause.getMessage() + "; the tokens that depend on it are refused until it is repaired";
    }

    private boolean isUnreadable() {
        return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof IOException && !(cause instanceof CharacterCodingException));
    }

    /** A copy in place can preserve all of these attributes but {@code ctime}. */
    static Map<String, Object> readVersion(Path file) {
        try {
            return Files.readAttributes(file, "unix:ctime,lastModifiedTime,size,fileKey");
        } catch (IOException e) {
            return Map.of("error", e.getClass());
        }
    }
}
