/** The replicated log: Raft, its authenticated transport and the restart gate. */
@NullMarked
package io.mergeq.replication;

import org.jspecify.annotations.NullMarked;
