package io.mergeq.planner.inference;

import io.mergeq.core.BuildSpec;
import java.util.List;

/**
 * The changes that one build contained. Creating a tree marks its pending changes, so only the newest tree is valid.
 *
 * @param dependencies the included dependencies that are still pending
 */
record BuildTree(BuildSpec build, List<ChangeBelief> dependencies) {
    BuildTree {
        dependencies.forEach(
                dependency -> dependency.latestTreeBuildId = build.id().value());
    }

    boolean containsChange(ChangeBelief change) {
        if (!change.isResolved()) {
            return change.latestTreeBuildId == build.id().value();
        }
        return change.mainlineIndex < build.mainlineLength()
                || build.assumesLanded().contains(change.getId());
    }
}
