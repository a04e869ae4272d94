package io.mergeq.replication;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Set;

/**
 * The coordinators of a cluster, by id.
 *
 * @param voterIds the members that count in a majority
 * @param oldVoterIds equals {@code voterIds} except during a joint consensus, which needs a majority of both sets
 * @param learnerIds the members that only receive the log, because they are new or have not answered the leader
 */
public record Membership(Set<String> voterIds, Set<String> oldVoterIds, Set<String> learnerIds) {
    /** The largest number of members. */
    public static final int MAX_MEMBER_COUNT = 7;

    /** The syntax of a member id. */
    public static final String ID_PATTERN = "[A-Za-z0-9._-]+";

    public Membership {
        voterIds = ImmutableSortedSet.copyOf(voterIds);
        oldVoterIds = ImmutableSortedSet.copyOf(oldVoterIds);
        learnerIds = ImmutableSortedSet.copyOf(learnerIds);
    }

    public Membership(Set<String> voterIds, Set<String> learnerIds) {
        this(voterIds, voterIds, learnerIds);
    }

    public static Membership ofVoters(Collection<String> voterIds) {
        return new Membership(Set.copyOf(voterIds), Set.of());
    }

    /** Returns the refusal to add {@code memberId} again. {@code add-coordinator} recognizes it, also from earlier releases. */
    public static String describeRemovedId(String memberId) {
        return "the id " + memberId + " of a removed coordinator cannot be used again";
    }

    /** Returns the sorted ids of the voters and the learners. */
    public Set<String> getMemberIds() {
        return ImmutableSortedSet.copyOf(Sets.union(getAllVoterIds(), learnerIds));
    }

    /** Returns the members of either set of voters. */
    public Set<String> getAllVoterIds() {
        return Sets.union(voterIds, oldVoterIds);
    }

    /** Returns whether {@code memberId} is in both sets of voters. */
    public boolean isFullVoter(String memberId) {
        return voterIds.contains(memberId) && oldVoterIds.contains(memberId);
    }

    public boolean isJoint() {
        return !voterIds.equals(oldVoterIds);
    }

    /** Returns whether {@code memberIds} can elect a leader and commit. */
    public boolean hasQuorum(Set<String> memberIds) {
        return isMajority(memberIds, voterIds) && isMajority(memberIds, oldVoterIds);
    }

    /** Returns whether {@code memberIds} could have committed entries alone, now or after the joint consensus. */
    public boolean hasAnyMajority(Set<String> memberIds) {
        return isMajority(memberIds, voterIds) || isMajority(memberIds, oldVoterIds);
    }

    /** Returns the number of disks that hold an entry when it commits. */
    public int getQuorumSize() {
        return voterIds.size() / 2 + 1;
    }

    public Membership withVoter(String memberId) {
        return new Membership(Sets.union(voterIds, Set.of(memberId)), Sets.difference(learnerIds, Set.of(memberId)));
    }

    public Membership withLearner(String memberId) {
        return new Membership(Sets.difference(voterIds, Set.of(memberId)), Sets.union(learnerIds, Set.of(memberId)));
    }

    public Membership withoutMember(String memberId) {
        return new Membership(
                Sets.difference(voterIds, Set.of(memberId)), Sets.difference(learnerIds, Set.of(memberId)));
    }

    private static boolean isMajority(Set<String> memberIds, Set<String> voters) {
        return Sets.intersection(voters, memberIds).size() > voters.size() / 2;
    }
}
