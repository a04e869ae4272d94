package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import java.util.Set;

/** Rejects events that the other checks could not interpret. */
final class LogFormatCheck implements PromiseCheck {
    private static final Set<String> KINDS = Set.of("speculative", "hedge", "probe", "mainline_check");
    private static final Set<String> RESULTS = Set.of("passed", "failed", "cancelled", "lost");

    private final LogState state;
    private final double toleranceS;
    private final boolean requiresTargets;
    private double latestS = Double.NEGATIVE_INFINITY;

    LogFormatCheck(LogState state, double toleranceS, boolean requiresTargets) {
        this.state = state;
        this.toleranceS = toleranceS;
        this.requiresTargets = requiresTargets;
    }

    @Override
    public Promise getPromise() {
        return new Promise("log", "Events are well-formed and in time order");
    }

    @Override
    public void onEvent(LogEvent event) {
        requireTrue(state.nowS >= latestS - toleranceS, "time_s decreases from %.3f", latestS);
        latestS = Math.max(latestS, state.nowS);
        if (event instanceof LogEvent.ChangeAccepted accepted) {
            requireTrue(!requiresTargets || accepted.targets() != null, "targets is required without a workload");
        } else if (event instanceof LogEvent.BuildFunded funded) {
            requireTrue(KINDS.contains(funded.kind()), "unknown kind %s", funded.kind());
            requireTrue(
                    !funded.kind().equals("probe") || funded.assumesNotLanded().isEmpty(),
                    "assumes_not_landed of probe %s is not empty",
                    funded.build());
        } else if (event instanceof LogEvent.BuildFinished finished) {
            requireTrue(RESULTS.contains(finished.result()), "unknown result %s", finished.result());
        }
    }
}
