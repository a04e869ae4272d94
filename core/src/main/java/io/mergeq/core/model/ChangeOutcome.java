package io.mergeq.core.model;

import java.util.List;

/**
 * The part of a final change that the planner may read.
 *
 * @param builds the retained builds in funding order, as they were when the change became final
 */
public record ChangeOutcome(
        ChangeSpec spec,
        long sequence,
        long acceptedAtMs,
        long resolvedAtMs,
        Verdict verdict,
        List<BuildRecord> builds) {
    public ChangeOutcome {
        builds = List.copyOf(builds);
    }

    public boolean isLanded() {
        return verdict instanceof Verdict.Landed;
    }
}
