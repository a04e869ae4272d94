/** The immutable values of changes, builds, sessions and mainlines. */
@NullMarked
package io.mergeq.core.model;

import org.jspecify.annotations.NullMarked;
