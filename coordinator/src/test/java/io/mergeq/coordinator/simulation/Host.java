package io.mergeq.coordinator.simulation;

/** A machine that runs one process at a time. */
interface Host {
    SimulatedProcess getProcess();

    /** Starts a process. The previous one, if any, must have been killed. */
    void startProcess();
}
