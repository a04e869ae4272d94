package io.mergeq.planner.inference;

import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.queue.ChangeId;
import java.util.List;
import java.util.Set;

/**
 * The changes that one build contained. Creating a tree marks its pending changes, so only the newest tree is valid.
 *
 * @param dependencies the included dependencies that are still pending
 * @param resolvedIds the other included dependencies
 */
record BuildTree(BuildSpec build, List<ChangeBelief> dependencies, Set<ChangeId> resolvedIds) {
    BuildTree {
        dependencies.forEach(
                dependency -> dependency.latestTreeBuildId = build.id().value());
    }

    boolean containsChange(ChangeBelief change) {
        if (!change.isResolved()) {
            return change.latestTreeBuildId == build.id().value();
        }
        return change.mainlineIndex < build.mainlineLength() || resolvedIds.contains(change.getId());
    }
}
