package io.mergeq.simulator.whatif;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Verdict;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a replay needs of one change. It is made of what the planner may read too, so it holds no ground truth.
 *
 * @param isMeasured whether it counts in the figures. The other changes precede or follow the period, and compete for its slots
 * @param ending null while it is pending
 * @param builds those of which it is the head, so that each group occurs once
 */
public record RecordedChange(
        String id,
        String queue,
        String author,
        List<String> targets,
        int linesChanged,
        @Nullable String parent,
        Priority priority,
        long sequence,
        long acceptedAtMs,
        long admissionDelayMs,
        boolean isMeasured,
        @Nullable Ending ending,
        List<RecordedBuild> builds) {
    /** A week of a large team's history names each target and author thousands of times. */
    private static final Interner<String> NAMES = Interners.newWeakInterner();

    /**
     * The verdict.
     *
     * @param slotMs the slot time of its builds, with its share of each group
     * @param conflictsWith the change together with which it probably failed
     */
    public record Ending(
            FinalState state,
            long resolvedAtMs,
            long slotMs,
            @Nullable FailureReason reason,
            @Nullable String target,
            @Nullable String conflictsWith) {
        static Ending of(ChangeOutcome outcome) {
            Verdict.Failed failure = outcome.verdict() instanceof Verdict.Failed failed ? failed : null;
            return new Ending(
                    outcome.verdict().state(),
                    outcome.resolvedAtMs(),
                    outcome.builds().stream()
                            .mapToLong(outcome::computeSlotShareMs)
                            .sum(),
                    failure == null ? null : failure.reason(),
                    failure == null ? null : failure.target(),
                    failure == null ? null : findPartner(failure, outcome));
        }

        /** The verdict of a plain defect can have candidates too, but no build of it passes. */
        private static @Nullable String findPartner(Verdict.Failed failure, ChangeOutcome outcome) {
            boolean hasPass = outcome.builds().stream().anyMatch(build -> build.result() == BuildResult.PASSED);
            return Stream.concat(
                            Stream.ofNullable(failure.conflictsWith()),
                            hasPass ? failure.conflictCandidates().stream() : Stream.empty())
                    .map(ChangeId::value)
                    .findFirst()
                    .orElse(null);
        }
    }

    public RecordedChange {
        queue = NAMES.intern(queue);
        author = NAMES.intern(author);
        targets = List.copyOf(Lists.transform(targets, NAMES::intern));
        builds = List.copyOf(builds);
    }

    public static RecordedChange of(QueueName queue, ChangeOutcome outcome, boolean isMeasured) {
        return create(
                queue,
                outcome.spec(),
                outcome.sequence(),
                outcome.acceptedAtMs(),
                isMeasured,
                Ending.of(outcome),
                outcome.builds().stream()
                        .filter(build ->
                                build.spec().head().equals(outcome.spec().id()))
                        .map(build -> RecordedBuild.of(build, outcome))
                        .toList());
    }

    public static RecordedChange createPending(QueueName queue, ChangeSpec spec, long sequence, long acceptedAtMs) {
        return create(queue, spec, sequence, acceptedAtMs, /* isMeasured= */ false, null, List.of());
    }

    /** Returns the time of the verdict, or the greatest time while it is pending. */
    long getEndMs() {
        return ending == null ? Long.MAX_VALUE : ending.resolvedAtMs();
    }

    boolean isLanded() {
        return ending != null && ending.state() == FinalState.LANDED;
    }

    /** Returns the builds that ran all its targets, and no others, and passed. */
    Stream<RecordedBuild> streamPlainPasses() {
        return builds.stream().filter(build -> build.hasPassed() && build.isPlain());
    }

    private static RecordedChange create(
            QueueName queue,
            ChangeSpec spec,
            long sequence,
            long acceptedAtMs,
            boolean isMeasured,
            @Nullable Ending ending,
            List<RecordedBuild> builds) {
        return new RecordedChange(
                spec.id().value(),
                queue.value(),
                spec.author(),
                spec.targets(),
                spec.linesChanged(),
                spec.parent() == null ? null : spec.parent().value(),
                spec.priority(),
                sequence,
                acceptedAtMs,
                spec.admissionDelayMs(),
                isMeasured,
                ending,
                builds);
    }
}
