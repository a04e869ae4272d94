package io.mergeq.simulator.whatif;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.mergeq.api.simulation.Defect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Infers which landed changes needed an earlier change. Such a change failed on one target in builds with wrong assumptions,
 * while no other pending change explains failures of that target. Those failures mislead the planner, and so cost slots.
 */
final class PrerequisiteModel {
    /** Failures that flakes produce with a greater probability prove nothing. */
    private static final double MAX_FLAKE_PROBABILITY = 0.03;

    /** Bounds the search for the needed change. */
    private static final int MAX_DISTANCE = 2_000;

    private final RecordedHistory history;
    private final FlakeModel flakes;
    private final Map<String, RangeSet<Long>> explainedTimesByTarget = new HashMap<>();
    private final Map<String, Defect> defectsById = new HashMap<>();

    PrerequisiteModel(RecordedHistory history, DurationModel durations, FlakeModel flakes) {
        this.flakes = flakes;
        this.history = history;
        for (RecordedChange change : history.getChanges()) {
            if (!change.isLanded()) {
                change.builds()
                        .forEach(build -> build.failedTargets().forEach(target -> explainFailures(target, change)));
            }
        }
        history.getChanges().stream()
                .filter(RecordedChange::isLanded)
                .forEach(change -> inferPrerequisite(change, durations));
    }

    @Nullable
    Defect findDefect(RecordedChange change) {
        return defectsById.get(change.id());
    }

    private void explainFailures(String target, RecordedChange cause) {
        explainedTimesByTarget
                .computeIfAbsent(target, unused -> TreeRangeSet.create())
                .add(Range.closed(cause.acceptedAtMs(), cause.getEndMs()));
    }

    private void inferPrerequisite(RecordedChange change, DurationModel durations) {
        ListMultimap<String, RecordedBuild> failuresByTarget =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (RecordedBuild build : change.builds()) {
            if (!build.hasTrueAssumptions() && build.members().size() <= 1) {
                build.failedTargets().stream()
                        .filter(target -> change.targets().contains(target) && !isExplained(target, build))
                        .forEach(target -> failuresByTarget.put(target, build));
            }
        }
        for (String target : failuresByTarget.keySet()) {
            List<RecordedBuild> failures = failuresByTarget.get(target);
            RecordedChange needed = Math.pow(flakes.getProbability(change), failures.size()) > MAX_FLAKE_PROBABILITY
                    ? null
                    : findNeededChange(
                            change, target, failures.get(failures.size() - 1).fundedAtMs());
            if (needed != null) {
                defectsById.put(
                        change.id(),
                        new Defect(target, null, needed.id(), durations.computeDetectFraction(change, failures)));
                explainFailures(target, change);
                return;
            }
        }
    }

    private boolean isExplained(String target, RecordedBuild build) {
        RangeSet<Long> times = explainedTimesByTarget.get(target);
        return times != null && times.contains(build.fundedAtMs());
    }

    /** Returns the nearest earlier change on {@code target} that landed after {@code timeMs}. */
    private @Nullable RecordedChange findNeededChange(RecordedChange change, String target, long timeMs) {
        return Lists.reverse(history.getChanges().subList(0, history.getIndex(change))).stream()
                .limit(MAX_DISTANCE)
                .filter(earlier -> earlier.isLanded()
                        && earlier.getEndMs() > timeMs
                        && earlier.queue().equals(change.queue())
                        && !earlier.id().equals(change.parent())
                        && earlier.targets().contains(target))
                .findFirst()
                .orElse(null);
    }
}
