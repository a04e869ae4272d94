/** Infers from finished builds which change, pair of changes or flake explains each failure. */
@NullMarked
package io.mergeq.planner.inference;

import org.jspecify.annotations.NullMarked;
