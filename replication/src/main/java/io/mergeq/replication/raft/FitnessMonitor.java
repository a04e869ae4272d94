package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.util.Utils;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergeq.protocol.raft.PeerStateResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Makes a leader give way to a voter that has had a better {@link NodeFitness} for some time. */
final class FitnessMonitor {
    private final RaftNode node;
    private final PeerPoller poller;
    private final RemoteProber prober;
    private final DiskMonitor disk;
    private final LeadershipTransfer transfer;
    private final long diskTimeoutMs;

    /** Outlasts a result, so that a remote which returns for all nodes, or fails for all, causes no election. */
    private final long remoteTimeoutMs;

    private final Map<String, Long> fitterSinceMsByPeer = new HashMap<>();
    private volatile Set<String> suspectedIds = Set.of();
    private Set<String> probedIds = Set.of();

    /** The end of the log at the previous round. The transfer to a voter that lacks it would pause proposals in vain. */
    private LogPosition previousPosition = LogPosition.EMPTY;

    /** {@code interval} is that of {@code prober}. */
    FitnessMonitor(
            RaftNode node,
            PeerPoller poller,
            RemoteProber prober,
            DiskMonitor disk,
            LeadershipTransfer transfer,
            Duration interval) {
        this.node = node;
        this.poller = poller;
        this.prober = prober;
        this.disk = disk;
        this.transfer = transfer;
        this.diskTimeoutMs = interval.toMillis();
        this.remoteTimeoutMs = (RemoteProber.MAX_RESULT_AGE_INTERVALS + 1) * interval.toMillis();
    }

    /** May block, so it does not run with the rounds. */
    void updateSuspectedRemotes() {
        suspectedIds = node.isLeader() && node.getMembership().voterIds().size() > 1
                ? Set.copyOf(prober.getRemotes().listSuspectedIds())
                : Set.of();
    }

    /** {@code round} consists of {@code responses}. Calls must not overlap. */
    void observeRound(PollingRound round, Map<String, PeerStateResponse> responses) throws InterruptedException {
        if (!round.ownState().leading()) {
            fitterSinceMsByPeer.clear();
            probedIds = Set.of();
            poller.setProbedRemoteIds(probedIds);
            return;
        }
        Set<String> remoteIds = prober.getRemotes().listIds();
        NodeFitness own = new NodeFitness(disk.getDelayMs(), prober.readResults(Sets.union(suspectedIds, probedIds)));
        Map<String, NodeFitness> voters =
                Maps.toMap(round.getReadyIds(), id -> decodeFitness(Objects.requireNonNull(responses.get(id))));
        // All remotes are probed only once a voter has an advantage, because one of many may be down for long.
        probedIds = voters.values().stream().anyMatch(voter -> voter.hasAdvantageOver(own))
                ? remoteIds
                : Set.copyOf(Sets.intersection(own.getUnreachedIds(), suspectedIds));
        poller.setProbedRemoteIds(probedIds);

        Set<String> fitterIds = hasFastQuorum(round, own, voters)
                ? Maps.filterEntries(
                                voters,
                                voter -> !voter.getValue().hasSlowDisk()
                                        && voter.getValue().isFitterThan(own, remoteIds)
                                        && round.keepsLeadershipByLinks(voter.getKey()))
                        .keySet()
                : Set.of();
        long nowMs = Utils.monotonicMs();
        fitterSinceMsByPeer.keySet().retainAll(fitterIds);
        fitterIds.forEach(id -> fitterSinceMsByPeer.putIfAbsent(id, nowMs));
        LogPosition minPosition = previousPosition;
        previousPosition = round.ownState().logPosition();
        String successorId = fitterSinceMsByPeer.entrySet().stream()
                .filter(peer -> nowMs - peer.getValue() >= (own.hasSlowDisk() ? diskTimeoutMs : remoteTimeoutMs))
                .map(Map.Entry::getKey)
                .filter(id -> Objects.requireNonNull(round.peerStates().get(id))
                        .logPosition()
                        .isAtLeast(minPosition))
                .min(Comparator.comparingLong(
                        id -> Objects.requireNonNull(voters.get(id)).diskDelayMs()))
                .orElse(null);
        if (successorId != null) {
            fitterSinceMsByPeer.clear();
            transfer.requestElectionAfterCatchUp(
                    successorId,
                    round.ownState().term(),
                    own.hasSlowDisk()
                            ? "needs " + own.diskDelayMs() + " ms for a write to its disk"
                            : "does not reach the remotes " + own.getUnreachedIds());
        }
    }

    /** A voter syncs its log and its vote before it answers, so an election that needs a slow disk may never succeed. */
    private static boolean hasFastQuorum(PollingRound round, NodeFitness own, Map<String, NodeFitness> voters) {
        Set<String> fastIds =
                Maps.filterValues(voters, voter -> !voter.hasSlowDisk()).keySet();
        return round.ownState()
                .membership()
                .hasQuorum(own.hasSlowDisk() ? fastIds : Sets.union(fastIds, Set.of(round.nodeId())));
    }

    private static NodeFitness decodeFitness(PeerStateResponse response) {
        return new NodeFitness(response.getDiskDelayMs(), Maps.toMap(response.getReachedRemoteIdsList(), id -> true));
    }
}
