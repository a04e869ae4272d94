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

    /** Returns when {@code build} finished, or else the time of the verdict. */
    public long getEndMs(BuildRecord build) {
        BuildCompletion completion = build.completion();
        return completion == null ? resolvedAtMs : completion.finishedAtMs();
    }

    /** Returns the time for which the runs of {@code build} held slots, up to the verdict. */
    public long computeSlotTimeMs(BuildRecord build) {
        long endMs = getEndMs(build);
        return build.jobs().isEmpty()
                ? endMs - build.spec().fundedAtMs()
                : build.jobs().stream()
                        .mapToLong(job -> job.computeSlotTimeMs(endMs))
                        .sum();
    }

    /** Returns this change's share of {@link #computeSlotTimeMs}. The members of a group have equal shares. */
    public long computeSlotShareMs(BuildRecord build) {
        return computeSlotTimeMs(build) / Math.max(1, build.spec().members().size());
    }

    public boolean isLanded() {
        return verdict instanceof Verdict.Landed;
    }
}
