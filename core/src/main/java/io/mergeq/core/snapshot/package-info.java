/** Immutable copies of the state, and the conversions. */
@NullMarked
package io.mergeq.core.snapshot;

import org.jspecify.annotations.NullMarked;
