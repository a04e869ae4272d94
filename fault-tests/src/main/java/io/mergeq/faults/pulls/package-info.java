/** Takes pull requests through a cluster and a code host, as engineers would, and checks the results. */
@NullMarked
package io.mergeq.faults.pulls;

import org.jspecify.annotations.NullMarked;
