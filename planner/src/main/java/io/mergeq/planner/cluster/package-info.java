/** Plans all queues of a cluster, and divides its one budget among them. */
@NullMarked
package io.mergeq.planner.cluster;

import org.jspecify.annotations.NullMarked;
