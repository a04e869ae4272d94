package io.mergeq.replication;

import java.net.URI;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes the coordinators of a cluster, through any of them. Calls block, and may be repeated. They throw a
 * {@link MembershipException} if they are refused, and a {@link ReplicationException} if a later attempt may succeed.
 */
public interface MembershipService {
    /** Returns the membership at the end of this node's log. */
    Membership getMembership();

    /** Returns the URL of a member's HTTP API, as that member announced it when it last started. */
    Optional<URI> findHttpUrl(String memberId);

    /**
     * Adds one member and removes one, in one step; either may be null. The new member is a learner until it has started and
     * caught up. The removed one stops, and its id can never be used again.
     */
    Membership changeMembers(@Nullable String addedId, @Nullable String removedId);

    /**
     * Makes a cluster that has no leader continue without {@code lostIds}, which are removed. Every other member must answer.
     * Unless {@code confirmed}, only returns the consequences.
     */
    RecoveryPlan recoverCluster(Set<String> lostIds, boolean confirmed);
}
