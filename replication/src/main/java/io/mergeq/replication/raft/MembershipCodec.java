package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import io.mergeq.protocol.raft.Members;
import io.mergeq.replication.Membership;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Converts a {@link Membership} to and from SOFAJRaft's configuration and the transport's message.
 *
 * <p>A member has another SOFAJRaft id as a learner than as a voter. With one id, SOFAJRaft would keep the replicator of the
 * old role during a promotion or demotion, and stop it afterwards.
 */
final class MembershipCodec {
    private static final int LEARNER_PORT = 2;

    private MembershipCodec() {}

    static Configuration encodeConfiguration(Membership membership) {
        return new Configuration(
                membership.voterIds().stream().map(RaftSettings::createPeerId).toList(),
                membership.learnerIds().stream()
                        .map(id -> new PeerId(id, LEARNER_PORT))
                        .toList());
    }

    static Membership decodeConfiguration(ConfigurationEntry entry) {
        return new Membership(
                collectIds(entry.getConf().getPeers()),
                collectIds((entry.isStable() ? entry.getConf() : entry.getOldConf()).getPeers()),
                collectIds(entry.getConf().getLearners()));
    }

    static Members encodeMessage(Membership membership) {
        return Members.newBuilder()
                .addAllVoterIds(membership.voterIds())
                .addAllOldVoterIds(membership.oldVoterIds())
                .addAllLearnerIds(membership.learnerIds())
                .build();
    }

    static Membership decodeMessage(Members members) {
        return new Membership(
                Set.copyOf(members.getVoterIdsList()),
                Set.copyOf(members.getOldVoterIdsList()),
                Set.copyOf(members.getLearnerIdsList()));
    }

    private static Set<String> collectIds(Collection<PeerId> peers) {
        return peers.stream().map(PeerId::getIp).collect(Collectors.toSet());
    }
}
