package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.PendingChange;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.planner.inference.BuildTree;
import io.mergeq.planner.inference.ChangeBelief;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A build of a head, and its tree. */
final class TrackedBuild {
    final Build build;
    final BuildTree tree;

    /** What a probe was expected to reveal when it was first evaluated. */
    @Nullable
    ProbeDesign design;

    private final List<Head> excluded = new ArrayList<>(0);

    TrackedBuild(Build build, Head head, HeadGraph graph) {
        this.build = build;
        List<ChangeBelief> listed = new ArrayList<>();
        for (PendingChange change : isProbe() ? build.getIncludedDependencies() : build.getOmittedDependencies()) {
            Head dependency = graph.getHead(change.getId());
            listed.add(dependency.belief);
            if (!isProbe()) {
                excluded.add(dependency);
            }
        }
        this.tree = new BuildTree(build.getSpec(), head.belief, listed);
    }

    boolean isProbe() {
        return build.getKind() == BuildKind.PROBE;
    }

    /** Returns the unresolved dependencies that the build's path omits, in queue order. A probe has no path. */
    List<Head> getExcluded() {
        excluded.removeIf(dependency -> dependency.resolved);
        return excluded;
    }

    /** Returns whether the build holds a slot, or has a result that could decide its head. */
    boolean isRelevant() {
        BuildRecord record = build.getRecord();
        return record.state() != BuildState.FINISHED
                || record.result() == BuildResult.FAILED
                || (record.result() == BuildResult.PASSED && build.isEligibleForLanding());
    }
}
