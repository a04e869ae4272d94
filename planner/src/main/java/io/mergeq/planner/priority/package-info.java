/** Keeps the changes of low priority outside the dependency graph until slots are left for them. */
@NullMarked
package io.mergeq.planner.priority;

import org.jspecify.annotations.NullMarked;
