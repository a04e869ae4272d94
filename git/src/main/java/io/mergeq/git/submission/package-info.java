/** Turns a branch into a change: fetches it, finds its stack and base, analyzes its targets and pins its commit. */
@NullMarked
package io.mergeq.git.submission;

import org.jspecify.annotations.NullMarked;
