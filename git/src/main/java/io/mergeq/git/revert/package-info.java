/** The commits and branches that revert landed changes. */
@NullMarked
package io.mergeq.git.revert;

import org.jspecify.annotations.NullMarked;
