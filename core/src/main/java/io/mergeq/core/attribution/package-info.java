/** Records the evidence about workers, outages and the mainline, and applies what the leader concludes from it. */
@NullMarked
package io.mergeq.core.attribution;

import org.jspecify.annotations.NullMarked;
