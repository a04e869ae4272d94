/** Finds which commits of a branch have landed or were reverted, and the base of the diff of the others. */
@NullMarked
package io.mergeq.git.history;

import org.jspecify.annotations.NullMarked;
