/** Funds, cancels and finishes builds, their runs, and groups. */
@NullMarked
package io.mergeq.core.builds;

import org.jspecify.annotations.NullMarked;
