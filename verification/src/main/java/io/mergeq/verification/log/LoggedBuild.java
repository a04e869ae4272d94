package io.mergeq.verification.log;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.worker.simulated.SimulatedBuild;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A build as the log has described it so far. */
final class LoggedBuild {
    final String id;
    final LoggedChange head;
    final BuildKind kind;
    final double fundedAtS;
    final int ordinal;

    /** The changes that the build assumes to land. */
    final Set<LoggedChange> included;

    /** The changes that the build assumes not to land; for a probe, the pending dependencies that it omits. */
    final Set<LoggedChange> excluded;

    /** The included changes that a move put behind the head. No outcome makes the assumption about them hold. */
    final Set<LoggedChange> overtaken = new HashSet<>();

    /** The ids of the runs that hold a slot and have no cancel request, by job. */
    final Map<String, String> runningJobs = new HashMap<>();

    final Set<String> passedJobs = new HashSet<>();

    /** The jobs that the head needed at funding. */
    Set<LogEvent.JobsRequired.Job> jobs = Set.of();

    /** Whether a move has reversed two included changes that conflict. Such a build cannot land its head. */
    boolean reordered;

    /** What the build model gives for this build, if the workload is known. */
    @Nullable
    SimulatedBuild expected;

    @Nullable
    Double cancelRequestedAtS;

    @Nullable
    BuildResult result;

    List<String> failedTargets = List.of();

    LoggedBuild(
            String id,
            LoggedChange head,
            BuildKind kind,
            double fundedAtS,
            Set<LoggedChange> included,
            Set<LoggedChange> excluded) {
        this.id = id;
        this.head = head;
        this.kind = kind;
        this.fundedAtS = fundedAtS;
        this.ordinal = head.fundedBuildCount;
        this.included = Set.copyOf(included);
        this.excluded = new HashSet<>(excluded);
    }

    /** Records that a move has reversed the order of the head and {@code other}, which conflict. */
    void reverseEdge(LoggedChange other) {
        if (included.contains(other)) {
            overtaken.add(other);
        } else if (other.rank < head.rank) {
            excluded.add(other);
        } else {
            excluded.remove(other);
        }
    }

    /** Returns whether every change that the build assumes an outcome for is final with that outcome. */
    boolean matchesOutcomes() {
        return matchesOutcomesOn(ChangeSpec.ALL_TARGETS);
    }

    /** Like {@link #matchesOutcomes}, but only for the changes that affect {@code target}. */
    boolean matchesOutcomesOn(String target) {
        return overtaken.stream().noneMatch(change -> change.affectsTarget(target))
                && included.stream().allMatch(change -> change.isLanded() || !change.affectsTarget(target))
                && excluded.stream()
                        .allMatch(change -> change.isFinalWithoutLanding() || !change.affectsTarget(target));
    }

    @Override
    public String toString() {
        return id;
    }
}
