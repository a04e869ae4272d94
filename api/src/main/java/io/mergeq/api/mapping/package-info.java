/** Converts between the state machine's types and the API's. No other package of the API depends on {@code core}. */
@NullMarked
package io.mergeq.api.mapping;

import org.jspecify.annotations.NullMarked;
