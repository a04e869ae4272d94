/** Immutable values that describe changes, from submission to verdict. */
@NullMarked
package io.mergeq.core.queue;

import org.jspecify.annotations.NullMarked;
