package io.mergeq.coordinator.http;

import com.google.common.collect.Sets;
import io.mergeq.config.Peer;
import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipException;
import io.mergeq.replication.MembershipService;
import io.mergeq.replication.RecoveryPlan;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Accepts every change, except the removal of a node that is no member. */
final class InMemoryMembershipService implements MembershipService {
    final Map<String, URI> announcedUrls = new ConcurrentHashMap<>();
    private volatile Membership membership;

    InMemoryMembershipService(List<Peer> peers) {
        membership = Membership.ofVoters(peers.stream().map(Peer::id).toList());
    }

    @Override
    public Membership getMembership() {
        return membership;
    }

    @Override
    public Optional<URI> findHttpUrl(String memberId) {
        return Optional.ofNullable(announcedUrls.get(memberId));
    }

    @Override
    public Membership changeMembers(String addedId, String removedId) {
        if (removedId != null && !membership.getMemberIds().contains(removedId)) {
            throw new MembershipException(removedId + " is no member");
        }
        Membership next = removedId == null ? membership : membership.withoutMember(removedId);
        membership = addedId == null ? next : next.withLearner(addedId);
        return membership;
    }

    @Override
    public RecoveryPlan recoverCluster(Set<String> lostIds, boolean confirmed) {
        return new RecoveryPlan(
                Sets.difference(membership.getMemberIds(), lostIds),
                membership.hasAnyMajority(lostIds),
                Optional.empty());
    }
}
