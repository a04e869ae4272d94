/** Benchmarks of one worker with a real repository. */
@NullMarked
package io.mergeq.benchmarks.worker;

import org.jspecify.annotations.NullMarked;
