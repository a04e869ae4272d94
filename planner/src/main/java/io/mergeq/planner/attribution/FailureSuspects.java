package io.mergeq.planner.attribution;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.VerdictRules;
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
        return Stream.concat(Stream.of(failure.build().getSpec().head()), dependencies.map(PendingChange::getId))
                .toList();
    }
}
