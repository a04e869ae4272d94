package io.mergeq.coordinator.simulation;

/** What the simulated queue lands on. */
enum SimulationMode {
    NO_REPOSITORY,
    GIT,
    /** A repository that requires {@link SimulatedJobs}. */
    JOBS,
    /** Three queues. The seed decides whether each has its own repository, or none has one. */
    QUEUES
}
