package io.mergeq.planner.adaptive;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.TargetPass;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.ReusablePasses;
import io.mergeq.planner.prior.DurationPrior;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Predicts the durations of one head's builds, relative to one that skips no target. It is valid until the next command. */
final class SkippingForecast {
    /** Bounds the value of a build that skips nearly all of its targets. */
    private static final double MIN_RATIO = 0.1;

    private final ChangeSpec spec;
    private final PlanningContext context;
    private final @Nullable ReusablePasses passes;

    SkippingForecast(Head head, PlanningContext context) {
        this.spec = head.change.getSpec();
        this.context = context;
        this.passes = ReusablePasses.findPasses(context.queue(), head.change);
    }

    /** Returns the ratio of a new build of the path that omits {@code excluded}. */
    double predictPathRatio(List<Head> excluded) {
        return passes == null ? 1 : predictRatio(passes.selectPasses(Head.getChanges(excluded)));
    }

    double predictBuildRatio(Build build) {
        return predictRatio(build.getSpec().reusedPasses());
    }

    private double predictRatio(List<TargetPass> reusedPasses) {
        if (reusedPasses.isEmpty()) {
            return 1;
        }
        int jobCount =
                context.queue().getLedger().getJobs().selectJobs(spec.targets()).size();
        return Bounds.max(
                MIN_RATIO,
                context.durations()
                        .predictDurationRatio(DurationPrior.computeReusedShare(spec, reusedPasses, jobCount)));
    }
}
