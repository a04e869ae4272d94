package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;

/**
 * Tells followers of a new commit index at once. SOFAJRaft sends it only with the next entry or heartbeat, which delays
 * their state machines by up to a heartbeat interval.
 *
 * <p>The notice is an ordinary empty append, so a follower checks its term and log match as usual. It follows the entries on
 * the ordered stream, and its response is not needed.
 */
record CommitNotifier(String groupId, String nodeId, RaftPeers peers) {
    private static final int TIMEOUT_MS = 5000;

    /** Announces the committed entry at {@code position}, which this node appended as the leader of the entry's term. */
    void notifyFollowers(LogPosition position) {
        AppendEntriesRequest.Builder notice = AppendEntriesRequest.newBuilder()
                .setGroupId(groupId)
                .setServerId(RaftSettings.createPeerId(nodeId).toString())
                .setTerm(position.term())
                .setPrevLogTerm(position.term())
                .setPrevLogIndex(position.index())
                .setCommittedIndex(position.index());
        peers.getClients().forEach((peerId, peer) -> {
            if (peer.isReachable()) {
                notice.setPeerId(RaftSettings.createPeerId(peerId).toString());
                var unused = peer.sendOrdered(RaftMessages.encodeRequest(peerId, notice.build()), TIMEOUT_MS);
            }
        });
    }
}
