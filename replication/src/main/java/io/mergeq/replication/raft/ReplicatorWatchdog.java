package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.ReplicatorType;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the leader's replicators. SOFAJRaft's replicator can become {@link ReplicatorState#BROKEN}, and is
 * otherwise replaced only by an election. It can also fail to report that a learner has caught up.
 */
final class ReplicatorWatchdog {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatorWatchdog.class);
    private static final long STALL_TIMEOUT_MS = 10_000;

    /** A peer verifies and loads a download without a request to the leader, and a new installation could cancel that. */
    private static final long INSTALLATION_STALL_TIMEOUT_MS = 300_000;

    private record Stall(LogPosition position, long sinceMs) {}

    private final RaftNode node;
    private final SnapshotScheduler scheduler;
    private final Map<String, Stall> stalls = new HashMap<>();

    ReplicatorWatchdog(RaftNode node, SnapshotScheduler scheduler) {
        this.node = node;
        this.scheduler = scheduler;
    }

    /** Calls must not overlap. */
    void observeRound(PollingRound round) {
        PeerState leader = round.ownState();
        if (leader.leading()) {
            leader.membership().learnerIds().forEach(this::repeatCatchUpNotification);
            for (String peerId : leader.membership().getMemberIds()) {
                if (readState(peerId) == ReplicatorState.BROKEN && restartReplicator(peerId)) {
                    LOG.info("Replaced the broken replicator of {}", peerId);
                }
            }
        }
        Map<String, PeerState> laggingPeers = leader.leading() && !scheduler.isDownloadActive()
                ? Maps.filterValues(
                        round.peerStates(), peer -> !peer.logPosition().isAtLeast(leader.logPosition()))
                : Map.of();
        stalls.keySet().retainAll(laggingPeers.keySet());
        long nowMs = Utils.monotonicMs();
        laggingPeers.forEach((peerId, peer) -> {
            Stall stall = stalls.merge(
                    peerId,
                    new Stall(peer.logPosition(), nowMs),
                    (known, current) -> known.position().equals(current.position()) ? known : current);
            long timeoutMs =
                    readState(peerId) == ReplicatorState.INSTALLING ? INSTALLATION_STALL_TIMEOUT_MS : STALL_TIMEOUT_MS;
            if (nowMs - stall.sinceMs() >= timeoutMs && restartReplicator(peerId)) {
                LOG.warn(
                        "Restarted the replication to {}, whose log has stayed at index {}",
                        peerId,
                        stall.position().index());
                stalls.remove(peerId);
            }
        });
    }

    /**
     * A promotion starts a voter's replicator, and only then waits for it to catch up. The replicator notifies that wait after
     * each response, so the wait misses an earlier response, and lasts until the next entry.
     */
    private void repeatCatchUpNotification(String learnerId) {
        ThreadId replicatorLock = node.getReplicators().getReplicator(RaftSettings.createPeerId(learnerId));
        Object replicator = replicatorLock == null ? null : replicatorLock.lock();
        if (replicatorLock == null || replicator == null) {
            return;
        }
        try {
            if ((boolean) FieldUtils.readField(replicator, "hasSucceeded", true)) {
                MethodUtils.invokeMethod(replicator, true, "notifyOnCaughtUp", RaftError.SUCCESS.getNumber(), false);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot notify the promotion of " + learnerId, e);
        } finally {
            replicatorLock.unlock();
        }
    }

    private ReplicatorState readState(String peerId) {
        return ReplicatorState.readState(node.readLocked(() -> findPeer(peerId))
                .map(node.getReplicators()::getReplicator)
                .orElse(null));
    }

    /** Returns false if this node no longer leads, or {@code peerId} is no member. */
    private boolean restartReplicator(String peerId) {
        return node.writeLocked(() -> {
            PeerId peer = findPeer(peerId).orElse(null);
            if (peer == null) {
                return false;
            }
            ReplicatorGroup replicators = node.getReplicators();
            replicators.stopReplicator(peer);
            return replicators.addReplicator(
                    peer, node.listPeers().contains(peer) ? ReplicatorType.Follower : ReplicatorType.Learner);
        });
    }

    /** The caller holds the node's lock. */
    private Optional<PeerId> findPeer(String peerId) {
        return node.isLeader(false)
                ? Stream.concat(node.listPeers().stream(), node.listLearners().stream())
                        .filter(peer -> peer.getIp().equals(peerId))
                        .findFirst()
                : Optional.empty();
    }
}
