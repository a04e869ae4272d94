/** The outputs of the state machine. */
@NullMarked
package io.mergeq.core.event;

import org.jspecify.annotations.NullMarked;
