/** Immutable values that describe builds and the worker sessions that run them. */
@NullMarked
package io.mergeq.core.ledger;

import org.jspecify.annotations.NullMarked;
