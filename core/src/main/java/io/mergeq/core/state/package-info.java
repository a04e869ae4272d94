/** The mutable state of a cluster and its queues, the views of it, and pure queries. */
@NullMarked
package io.mergeq.core.state;

import org.jspecify.annotations.NullMarked;
