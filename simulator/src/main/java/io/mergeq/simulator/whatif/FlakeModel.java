package io.mergeq.simulator.whatif;

import io.mergeq.simulator.whatif.RecordedHistory.ValidBuild;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Infers the probability of a flake by queue and time. Which builds run depends on the budget, so a replay draws flakes at the recorded rate instead
 * of repeating each one.
 */
final class FlakeModel {
    /** A rate applies to a period with this many flakes, so it follows a flaky hour closely and smooths a quiet day. */
    private static final int FLAKES_PER_PERIOD = 20;

    private final Map<String, NavigableMap<Long, Double>> ratesByQueue = new HashMap<>();
    private final double minFlakeFraction;

    /** {@code builds} are in order of funding, without those that an incident failed. */
    FlakeModel(List<ValidBuild> builds, DurationModel durations) {
        builds.stream()
                .collect(Collectors.groupingBy(valid -> valid.members().get(0).queue()))
                .forEach((queue, queueBuilds) -> ratesByQueue.put(queue, computeRates(queueBuilds)));
        // The simulated fraction is uniform between this value and 1.
        minFlakeFraction = Math.max(
                0,
                2
                                * durations.computeDetectFraction(builds.stream()
                                        .filter(valid -> valid.build().hasFailed())
                                        .toList())
                        - 1);
    }

    double getProbability(RecordedChange change) {
        NavigableMap<Long, Double> rates = ratesByQueue.get(change.queue());
        return rates == null
                ? 0
                : Objects.requireNonNull(rates.floorEntry(change.acceptedAtMs()))
                        .getValue();
    }

    double getMinFlakeFraction() {
        return minFlakeFraction;
    }

    /** Returns the rate per member from the start of each period. The last period takes the remaining flakes too. */
    private static NavigableMap<Long, Double> computeRates(List<ValidBuild> builds) {
        NavigableMap<Long, Double> ratesByStartMs = new TreeMap<>();
        long remainingCount =
                builds.stream().filter(valid -> valid.build().hasFailed()).count();
        long startMs = Long.MIN_VALUE;
        int flakeCount = 0;
        long memberCount = 0;
        for (ValidBuild valid : builds) {
            if (flakeCount >= FLAKES_PER_PERIOD && remainingCount >= FLAKES_PER_PERIOD) {
                ratesByStartMs.put(startMs, (double) flakeCount / memberCount);
                startMs = valid.build().fundedAtMs();
                flakeCount = 0;
                memberCount = 0;
            }
            memberCount += valid.members().size();
            if (valid.build().hasFailed()) {
                flakeCount++;
                remainingCount--;
            }
        }
        ratesByStartMs.put(startMs, (double) flakeCount / memberCount);
        return ratesByStartMs;
    }
}
