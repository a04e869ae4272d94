/** The replicated state of one coordinator: the queue, its final changes, its event log and their snapshots. */
@NullMarked
package io.mergeq.coordinator.storage;

import org.jspecify.annotations.NullMarked;
