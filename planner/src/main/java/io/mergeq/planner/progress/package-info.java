/** Bounds the time that a defect of a planner can cost. See journal/progress-guard.md. */
@NullMarked
package io.mergeq.planner.progress;

import org.jspecify.annotations.NullMarked;
