package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.google.common.math.IntMath;

/**
 * SOFAJRaft's options, which it reads again at each check of a timeout. They also carry the dependencies of
 * {@link GrpcRpcClient}, which SOFAJRaft constructs through a global factory.
 */
final class RaftNodeOptions extends NodeOptions {
    final RaftPeers peers;
    final GateFilter gateFilter;
    private final ElectionTimeout electionTimeout;

    RaftNodeOptions(RaftPeers peers, GateFilter gateFilter, ElectionTimeout electionTimeout) {
        this.peers = peers;
        this.gateFilter = gateFilter;
        this.electionTimeout = electionTimeout;
    }

    @Override
    public int getElectionTimeoutMs() {
        return electionTimeout.getTimeoutMs();
    }

    int getConfiguredElectionTimeoutMs() {
        return super.getElectionTimeoutMs();
    }

    /**
     * Returns how long the leader waits for a quorum before it steps down. No read relies on this lease. It counts from the
     * sending of the last answered heartbeat, and so must cover two round trips.
     */
    @Override
    public int getLeaderLeaseTimeoutMs() {
        return IntMath.saturatedMultiply(2, getElectionTimeoutMs());
    }
}
