package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipException;
import io.mergeq.replication.MembershipService;
import io.mergeq.replication.ReplicationException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits, on the leader, the changes that the {@link MembershipPolicy} decides. */
final class MembershipManager {
    static final int COMMIT_TIMEOUT_MS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(MembershipManager.class);

    private final RaftNode node;
    private final IncarnationTable incarnations;
    private final LeadershipTransfer transfer;
    private final BooleanSupplier changesAllowed;
    private final Duration demotionTimeout;

    /** The time of the first poll that each peer has missed since its last answer. */
    private final Map<String, Long> unresponsiveSinceMs = new HashMap<>();

    /** The end of the log at the previous round. A learner that has reached it has caught up. */
    private @Nullable LogPosition previousPosition;

    MembershipManager(
            RaftNode node,
            IncarnationTable incarnations,
            LeadershipTransfer transfer,
            BooleanSupplier changesAllowed,
            Duration demotionTimeout) {
        this.node = node;
        this.incarnations = incarnations;
        this.transfer = transfer;
        this.changesAllowed = changesAllowed;
        this.demotionTimeout = demotionTimeout;
    }

    /** Followers also observe rounds, so that an election does not restart the demotion timeout. Calls must not overlap. */
    void observeRound(PollingRound round) {
        Membership current = round.ownState().membership();
        long nowMs = Utils.monotonicMs();
        List<String> unansweredIds = round.listUnresponsiveIds();
        unresponsiveSinceMs.keySet().retainAll(unansweredIds);
        unansweredIds.forEach(id -> unresponsiveSinceMs.putIfAbsent(id, nowMs));
        LogPosition target =
                Objects.requireNonNullElse(previousPosition, round.ownState().logPosition());
        previousPosition = round.ownState().logPosition();
        if (node.isLeader() && round.ownState().ready() && changesAllowed.getAsBoolean()) {
            createPolicy(current)
                    .findAutomaticChange(
                            Maps.filterValues(
                                            round.peerStates(),
                                            peer -> peer.logPosition().isAtLeast(target))
                                    .keySet(),
                            Maps.filterValues(
                                            unresponsiveSinceMs,
                                            sinceMs -> nowMs - sinceMs >= demotionTimeout.toMillis())
                                    .keySet())
                    .ifPresent(next -> commitChange(current, next));
        }
    }

    /** See {@link MembershipService#changeMembers}. Fails unless this node leads. */
    Membership changeMembers(@Nullable String addedId, @Nullable String removedId) {
        PeerState state = node.getPeerState();
        Membership current = state.membership();
        if (!node.isLeader() || !state.ready() || current.isJoint()) {
            throw createUnavailableError(node.getMemberId() + " does not lead, or is changing the membership");
        }
        if (!changesAllowed.getAsBoolean()) {
            throw createUnavailableError("the membership can change only after every coordinator has been upgraded");
        }
        if (removedId != null
                && !current.getMemberIds().contains(removedId)
                && !incarnations.getEntries().containsEntries(removedId)) {
            throw new MembershipException(removedId + " is not among the coordinators " + current.getMemberIds());
        }
        MembershipPolicy policy = createPolicy(current);
        Membership next = policy.applyRequest(addedId, removedId);
        if (node.getMemberId().equals(removedId)) {
            // A member that is leaving starts no election, so it must not be the only one that holds the change.
            transfer.requestElection(
                    Sets.intersection(next.voterIds(), policy.activeIds())
                            .iterator()
                            .next(),
                    state.term(),
                    "is being removed");
            throw createUnavailableError(removedId + " is transferring the leadership before its removal");
        }
        Status status = commitChange(current, next);
        if (!status.isOk()) {
            throw createUnavailableError("the change of the membership has not committed: " + status.getErrorMsg());
        }
        if (removedId != null) {
            incarnations.recordRemoval(removedId);
        }
        return next;
    }

    private MembershipPolicy createPolicy(Membership current) {
        Set<String> activeIds = Set.copyOf(
                Sets.filter(current.getMemberIds(), id -> id.equals(node.getMemberId()) || incarnations.isActive(id)));
        return new MembershipPolicy(current, activeIds, incarnations.getRemovedIds());
    }

    private Status commitChange(Membership current, Membership next) {
        Status status = node.changeMembership(current, next)
                .completeOnTimeout(new Status(RaftError.ETIMEDOUT, "timeout"), COMMIT_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        LOG.info(
                "Changing the voters to {} and the learners to {}: {}",
                next.voterIds(),
                next.learnerIds(),
                status.isOk() ? "committed" : status.getErrorMsg());
        return status;
    }

    private static ReplicationException createUnavailableError(String message) {
        return new ReplicationException(ReplicationException.Reason.UNAVAILABLE, message);
    }
}
