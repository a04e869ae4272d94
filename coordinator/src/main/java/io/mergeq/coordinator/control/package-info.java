/**
 * A coordinator's decision logic. It performs no network I/O and starts no thread: the clock, the scheduler, the log and
 * the transport are injected, and every class is confined to the coordinator's event loop unless it says otherwise.
 */
@NullMarked
package io.mergeq.coordinator.control;

import org.jspecify.annotations.NullMarked;
