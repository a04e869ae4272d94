/** Lazy best-first enumeration of paths. */
@NullMarked
package io.mergeq.planner.enumeration;

import org.jspecify.annotations.NullMarked;
