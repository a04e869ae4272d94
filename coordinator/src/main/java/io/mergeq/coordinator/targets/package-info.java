/** Keeps the target commands' caches current, and shares their runs among the coordinators. */
@NullMarked
package io.mergeq.coordinator.targets;

import org.jspecify.annotations.NullMarked;
