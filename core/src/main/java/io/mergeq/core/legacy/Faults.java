package io.mergeq.core.legacy;

import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.attribution.Fault;
import io.mergeq.core.ledger.BuildManager;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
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
                    BuildFailure.listFailures(head).stream()
                            .filter(filter)
                            .map(BuildFailure::build)
                            .toList());
        }
    }
}
