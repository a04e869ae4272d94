/** Replays a workload against a running cluster, as a real client. */
@NullMarked
package io.mergeq.cli.replay;

import org.jspecify.annotations.NullMarked;
