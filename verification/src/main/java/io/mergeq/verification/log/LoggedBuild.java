package io.mergeq.verification.log;

import io.mergeq.api.ReusedPass;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeSpec;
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

    /** The changes that the build tests, which end with the head. */
    final List<LoggedChange> members;

    /** Whether the log lists the members. Such a build is no evidence for a failure, and its members do not list it as running. */
    final boolean isGroup;

    /** The ordinal of each member. */
    final List<Integer> memberOrdinals;

    /** For a group, the members and the included changes in queue order at funding. */
    List<LoggedChange> tree = List.of();

    /** The number of changes that had landed at funding. */
    int mainlineLength;

    /** The changes that the build assumes to land. */
    final Set<LoggedChange> included;

    /** The changes that the build assumes not to land; for a probe, the pending dependencies that it omits. */
    final Set<LoggedChange> excluded;

    /** The included changes that a move put behind the head. No outcome makes the assumption about them hold. */
    final Set<LoggedChange> overtaken = new HashSet<>();

    /** The ids of the runs that hold a slot and have no cancel request, by job. */
    final Map<String, String> runningJobs = new HashMap<>();

    final Set<String> passedJobs = new HashSet<>();

    /** The jobs that the members needed at funding. */
    Set<LogEvent.JobsRequired.Job> jobs = Set.of();

    /** Whether a move has reversed two included changes that conflict, or two such changes in a group's tree. Such a build cannot land its head. */
    boolean reordered;

    /** What the build model gives for this build, if the workload is known. */
    @Nullable
    SimulatedBuild expected;

    @Nullable
    Double cancelRequestedAtS;

    @Nullable
    BuildResult result;

    List<String> reusedTargets = List.of();
    List<ReusedPass> reusedPasses = List.of();
    List<String> failedTargets = List.of();
    double finishedAtS;

    /** Increases with each funded build. */
    long fundingIndex;

    /** The targets of a check of the mainline. */
    List<String> checkTargets = List.of();

    /** The required job whose run ended the build without a pass. {@link #worker} and {@link #session} are then those of its run. */
    @Nullable
    String failedJob;

    String worker = "";
    String session = "";

    LoggedBuild(
            String id,
            List<LoggedChange> members,
            boolean isGroup,
            BuildKind kind,
            double fundedAtS,
            Set<LoggedChange> included,
            Set<LoggedChange> excluded) {
        this.id = id;
        this.members = List.copyOf(members);
        this.isGroup = isGroup;
        this.memberOrdinals =
                members.stream().map(member -> member.fundedBuildCount).toList();
        this.head = members.get(members.size() - 1);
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

    /** Returns whether a change that affects {@code target} is final with another outcome than the build assumes. */
    boolean isRefutedOn(String target) {
        return included.stream().anyMatch(change -> change.isFinalWithoutLanding() && change.affectsTarget(target))
                || excluded.stream().anyMatch(change -> change.isLanded() && change.affectsTarget(target));
    }

    @Override
    public String toString() {
        return id;
    }
}
