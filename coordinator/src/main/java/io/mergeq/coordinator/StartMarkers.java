package io.mergeq.coordinator;

import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that show that a cluster has run. The one in the data directory outlasts the Raft directory, and the one beside the
 * configuration outlasts the data directory.
 */
record StartMarkers(CoordinatorConfig config, Optional<Path> configFile) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartMarkers.class);

    boolean hasStarted() {
        return Files.exists(getDataMarker())
                || findConfigMarker().filter(Files::exists).isPresent();
    }

    void recordStart() {
        try {
            createMarker(getDataMarker());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        findConfigMarker().ifPresent(file -> {
            try {
                createMarker(file);
            } catch (IOException e) {
                LOGGER.info("Cannot create {}; create it empty, so that the loss of every disk is detected", file);
            }
        });
    }

    private Path getDataMarker() {
        return config.dataDirectory().resolve(getFileName());
    }

    private Optional<Path> findConfigMarker() {
        return configFile.map(file -> file.resolveSibling(getFileName()));
    }

    private String getFileName() {
        return "started-" + config.clusterId();
    }

    private static void createMarker(Path file) throws IOException {
        if (Files.notExists(file)) {
            PrivateFiles.replaceFile(file, "");
        }
    }
}
