/** The replicated log on SOFAJRaft, with a gRPC transport, storage checks and the restart gate. */
@NullMarked
package io.mergeq.replication.raft;

import org.jspecify.annotations.NullMarked;
