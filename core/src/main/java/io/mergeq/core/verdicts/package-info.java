/** Lands, fails, holds and moves changes. */
@NullMarked
package io.mergeq.core.verdicts;

import org.jspecify.annotations.NullMarked;
