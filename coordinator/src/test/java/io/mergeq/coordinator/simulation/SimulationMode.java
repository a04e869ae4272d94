package io.mergeq.coordinator.simulation;

/** What the simulated queue lands on. */
enum SimulationMode {
    NO_REPOSITORY,
    GIT,
    /** A repository that requires {@link SimulatedJobs}. */
    JOBS
}
