package io.mergeq.replication.raft;

import io.mergeq.replication.Membership;

/**
 * A node's answer to a restarted peer.
 *
 * @param logPosition includes entries that are not on disk yet, because a leader may already count the restarted peer's
 *     acknowledgement of them
 * @param ready whether the node has passed its gate, is a voter and has heard from a leader within an election timeout
 * @param membership the membership at {@code logPosition}
 */
record PeerState(long term, LogPosition logPosition, boolean ready, boolean leading, Membership membership) {}
