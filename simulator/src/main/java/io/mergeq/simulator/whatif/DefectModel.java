package io.mergeq.simulator.whatif;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.api.simulation.Defect;
import io.mergeq.core.model.FailureReason;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Infers the defects that make the same changes fail in a replay, on the same targets and after the same time. */
final class DefectModel {
    private final RecordedHistory history;
    private final DurationModel durations;
    private final ListMultimap<String, Defect> defectsById = ArrayListMultimap.create();

    DefectModel(RecordedHistory history, DurationModel durations, FlakeModel flakes) {
        this.history = history;
        this.durations = durations;
        PrerequisiteModel prerequisites = new PrerequisiteModel(history, durations, flakes);
        for (RecordedChange change : history.getChanges()) {
            Stream.ofNullable(prerequisites.findDefect(change)).forEach(defect -> defectsById.put(change.id(), defect));
            RecordedChange.Ending ending = change.ending();
            if (ending != null && !change.isLanded()) {
                inferDefect(change, ending);
            }
        }
    }

    List<Defect> getDefects(RecordedChange change) {
        return defectsById.get(change.id());
    }

    private void inferDefect(RecordedChange change, RecordedChange.Ending ending) {
        List<RecordedBuild> builds = change.builds().stream()
                .filter(build -> build.hasTrueAssumptions() && build.members().size() <= 1)
                .toList();
        List<RecordedBuild> failures =
                builds.stream().filter(RecordedBuild::hasFailed).toList();
        long passCount = builds.stream().filter(RecordedBuild::hasPassed).count();
        if (ending.reason() != FailureReason.BUILD_FAILED && (failures.isEmpty() || passCount > 0)) {
            return;
        }
        String target = Stream.concat(
                        Stream.ofNullable(ending.target()),
                        failures.stream().flatMap(build -> build.failedTargets().stream()))
                .filter(change.targets()::contains)
                .findFirst()
                .orElse(change.targets().get(0));
        double detectFraction = durations.computeDetectFraction(change, failures);
        RecordedChange partner = history.findChange(ending.conflictsWith());
        String sharedTarget = partner == null ? null : findSharedTarget(change, partner, target);
        if (partner == null || sharedTarget == null) {
            Double probability = passCount == 0 || failures.isEmpty()
                    ? null
                    : (double) failures.size() / (failures.size() + passCount);
            defectsById.put(change.id(), new Defect(target, null, null, detectFraction, probability));
        } else if (history.getIndex(partner) < history.getIndex(change)) {
            defectsById.put(change.id(), new Defect(sharedTarget, partner.id(), null, detectFraction));
        } else {
            // A defect can only name an earlier change, and a conflict is symmetric.
            defectsById.put(partner.id(), new Defect(sharedTarget, change.id(), null, detectFraction));
        }
    }

    private static @Nullable String findSharedTarget(RecordedChange change, RecordedChange partner, String preferred) {
        return Stream.concat(Stream.of(preferred), change.targets().stream())
                .filter(target ->
                        change.targets().contains(target) && partner.targets().contains(target))
                .findFirst()
                .orElse(null);
    }
}
