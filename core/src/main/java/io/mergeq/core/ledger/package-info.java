/** Builds, the worker sessions that run them, and the slots that they hold. */
@NullMarked
package io.mergeq.core.ledger;

import org.jspecify.annotations.NullMarked;
