/** A seeded search for loads within the documented limits that fill the heap or occupy a thread which all queues share. */
@NullMarked
package io.mergeq.benchmarks.limits;

import org.jspecify.annotations.NullMarked;
