package io.mergeq.simulator.whatif;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import com.google.common.primitives.Doubles;
import io.mergeq.worker.simulated.BuildWork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Infers how long each change's build takes, and how much of that a group shares. */
final class DurationModel {
    /** With fewer passed groups and partial builds, the fixed share is unknown. */
    private static final int MIN_SHARE_SAMPLE_COUNT = 10;

    /** The changes that never passed alone share the durations of this many earlier changes of their queue that did. */
    private static final int MAX_BORROWED_COUNT = 32;

    private final RecordedHistory history;
    private final double[] durationsS;

    /** {@code history} must have a passed build. */
    DurationModel(RecordedHistory history) {
        this.history = history;
        List<RecordedChange> changes = history.getChanges();
        durationsS = new double[changes.size()];
        NavigableMap<Integer, Double> measuredS = new TreeMap<>();
        Map<String, NavigableMap<Integer, Double>> measuredByQueueS = new HashMap<>();
        for (RecordedChange change : changes) {
            measureDurationS(change).ifPresent(durationS -> {
                measuredS.put(history.getIndex(change), durationS);
                measuredByQueueS
                        .computeIfAbsent(change.queue(), unused -> new TreeMap<>())
                        .put(history.getIndex(change), durationS);
            });
        }
        for (int index = 0; index < changes.size(); index++) {
            NavigableMap<Integer, Double> known =
                    measuredByQueueS.getOrDefault(changes.get(index).queue(), measuredS);
            durationsS[index] =
                    known.containsKey(index) ? Objects.requireNonNull(known.get(index)) : borrowDurationS(known, index);
        }
    }

    /**
     * Returns a duration for the change at {@code index}, which never passed alone. In an overload that applies to hundreds in a row, so they
     * take turns among several measured ones: with a single one, they would all share its deviation, and no group would have a longest member.
     */
    private static double borrowDurationS(NavigableMap<Integer, Double> known, int index) {
        List<Double> recentS = Stream.concat(
                        known.headMap(index, false).descendingMap().values().stream(),
                        known.tailMap(index, true).values().stream())
                .limit(MAX_BORROWED_COUNT)
                .toList();
        return recentS.get(index % recentS.size());
    }

    private static OptionalDouble measureDurationS(RecordedChange change) {
        return change.streamPlainPasses()
                .mapToDouble(build -> build.durationMs() / 1000.0)
                .average();
    }

    double getDurationS(RecordedChange change) {
        return durationsS[history.getIndex(change)];
    }

    /** Returns the mean fraction of their full duration after which {@code failures} failed, or 1 if there are none. */
    double computeDetectFraction(List<RecordedHistory.ValidBuild> failures) {
        double delayS = 0;
        double durationS = 0;
        for (RecordedHistory.ValidBuild failure : failures) {
            delayS += failure.build().failureDelayMs() / 1000.0;
            durationS += failure.members().stream()
                    .mapToDouble(this::getDurationS)
                    .max()
                    .orElseThrow();
        }
        return delayS >= durationS ? 1 : delayS / durationS;
    }

    double computeDetectFraction(RecordedChange change, List<RecordedBuild> failures) {
        return computeDetectFraction(
                Lists.transform(failures, build -> new RecordedHistory.ValidBuild(build, List.of(change))));
    }

    double computeMedianS() {
        return Quantiles.median().compute(durationsS);
    }

    /** Returns the half-width of a uniform distribution that has the relative variance of one change's passed builds. */
    double computeVariation() {
        double squareSum = 0;
        long degreesOfFreedom = 0;
        for (RecordedChange change : history.getChanges()) {
            Stats stats = Stats.of(change.streamPlainPasses().mapToLong(RecordedBuild::durationMs));
            if (stats.count() > 1 && stats.mean() > 0) {
                squareSum += stats.count() * stats.populationVariance() / (stats.mean() * stats.mean());
                degreesOfFreedom += stats.count() - 1;
            }
        }
        return Math.min(1, Math.sqrt(3 * squareSum / Math.max(1, degreesOfFreedom)));
    }

    /** Fits {@link SimulatedFarm#fixedCostShare} to the passed groups and the passed builds that skipped targets, if there are enough. */
    OptionalDouble fitFixedCostShare() {
        double productSum = 0;
        double squareSum = 0;
        int sampleCount = 0;
        for (RecordedChange head : history.getChanges()) {
            for (RecordedBuild build : head.builds()) {
                List<RecordedChange> members =
                        build.hasPassed() && !build.isPlain() ? history.listMembers(head, build) : List.of();
                if (!members.isEmpty()) {
                    BuildWork work = BuildWork.of(members, this::getDurationS, RecordedChange::targets, List.of());
                    double builtShare = 1
                            - (double) build.reusedTargetCount()
                                    / head.targets().size();
                    double growthS = work.totalS() * builtShare - work.longestS();
                    productSum += growthS * (build.durationMs() / 1000.0 - work.longestS());
                    squareSum += growthS * growthS;
                    sampleCount++;
                }
            }
        }
        return sampleCount < MIN_SHARE_SAMPLE_COUNT || squareSum == 0
                ? OptionalDouble.empty()
                : OptionalDouble.of(Doubles.constrainToRange(1 - productSum / squareSum, 0, 1));
    }
}
