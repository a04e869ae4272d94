package io.mergeq.replication.raft;

import com.google.common.collect.Sets;
import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides a leader's changes of the membership. Has no clock and does no I/O.
 *
 * <p>A restarted node waits for every voter, so a voter that no member reaches is demoted to a learner. It is promoted once it
 * has caught up. A majority of the voters always outnumbers any minority of the members, so that every commit survives the
 * loss of a minority of the disks: three members keep two voters, and five keep four. No commit is ever on one disk alone, unless
 * the cluster has only one member or is still adding its second.
 *
 * @param activeIds the leader, and the members that answer its Raft requests
 * @param removedIds the ids that can never be used again
 */
record MembershipPolicy(Membership current, Set<String> activeIds, Set<String> removedIds) {
    /** Returns the next membership, which differs by one member, or empty if no change is due. */
    Optional<Membership> findAutomaticChange(Set<String> caughtUpIds, Set<String> unresponsiveIds) {
        Stream<Membership> removals =
                current.getMemberIds().stream().filter(removedIds::contains).map(current::withoutMember);
        Stream<Membership> promotions = current.learnerIds().stream()
                .filter(id -> caughtUpIds.contains(id) && activeIds.contains(id))
                .map(current::withVoter);
        Stream<Membership> demotions = current.voterIds().stream()
                .filter(unresponsiveIds::contains)
                .map(current::withLearner)
                .filter(MembershipPolicy::hasEnoughVoters);
        return Stream.concat(removals, Stream.concat(promotions, demotions))
                .filter(next -> !current.isJoint() && next.hasQuorum(activeIds))
                .findFirst();
    }

    /**
     * Returns the membership that an operator requests. A part that has already taken effect is skipped.
     *
     * @throws MembershipException if the result would not be durable or could not commit
     */
    Membership applyRequest(@Nullable String addedId, @Nullable String removedId) {
        Membership next = removedId == null ? current : current.withoutMember(removedId);
        if (addedId != null && (addedId.equals(removedId) || removedIds.contains(addedId))) {
            throw new MembershipException(Membership.describeRemovedId(addedId));
        }
        if (addedId != null && !next.getMemberIds().contains(addedId)) {
            if (!addedId.matches(Membership.ID_PATTERN)) {
                throw new MembershipException("the id '" + addedId + "' must match " + Membership.ID_PATTERN);
            }
            next = next.withLearner(addedId);
        }
        if (next.getMemberIds().size() > Membership.MAX_MEMBER_COUNT) {
            throw new MembershipException("a cluster has at most " + Membership.MAX_MEMBER_COUNT + " coordinators");
        }
        if (next.voterIds().isEmpty()) {
            throw new MembershipException(removedId + " is the only voter; add and start another coordinator first");
        }
        checkDurability(next);
        if (!next.hasQuorum(activeIds)) {
            throw new MembershipException("the voters " + next.voterIds() + " would have no majority, because "
                    + Sets.difference(next.voterIds(), activeIds) + " do not answer");
        }
        return next;
    }

    /** An operator's change may lower the quorum size only to that of a cluster in which every member votes. */
    private void checkDurability(Membership next) {
        int minQuorumSize = Math.min(
                current.getQuorumSize(),
                Membership.ofVoters(next.getMemberIds()).getQuorumSize());
        if (next.getQuorumSize() >= minQuorumSize && survivesMinorityLoss(next)) {
            return;
        }
        Set<String> learnerIds = Sets.intersection(current.learnerIds(), next.learnerIds());
        throw new MembershipException(
                "too few of " + next.getMemberIds() + " would be voters: a request would be acknowledged with only "
                        + next.getQuorumSize() + " of their disks holding it; "
                        + (learnerIds.isEmpty()
                                ? "add and start the new coordinator before you remove the old one"
                                : "first start or remove " + learnerIds));
    }

    private static boolean hasEnoughVoters(Membership membership) {
        return membership.getQuorumSize() > 1 && survivesMinorityLoss(membership);
    }

    private static boolean survivesMinorityLoss(Membership membership) {
        return membership.getQuorumSize() > (membership.getMemberIds().size() - 1) / 2;
    }
}
