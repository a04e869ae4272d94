/** Checks an event log against the promises. It shares no decision logic with the state machine. */
@NullMarked
package io.mergeq.verification.log;

import org.jspecify.annotations.NullMarked;
