/** Seeded deterministic simulation of the production coordinators and workers under faults. */
package io.mergeq.coordinator.simulation;
