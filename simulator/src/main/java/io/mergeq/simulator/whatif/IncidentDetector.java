package io.mergeq.simulator.whatif;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.math.Stats;
import io.mergeq.api.simulation.Incident;
import io.mergeq.simulator.whatif.RecordedHistory.ValidBuild;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the periods in which valid builds failed in a row: all of them in an outage, or those of one broken target. */
final class IncidentDetector {
    /** Flakes and the retries of one change do not make a streak of this many distinct changes. */
    private static final int MIN_CHANGE_COUNT = 6;

    /** The key of the streak of failures that name no target. */
    private static final String NO_TARGET = "";

    private final RecordedHistory history;
    private final DurationModel durations;
    private final Map<String, List<ValidBuild>> streaksByTarget = new LinkedHashMap<>();
    private final List<Incident> incidents = new ArrayList<>();
    private final Set<ValidBuild> explainedBuilds = Sets.newIdentityHashSet();

    IncidentDetector(RecordedHistory history, DurationModel durations, List<ValidBuild> builds) {
        this.history = history;
        this.durations = durations;
        for (ValidBuild valid : builds) {
            List<String> failedTargets = valid.build().failedTargets();
            if (valid.build().hasPassed()) {
                endStreaks(
                        target -> target.equals(NO_TARGET) || valid.buildsTarget(target),
                        valid.build().fundedAtMs());
            } else {
                for (String target : failedTargets.isEmpty() ? List.of(NO_TARGET) : failedTargets) {
                    streaksByTarget
                            .computeIfAbsent(target, unused -> new ArrayList<>())
                            .add(valid);
                }
            }
        }
        endStreaks(target -> true, 0);
    }

    List<Incident> getIncidents() {
        return incidents;
    }

    boolean isExplained(ValidBuild build) {
        return explainedBuilds.contains(build);
    }

    /**
     * During an incident the queue stops the affected builds, and repeats a check until one outlasts the usual failure. So the
     * incident ended about two failure delays before {@code nextPassFundedAtMs}.
     */
    private void endStreaks(Predicate<String> filter, long nextPassFundedAtMs) {
        for (String target : streaksByTarget.keySet().stream().filter(filter).toList()) {
            List<ValidBuild> streak = Objects.requireNonNull(streaksByTarget.remove(target));
            if (streak.stream()
                            .map(valid -> valid.members().get(0).id())
                            .distinct()
                            .count()
                    >= MIN_CHANGE_COUNT) {
                explainedBuilds.addAll(streak);
                double failureDelayMs = Stats.meanOf(
                        Lists.transform(streak, valid -> valid.build().failureDelayMs()));
                long endMs = Math.max(
                        streak.get(streak.size() - 1).build().fundedAtMs() + 1,
                        nextPassFundedAtMs - Math.round(2 * failureDelayMs));
                incidents.add(new Incident(
                        history.toWorkloadTimeS(streak.get(0).build().fundedAtMs()),
                        history.toWorkloadTimeS(endMs),
                        Strings.emptyToNull(target),
                        durations.computeDetectFraction(streak)));
            }
        }
    }
}
