package io.mergeq.worker;

import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.session.CoordinatorMessage;
import java.util.HashSet;
import java.util.Set;

/**
 * The builds of one session that are known to have released their slots. The set only grows, in whatever order grants
 * arrive, and its size in memory follows the session's slot count: it is stored as an upper bound and the exceptions.
 */
final class ReleasedBuildSet {
    private final Set<BuildId> chargedBuilds = new HashSet<>();
    private long lastBuildId;

    boolean containsBuild(BuildId id) {
        return id.value() <= lastBuildId && !chargedBuilds.contains(id);
    }

    void mergeGrant(CoordinatorMessage.GrantLease grant) {
        Set<BuildId> listedBuilds = new HashSet<>(grant.runningBuilds());
        listedBuilds.addAll(grant.cancellingBuilds());
        chargedBuilds.removeIf(id -> id.value() <= grant.lastBuildId() && !listedBuilds.contains(id));
        listedBuilds.stream().filter(id -> id.value() > lastBuildId).forEach(chargedBuilds::add);
        lastBuildId = Math.max(lastBuildId, grant.lastBuildId());
    }
}
