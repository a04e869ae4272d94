/** Domain types and the deterministic queue state machine. */
@NullMarked
package io.mergeq.core;

import org.jspecify.annotations.NullMarked;
