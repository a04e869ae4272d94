/** The mainline: its updates, its health and landings on it. */
@NullMarked
package io.mergeq.core.mainline;

import org.jspecify.annotations.NullMarked;
