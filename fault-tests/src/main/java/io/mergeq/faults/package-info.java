/** Runs real processes under load, injects faults, and verifies the records. */
@NullMarked
package io.mergeq.faults;

import org.jspecify.annotations.NullMarked;
