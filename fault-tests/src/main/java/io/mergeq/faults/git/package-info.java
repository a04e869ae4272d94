/** A generated git repository with planted defects, and the checks of what a cluster made of it. */
@NullMarked
package io.mergeq.faults.git;

import org.jspecify.annotations.NullMarked;
