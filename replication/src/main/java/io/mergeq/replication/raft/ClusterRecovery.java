package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergeq.protocol.raft.PeerStateResponse;
import io.mergeq.replication.LogStateMachine;
import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipException;
import io.mergeq.replication.MembershipService;
import io.mergeq.replication.RecoveryPlan;
import io.mergeq.replication.ReplicationException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continues without members that an operator declares lost. Their ids are fenced on disk, and the restart gate stops waiting
 * for them. If the survivors are a quorum, they elect a leader, which removes the lost members. Otherwise each survivor copies
 * the most recent log and then treats exactly the survivors as voters.
 *
 * <p>A declaration is kept only in the memory of the processes that it was checked against. If it were stored or passed on, a
 * node with an old log could later conclude that it is the only survivor.
 */
record ClusterRecovery(
        RaftNode node,
        PeerPoller poller,
        IncarnationTable incarnations,
        LogCopier copier,
        LogReader reader,
        StorageRecovery recovery,
        LogStateMachine<?> stateMachine) {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterRecovery.class);

    /** See {@link MembershipService#recoverCluster}. */
    RecoveryPlan recoverCluster(Set<String> lostIds, boolean confirmed) throws InterruptedException {
        PeerPoller.Result poll = poller.pollPeers();
        Map<String, PeerStateResponse> responses = poll.responses();
        PollingRound round = poller.createRound(responses);
        Membership membership = round.getMembership();
        Set<String> survivorIds = Sets.difference(membership.getMemberIds(), lostIds);
        Set<String> newlyLostIds = Sets.difference(lostIds, incarnations.getRemovedIds());
        // A name that no remaining log has can belong to a coordinator that was added later.
        Set<String> unknownIds = Sets.difference(newlyLostIds, membership.getMemberIds());
        if (unknownIds.equals(lostIds)) {
            requireNone(unknownIds, "are not among the coordinators " + membership.getMemberIds());
        }
        requireNone(
                Sets.difference(Set.of(node.getMemberId()), membership.getMemberIds()),
                "were added after the end of every remaining log; restore a backup, or stop them and declare them lost too");
        requireNone(
                Sets.filter(lostIds, id -> id.equals(node.getMemberId()) || responses.containsKey(id)), "are running");
        boolean hasLeader = round.ownState().ready() || !round.getReadyIds().isEmpty();
        if (hasLeader) {
            requireNone(newlyLostIds, "can be removed without a recovery, because the cluster has a leader");
        }
        // A known peer that is no member may have a log in which it is one.
        Set<String> requiredIds = hasLeader
                ? survivorIds
                : Sets.difference(Sets.union(survivorIds, poll.failures().keySet()), lostIds);
        requireNone(round.listUnansweredIds(requiredIds), "do not answer; start them, or declare them lost too");
        requireNone(
                Maps.filterValues(responses, response -> !response.getSupportsEpochs())
                        .keySet(),
                "must be upgraded first");
        // The membership no longer names the members that an earlier call has removed.
        Optional<Long> lossTimeMs = incarnations.findMajorityLossTimeMs(lostIds);
        // Without any log, the membership is only that of the configuration.
        boolean knowsVoters = unknownIds.isEmpty()
                && (round.ownState().logPosition().index() > 0
                        || round.getMaxPeerPosition().index() > 0);
        Set<String> idsWithoutData = new HashSet<>(Sets.union(lostIds, incarnations.getRemovedIds()));
        if (!hasLeader) {
            idsWithoutData.addAll(findSurvivorsWithoutData(round, responses));
        }
        if (lossTimeMs.isEmpty() && (!knowsVoters || membership.hasAnyMajority(idsWithoutData))) {
            if (!hasEntries(round.ownState().logPosition().index())
                    && hasEntries(round.getMaxPeerPosition().index())) {
                // The client then asks the next coordinator.
                throw new ReplicationException(
                        ReplicationException.Reason.UNAVAILABLE,
                        node.getMemberId() + " has no log, so it cannot tell what is lost; send the request to "
                                + round.findMostRecentPeerId().orElseThrow());
            }
            lossTimeMs =
                    Optional.of(computeLossTimeMs(round.findMostRecentPeerId().isPresent()));
        }
        if (confirmed) {
            if (!hasLeader) {
                // Any survivor's disk may be an older copy, so even the loss of a minority can lose committed entries.
                incarnations.raiseEpoch(newlyLostIds, lossTimeMs);
            }
            List<String> unansweredIds =
                    poller.createRound(poller.declareLost(lostIds).responses()).listUnansweredIds(survivorIds);
            if (!unansweredIds.isEmpty()) {
                throw new ReplicationException(
                        ReplicationException.Reason.OUTCOME_UNKNOWN, unansweredIds + " did not confirm the recovery");
            }
        }
        return new RecoveryPlan(survivorIds, lossTimeMs.isPresent(), lossTimeMs.filter(timeMs -> timeMs > 0));
    }

    /** Returns the answering members, including this one, that may have lost entries which they had acknowledged. */
    private Set<String> findSurvivorsWithoutData(PollingRound round, Map<String, PeerStateResponse> responses) {
        Set<String> memberIds = new HashSet<>(Maps.filterValues(
                        responses, response -> response.getRecovering() || !hasEntries(response.getLastLogIndex()))
                .keySet());
        if (recovery.isRecovering()
                || !hasEntries(round.ownState().logPosition().index())) {
            memberIds.add(node.getMemberId());
        }
        return memberIds;
    }

    /** The first index holds only the members of a new cluster, or the snapshot of a restore. */
    private static boolean hasEntries(long lastLogIndex) {
        return lastLogIndex > InitialSnapshot.POSITION.index();
    }

    /** Replaces the voters if the survivors are no quorum of them. */
    void observeRound(PollingRound round) throws InterruptedException {
        Membership membership = round.getMembership();
        Set<String> survivorIds = Sets.difference(membership.getMemberIds(), round.lostIds());
        if (membership.hasQuorum(survivorIds)
                || !round.listUnansweredIds(survivorIds).isEmpty()) {
            return;
        }
        if (round.findMostRecentPeerId().isPresent()) {
            copier.copyMostRecentLog(round);
            return;
        }
        if (node.overrideMembership(membership, Membership.ofVoters(survivorIds))) {
            LOG.warn("Continuing with the voters {}, because {} are lost", survivorIds, round.lostIds());
        }
    }

    /** A node that accepts the loss of its disk cannot tell what was committed. It polls every voter before an election. */
    void supplyMissingLossTimes() {
        Set<Long> epochs = incarnations.getEpochsWithoutLossTime();
        if (!epochs.isEmpty() && node.getPeerState().logPosition().index() > 0) {
            incarnations.recordLossTime(epochs, computeLossTimeMs(false));
        }
    }

    /** Returns a time up to which every entry of the most recent log was committed, or 0. */
    private long computeLossTimeMs(boolean hasMoreRecentPeer) {
        // The snapshots of an idle queue replace its whole log.
        long timeMs = reader.findLastCommittedEntry()
                .map(stateMachine::decodeEntryTimeMs)
                .orElseGet(stateMachine::getAppliedTimeMs);
        boolean mayShareTime = hasMoreRecentPeer
                || reader.findFirstUncommittedEntry()
                        .filter(entry -> stateMachine.decodeEntryTimeMs(entry) == timeMs)
                        .isPresent();
        return mayShareTime ? Math.max(0, timeMs - 1) : timeMs;
    }

    private static void requireNone(Collection<String> memberIds, String problem) {
        if (!memberIds.isEmpty()) {
            throw new MembershipException("coordinators " + memberIds + " " + problem);
        }
    }
}
