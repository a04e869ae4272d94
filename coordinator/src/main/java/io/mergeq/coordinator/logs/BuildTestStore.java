package io.mergeq.coordinator.logs;

import io.mergeq.api.BuildTests;
import io.mergeq.core.model.BuildId;
import java.io.IOException;
import java.util.Optional;

/** Holds the test reports of builds and runs beside their logs. Each method blocks for a few seconds at most. Thread-safe. */
public interface BuildTestStore {
    /**
     * Returns the reports that any coordinator has.
     *
     * @throws IOException if none was found, and too few coordinators answered
     */
    Optional<BuildTests> findTests(BuildId build) throws IOException;

    /** Adds {@code tests} to this coordinator's reports of {@code build}. Repeating the call has no effect. */
    void addTests(BuildId build, BuildTests tests) throws IOException;
}
