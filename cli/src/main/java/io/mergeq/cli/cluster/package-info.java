/** Generates a cluster's files, and starts, inspects and stops a cluster on this machine. */
@NullMarked
package io.mergeq.cli.cluster;

import org.jspecify.annotations.NullMarked;
