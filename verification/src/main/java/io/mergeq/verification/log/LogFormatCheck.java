package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import com.google.common.collect.Iterables;
import io.mergeq.api.events.LogEvent;
import java.util.List;
import java.util.Set;

/** Rejects events that the other checks could not interpret. */
final class LogFormatCheck implements PromiseCheck {
    private static final Set<String> KINDS = Set.of("speculative", "hedge", "probe", "mainline_check");
    private static final Set<String> RESULTS = Set.of("passed", "failed", "cancelled", "lost");

    private final LogState state;
    private final double toleranceS;
    private final boolean requiresTargets;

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
        requireTrue(
                state.nowS >= state.cluster.latestS - toleranceS, "time_s decreases from %.3f", state.cluster.latestS);
        state.cluster.latestS = Math.max(state.cluster.latestS, state.nowS);
        if (event instanceof LogEvent.ChangeAccepted accepted) {
            requireTrue(!requiresTargets || accepted.targets() != null, "targets is required without a workload");
        } else if (event instanceof LogEvent.BuildFunded funded) {
            requireTrue(KINDS.contains(funded.kind()), "unknown kind %s", funded.kind());
            requireTrue(
                    !funded.kind().equals("probe") || funded.assumesNotLanded().isEmpty(),
                    "assumes_not_landed of probe %s is not empty",
                    funded.build());
            List<String> members = funded.members();
            requireTrue(
                    members == null
                            || (Set.copyOf(members).size() == members.size()
                                    && funded.head().equals(Iterables.getLast(members, null))),
                    "the members of build %s must be distinct, and end with its head",
                    funded.build());
        } else if (event instanceof LogEvent.BuildFinished finished) {
            requireTrue(RESULTS.contains(finished.result()), "unknown result %s", finished.result());
        }
    }
}
