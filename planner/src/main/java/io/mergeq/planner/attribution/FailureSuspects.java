package io.mergeq.planner.attribution;

import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.VerdictRules;
import java.util.List;
import java.util.stream.Stream;

/** Two failures without a common suspect need two defects, so many such failures suggest a cause outside the changes. */
final class FailureSuspects {
    private FailureSuspects() {}

    /** Returns the head, and the dependencies in its tree that affect the failed targets and have no pass. */
    static List<ChangeId> listSuspects(BuildFailure failure) {
        Stream<PendingChange> dependencies = failure.build().getIncludedDependencies().stream()
                .filter(dependency -> VerdictRules.findEligiblePass(dependency) == null
                        && TargetSet.intersectsSorted(dependency.getSpec().targets(), failure.getTargets()));
        return Stream.concat(Stream.of(failure.build().getHead()), dependencies)
                .map(PendingChange::getId)
                .toList();
    }
}
