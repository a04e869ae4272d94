package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergeq.replication.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The states of a node and of the peers that gave a usable answer, all of which were running at one moment.
 *
 * <p>The most recent of their logs names the voters. If all those voters have answered, that membership is current: a later
 * one was committed by a majority of them, which includes a node that has not lost it. Only voters lead or start elections,
 * so a learner's answer is not needed.
 *
 * @param lostIds the members that an operator has declared lost or that are fenced, which count as having answered with an empty disk
 * @param reachableIdsByMember the peers that the node, and each peer that answered, can call without a relay
 */
record PollingRound(
        String nodeId,
        PeerState ownState,
        Map<String, PeerState> peerStates,
        Set<String> lostIds,
        Map<String, Set<String>> reachableIdsByMember) {
    /** Returns the peer with the most recent log, if that is more recent than the node's own. */
    Optional<String> findMostRecentPeerId() {
        return peerStates.entrySet().stream()
                .filter(peer ->
                        !ownState.logPosition().isAtLeast(peer.getValue().logPosition()))
                .max(Comparator.comparing(peer -> peer.getValue().logPosition()))
                .map(Map.Entry::getKey);
    }

    Membership getMembership() {
        return findMostRecentPeerId().map(peerStates::get).orElse(ownState).membership();
    }

    /** Returns the sorted ids of the peers whose answers the round needs and lacks. */
    List<String> getMissingIds() {
        Membership membership = getMembership();
        // A learner's earlier votes no longer count, and the leader holds any promotion that it has acknowledged.
        if (!membership.getAllVoterIds().contains(nodeId) && hasLeader() && membership.hasQuorum(getReadyIds())) {
            return List.of();
        }
        return listUnansweredIds(membership.getAllVoterIds());
    }

    /**
     * Returns the missing peers if the round is complete once they are fenced, and otherwise nothing. That requires that every
     * majority includes one of {@code enforcingIds}, the peers that have lost nothing and refuse a fenced process. These then
     * hold every committed entry, and no fenced process can complete a majority with a forgotten vote or acknowledgement.
     *
     * <p>A fence interrupts a slow peer, so it is not used while a member reaches the peer, or a leader can demote it.
     */
    Set<String> findFenceableIds(Set<String> enforcingIds) {
        Membership membership = getMembership();
        List<String> missingIds = getMissingIds();
        boolean isSafe = !membership.hasAnyMajority(Sets.difference(membership.getAllVoterIds(), enforcingIds));
        boolean awaitsDemotion = hasLeader() && membership.learnerIds().isEmpty();
        boolean awaitsRelay =
                peerStates.keySet().stream().anyMatch(id -> missingIds.stream().anyMatch(peer -> canCall(id, peer)));
        return isSafe && !awaitsDemotion && !awaitsRelay ? Set.copyOf(missingIds) : Set.of();
    }

    /** Returns this round without the need for answers from {@code fencedIds}. */
    PollingRound withFencedIds(Set<String> fencedIds) {
        return new PollingRound(nodeId, ownState, peerStates, Sets.union(lostIds, fencedIds), reachableIdsByMember);
    }

    /** Returns those of {@code memberIds} that have not answered and are not lost, sorted. */
    List<String> listUnansweredIds(Set<String> memberIds) {
        return memberIds.stream()
                .filter(id -> !id.equals(nodeId) && !peerStates.containsKey(id) && !lostIds.contains(id))
                .sorted()
                .toList();
    }

    /**
     * Returns the members that answer neither this node nor any relay. A node that no quorum answers cannot tell, because the
     * missing peers may be the only relays.
     */
    List<String> listUnresponsiveIds() {
        Membership membership = ownState.membership();
        return membership.hasQuorum(getAnsweringIds()) ? listUnansweredIds(membership.getMemberIds()) : List.of();
    }

    /** Returns this round without the peers that answered only through a relay. */
    PollingRound withoutRelayedPeers() {
        return new PollingRound(
                nodeId,
                ownState,
                Maps.filterKeys(peerStates, id -> canCall(nodeId, id)),
                lostIds,
                reachableIdsByMember);
    }

    /**
     * Returns the peer through which Raft's requests must reach {@code peerId}. They are relayed to and from a learner, so that it
     * is promoted, and between voters only if the node's own links give it no quorum.
     */
    Optional<String> findRelayId(String peerId) {
        // The node's own log may end before its demotion.
        Membership membership = getMembership();
        PollingRound directRound = withoutRelayedPeers();
        boolean areVoters = membership.isFullVoter(nodeId) && membership.isFullVoter(peerId);
        if (canCall(nodeId, peerId) || (areVoters && membership.hasQuorum(directRound.getAnsweringIds()))) {
            return Optional.empty();
        }
        return directRound.peerStates.keySet().stream()
                .filter(id -> canCall(id, peerId))
                .findFirst();
    }

    /**
     * Returns a ready peer that has a link to every voter that answers, if this node lacks one of those links. If no quorum can
     * call this node, links to a quorum suffice.
     */
    Optional<String> findBetterConnectedPeerId() {
        Predicate<String> isSuccessor = hasLinkedQuorum(nodeId) ? this::hasEveryLink : this::hasLinkedQuorum;
        return hasEveryLink(nodeId)
                ? Optional.empty()
                : getReadyIds().stream()
                        .filter(isSuccessor)
                        .max(Comparator.comparing(
                                id -> Objects.requireNonNull(peerStates.get(id)).logPosition()));
    }

    /** Returns whether {@code peerId} would not pass the leadership on to a {@linkplain #findBetterConnectedPeerId better connected} node. */
    boolean keepsLeadershipByLinks(String peerId) {
        return hasEveryLink(peerId)
                || (hasLinkedQuorum(peerId) && getAnsweringIds().stream().noneMatch(this::hasEveryLink));
    }

    private boolean hasEveryLink(String memberId) {
        return getLinkedIds(memberId)
                .containsAll(Sets.intersection(
                        getAnsweringIds(), ownState.membership().voterIds()));
    }

    private boolean hasLinkedQuorum(String memberId) {
        return ownState.membership().hasQuorum(getLinkedIds(memberId));
    }

    /** Returns {@code memberId}, and the answering members with which it has a link in both directions. */
    private Set<String> getLinkedIds(String memberId) {
        return Sets.filter(
                getAnsweringIds(), id -> id.equals(memberId) || (canCall(memberId, id) && canCall(id, memberId)));
    }

    private boolean canCall(String sourceId, String targetId) {
        return reachableIdsByMember.getOrDefault(sourceId, Set.of()).contains(targetId);
    }

    private Set<String> getAnsweringIds() {
        return Sets.union(peerStates.keySet(), Set.of(nodeId));
    }

    Set<String> getReadyIds() {
        return Maps.filterValues(peerStates, PeerState::ready).keySet();
    }

    boolean hasLeader() {
        return peerStates.values().stream().anyMatch(peer -> peer.leading() && peer.term() == getMaxPeerTerm());
    }

    long getMaxPeerTerm() {
        return peerStates.values().stream().mapToLong(PeerState::term).max().orElse(0);
    }

    LogPosition getMaxPeerPosition() {
        return peerStates.values().stream()
                .map(PeerState::logPosition)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY);
    }
}
