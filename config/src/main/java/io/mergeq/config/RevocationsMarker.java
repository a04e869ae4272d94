package io.mergeq.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file in a coordinator's data directory that shows that it has read a {@link RevocationsFile}, which is then required. */
public record RevocationsMarker(CoordinatorConfig config) {
    /** Creates the marker if a worker is revoked. */
    public void recordRevocations() {
        if (Files.notExists(getPath()) && hasRevocations()) {
            try {
                PrivateFiles.replaceFile(getPath(), "");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Throws a {@link ConfigException} if the marker exists and the {@link RevocationsFile} does not. */
    public void requireRevocations() {
        if (Files.exists(getPath()) && !hasRevocations()) {
            throw new ConfigException(
                    RevocationsFile.getPath(config.credentials().getUsersFile())
                            + " is missing, but " + config.nodeId()
                            + " has read revocations from it; restore that file, or delete "
                            + getPath() + " to admit the revoked workers again");
        }
    }

    private boolean hasRevocations() {
        return !config.credentials().revocationTimesMs().get().isEmpty();
    }

    private Path getPath() {
        return config.dataDirectory().resolve("has-revoked-workers");
    }
}
