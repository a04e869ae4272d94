package io.mergeq.core.legacy;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Fault;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates faults with the time of their next check, and discards the failures that they explain. */
final class Faults {
    private static final long MIN_BACKOFF_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 60_000;

    /** The backoff prolongs a fault by at most the inverse of this share of its duration. */
    private static final int DURATION_PER_BACKOFF = 16;

    private Faults() {}

    /** Returns the fault that {@code build} has shown at {@code nowMs}, as a continuation of {@code previous}. */
    static Fault createFault(
            @Nullable Fault previous, BuildSpec build, List<String> targets, ChangeId trigger, long nowMs) {
        long sinceMs = previous == null ? nowMs : previous.sinceMs();
        long backoffMs = Math.max(MIN_BACKOFF_MS, Math.min(MAX_BACKOFF_MS, (nowMs - sinceMs) / DURATION_PER_BACKOFF));
        return new Fault(targets, trigger, build.id(), build.workerName(), sinceMs, nowMs + backoffMs);
    }

    static Fault setNextCheck(Fault fault, long timeMs) {
        return new Fault(fault.targets(), fault.trigger(), fault.build(), fault.workerName(), fault.sinceMs(), timeMs);
    }

    static void discardFailures(BuildManager builds, Collection<PendingChange> heads, Predicate<BuildFailure> filter) {
        for (PendingChange head : heads) {
            builds.discardFailures(
                    head,
                    LegacyFailures.listFailures(head).stream()
                            .filter(filter)
                            .map(BuildFailure::build)
                            .toList());
        }
    }
}
