/** Finds the build targets that a range of commits affects, and the pending changes that it conflicts with. */
@NullMarked
package io.mergeq.git.targets;

import org.jspecify.annotations.NullMarked;
