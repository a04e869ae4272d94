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
 * A file of credentials that is parsed again when it changes. An invalid edit leaves the previous content in force. An unreadable
 * file has no content, because it may hold a valid revocation.
 */
final class ReloadingFile<T> implements Supplier<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingFile.class);

    private final Path file;
    private final Function<Path, T> parser;
    private Map<String, Object> version;
    private T content;
    private @Nullable ConfigException failure;

    /** Set from an unreadable version until a valid one. */
    private boolean contentWithdrawn;

    ReloadingFile(Path file, Function<Path, T> parser) {
        this.file = file;
        this.parser = parser;
        this.version = readVersion(file);
        this.content = parser.apply(file);
    }

    Path getPath() {
        return file;
    }

    /** Returns the content, or throws a {@link ConfigException} while the file is unreadable. */
    @Override
    public synchronized T get() {
        reloadIfModified();
        if (failure != null && contentWithdrawn) {
            throw new ConfigException(String.valueOf(failure.getMessage()), failure);
        }
        return content;
    }

    /** Describes why the file is not in force. */
    synchronized Optional<String> findProblem() {
        reloadIfModified();
        return Optional.ofNullable(failure).map(this::describeFailure);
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
                contentWithdrawn = false;
                LOGGER.info("Reloaded {}", file);
            } catch (ConfigException e) {
                failure = e;
                contentWithdrawn |= isUnreadable();
                if (isModified || !isUnreadable()) {
                    LOGGER.error("{}", describeFailure(e));
                }
            }
        }
    }

    private String describeFailure(ConfigException cause) {
        return cause.getMessage()
                + (contentWithdrawn
                        ? "; the tokens that depend on it are refused"
                        : "; its previous content stays in force");
    }

    private boolean isUnreadable() {
        return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof IOException && !(cause instanceof CharacterCodingException));
    }

    /** A copy in place can preserve all of these attributes but {@code ctime}. */
    private static Map<String, Object> readVersion(Path file) {
        try {
            return Files.readAttributes(file, "unix:ctime,lastModifiedTime,size,fileKey");
        } catch (IOException e) {
            return Map.of("error", e.getClass());
        }
    }
}
