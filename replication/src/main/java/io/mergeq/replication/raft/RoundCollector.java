package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergeq.protocol.raft.PeerStateResponse;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the peers on behalf of the {@link RestartGate}, claims this process's id, and logs what the gate waits for.
 *
 * <p>A round is not atomic: a vote could reach a peer that has answered, while its candidate loses its disk before it
 * answers. An answer therefore counts only if it is <em>stable</em>: it comes from a process whose incarnation was known when
 * the round began, and names no later one. All those processes were running at that one moment.
 */
final class RoundCollector {
    static final String MISSING_STATE_MESSAGE =
            "this cluster has run or was restored, but no coordinator has its state;"
                    + " put the state into the data directory, or run 'mergeq restore'."
                    + " To start an empty queue, create a new cluster, or delete every file named started-*";

    private static final Logger LOG = LoggerFactory.getLogger(RoundCollector.class);

    private final PeerPoller poller;
    private final RestartGate gate;
    private final IncarnationTable incarnations;
    private final StorageRecovery recovery;
    private final boolean requiresState;
    private String loggedReason = "";

    RoundCollector(
            PeerPoller poller,
            RestartGate gate,
            IncarnationTable incarnations,
            StorageRecovery recovery,
            boolean requiresState) {
        this.requiresState = requiresState;
        this.poller = poller;
        this.gate = gate;
        this.incarnations = incarnations;
        this.recovery = recovery;
    }

    /** Returns whether this process is fenced, and no later one has replaced it. */
    boolean isProcessFenced() {
        return incarnations.isOwnIncarnationLatest() && incarnations.isLatestProcessFenced(incarnations.getNodeId());
    }

    /** Returns the usable answers of one poll, or empty if this process had not claimed its id or another process has started. */
    Optional<PollingRound> collectRound() throws IOException, InterruptedException {
        PeerPoller.Result poll = poller.pollPeers();
        Map<String, PeerStateResponse> responses = poll.responses();
        PollingRound round = poller.createRound(responses);
        Set<String> fenceableIds = findFenceableIds(round, responses);
        if (!round.getMissingIds().isEmpty() && fenceableIds.isEmpty()) {
            logReason("no answer from "
                    + Maps.toMap(
                            round.getMissingIds(),
                            id -> poll.failures().getOrDefault(id, "its address is not under peers")));
            return Optional.of(round);
        }
        if (!incarnations.isOwnIncarnationLatest() || isProcessFenced()) {
            claimNodeId(round, responses);
            return Optional.empty();
        }
        if (!fenceableIds.stream().allMatch(incarnations::isLatestProcessFenced)) {
            LOG.info("Fencing the voters {}, which no coordinator reaches", fenceableIds);
            incarnations.recordFences(fenceableIds);
        }
        if (!poll.sentIncarnations().equals(incarnations.getEntries())) {
            return Optional.empty();
        }
        responses
                .entrySet()
                .removeIf(response -> !incarnations.isLatest(
                        response.getKey(), response.getValue().getIncarnation()));
        round = createFencedRound(responses, fenceableIds);
        Set<String> idsWithoutData = findMajorityWithoutData(round, responses);
        if (!round.getMissingIds().isEmpty()) {
            logReason("peers " + round.getMissingIds()
                    + " are starting, or their addresses belong to replaced processes");
        } else if (!idsWithoutData.isEmpty()) {
            responses.keySet().removeAll(idsWithoutData);
            logReason("its storage was damaged or erased and peers " + idsWithoutData
                    + " have lost theirs too, so acknowledged requests may be lost;"
                    + " restore a backup, or accept the loss by deleting " + recovery.getMarkerFile()
                    + " and restarting");
        } else if (requiresState
                && round.lostIds().isEmpty()
                && round.ownState().logPosition().index() == 0
                && round.getMaxPeerPosition().index() == 0) {
            logReason(MISSING_STATE_MESSAGE);
            return Optional.empty();
        } else if (!round.getMembership().getMemberIds().contains(round.nodeId())) {
            logReason("it is not among the members " + round.getMembership().getMemberIds());
        } else if (round.getMembership().learnerIds().contains(round.nodeId())) {
            logReason("it is a learner until the leader has reached it and it has caught up");
        }
        return Optional.of(createFencedRound(responses, fenceableIds));
    }

    /** The round needs no answer from {@code fencedIds}, if enough of {@code responses} enforce that fence. */
    private PollingRound createFencedRound(Map<String, PeerStateResponse> responses, Set<String> fencedIds) {
        PollingRound round = poller.createRound(responses);
        return round.withFencedIds(Sets.intersection(fencedIds, findFenceableIds(round, responses)));
    }

    private static Set<String> findFenceableIds(PollingRound round, Map<String, PeerStateResponse> responses) {
        return round.findFenceableIds(Maps.filterValues(responses, PeerStateResponse::getEnforcesFences)
                .keySet());
    }

    /** Returns the voters that have lost their storage, if they form a majority with this node and no log covers its own. */
    private Set<String> findMajorityWithoutData(PollingRound round, Map<String, PeerStateResponse> responses) {
        Set<String> peerIds = new TreeSet<>(
                Maps.filterValues(responses, response -> response.getRecovering() || response.getLastLogIndex() == 0)
                        .keySet());
        if (recovery.coversLostLog(round.getMaxPeerPosition())
                || !round.getMembership().hasAnyMajority(Sets.union(peerIds, Set.of(round.nodeId())))) {
            return Set.of();
        }
        return peerIds;
    }

    /** Waits while the id is in use, so that a replaced machine that starts again does not displace its replacement. */
    private void claimNodeId(PollingRound round, Map<String, PeerStateResponse> responses) throws IOException {
        Set<String> witnessIds = Maps.filterValues(responses, PeerStateResponse::getSenderIdInUse)
                .keySet();
        if (!witnessIds.isEmpty()) {
            logReason("peers " + witnessIds + " are in contact with another process that has the id "
                    + incarnations.getNodeId());
        } else if (!gate.hasBound() && !incarnations.getRemovedIds().contains(incarnations.getNodeId())) {
            boolean isRestoreOutdated = round.getMaxPeerPosition().index() > InitialSnapshot.POSITION.index();
            recovery.recordClaim(
                    incarnations.getEntries().containsEntries(incarnations.getNodeId()),
                    recovery.hasStartedFromRestore() && isRestoreOutdated);
            if (recovery.hasStartedFromRestore() && !isRestoreOutdated && !responses.isEmpty()) {
                // No peer votes before this claim, so the first leader knows the epoch.
                incarnations.raiseEpoch();
            }
            incarnations.claimIncarnation();
        }
    }

    private void logReason(String reason) {
        if (!reason.equals(loggedReason)) {
            LOG.info("Waiting before voting or serving: {}", reason);
            loggedReason = reason;
        }
    }
}
