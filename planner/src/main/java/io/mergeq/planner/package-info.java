/** Outcome model, lazy path enumeration and budget allocation. */
@NullMarked
package io.mergeq.planner;

import org.jspecify.annotations.NullMarked;
