package io.mergeq.planner.attribution;

import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Tells a breakage of some targets from an outage of all, whose failed checks may also name only some. */
final class FaultScope implements Monitor {
    private static final int MAX_PASS_COUNT = 1_024;

    private final QueueView queue;

    /** The ids of the most recently funded builds that have passed, except for possible fixes. */
    private final NavigableSet<Long> passIds = new TreeSet<>();

    /** The {@link Fault#sinceMs} of the latest fault that has spared a build. */
    private long partialFaultSinceMs = Long.MIN_VALUE;

    FaultScope(QueueView queue) {
        this.queue = queue;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.getRecord().result() == BuildResult.PASSED
                && !queue.getAttribution().hasMainlineFaultOn(build.getTargets())) {
            passIds.add(build.getId().value());
            if (passIds.size() > MAX_PASS_COUNT) {
                passIds.pollFirst();
            }
        }
    }

    /** Returns whether a build has passed that was funded between a failure of a held change and a failed check of {@code fault}. */
    boolean isPartial(Fault fault) {
        Long passId = passIds.lower(fault.build().value());
        if (partialFaultSinceMs != fault.sinceMs()
                && passId != null
                && queue.getMainline().getHeldChanges().stream()
                        .anyMatch(change -> findLatestFailureId(change, fault) < passId)) {
            partialFaultSinceMs = fault.sinceMs();
        }
        return partialFaultSinceMs == fault.sinceMs();
    }

    private static long findLatestFailureId(PendingChange change, Fault fault) {
        return change.getBuilds().stream()
                .filter(build -> BuildFailure.hasFailedCommand(build)
                        || build.getRecord().result() == BuildResult.LOST)
                .filter(build ->
                        TargetSet.intersectsSorted(BuildFailure.of(build).getTargets(), fault.targets()))
                .mapToLong(build -> build.getId().value())
                .max()
                .orElse(Long.MAX_VALUE);
    }
}
