/** Runs the git program: a local mirror of the remote, and the merging of changes. Every call blocks. */
@NullMarked
package io.mergeq.git;

import org.jspecify.annotations.NullMarked;
