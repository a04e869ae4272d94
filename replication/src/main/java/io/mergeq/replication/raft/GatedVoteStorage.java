package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.LocalRaftMetaStorage;
import java.util.function.LongPredicate;

/**
 * Applies the restart gate to a node's vote for itself. A node whose log names it as the only voter sends no request that the
 * {@link GateFilter} could refuse, although that log may be older than the other members.
 */
final class GatedVoteStorage extends LocalRaftMetaStorage {
    private final LongPredicate allowsCandidacy;

    GatedVoteStorage(String directory, RaftOptions options, LongPredicate allowsCandidacy) {
        super(directory, options);
        this.allowsCandidacy = allowsCandidacy;
    }

    /** SOFAJRaft passes a candidate here only when it starts an election, and abandons that election on false. */
    @Override
    public boolean setTermAndVotedFor(long term, PeerId candidate) {
        boolean allowed = candidate.isEmpty() || allowsCandidacy.test(term);
        return super.setTermAndVotedFor(term, allowed ? candidate : PeerId.emptyPeer()) && allowed;
    }
}
