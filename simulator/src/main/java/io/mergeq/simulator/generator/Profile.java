package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.AUTHOR_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.BOT_WAVE_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.BREAKAGE_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.BUDGET;
import static io.mergeq.simulator.generator.LoadParameter.CANCEL_DELAY_S;
import static io.mergeq.simulator.generator.LoadParameter.CANCEL_RATE;
import static io.mergeq.simulator.generator.LoadParameter.CHANGES_PER_HOUR;
import static io.mergeq.simulator.generator.LoadParameter.COMPILE_ERROR_RATE;
import static io.mergeq.simulator.generator.LoadParameter.CONFLICT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.DEFECT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.DENSE_EDIT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_DEFECT_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_DURATION_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_FLAKE_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_TARGET_SHIFT;
import static io.mergeq.simulator.generator.LoadParameter.DURATION_VARIATION;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_DEFECT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_FLAKE_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_HOT_EDIT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_INTERVAL_S;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_RATE_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_START_S;
import static io.mergeq.simulator.generator.LoadParameter.FLAKE_PROBABILITY;
import static io.mergeq.simulator.generator.LoadParameter.FLAKY_TARGET_RATE;
import static io.mergeq.simulator.generator.LoadParameter.GRAPH_SEED;
import static io.mergeq.simulator.generator.LoadParameter.HOURS;
import static io.mergeq.simulator.generator.LoadParameter.INTERMITTENT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.LIBRARY_EDIT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.MAX_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.MAX_FAILED_TARGETS;
import static io.mergeq.simulator.generator.LoadParameter.MEAN_STACK_LENGTH;
import static io.mergeq.simulator.generator.LoadParameter.MIN_DETECT_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.MIN_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.MIN_FLAKE_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.OUTAGE_DETECT_FRACTION;
import static io.mergeq.simulator.generator.LoadParameter.OUTAGE_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.OUTAGE_START_S;
import static io.mergeq.simulator.generator.LoadParameter.PACKAGE_GRAPH;
import static io.mergeq.simulator.generator.LoadParameter.PAIR_CONFLICT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.PREREQUISITE_RATE;
import static io.mergeq.simulator.generator.LoadParameter.REPORT_FAILED_TARGETS;
import static io.mergeq.simulator.generator.LoadParameter.REVERSE_DEPENDENCY_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.ROOT_EDIT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.STACK_RATE;
import static io.mergeq.simulator.generator.LoadParameter.TARGET_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.WIDE_CHANGE_RATE;
import static io.mergeq.simulator.generator.LoadParameter.ZIPF_OFFSET;

import io.mergeq.simulator.generator.ValueDistribution.Choice;
import io.mergeq.simulator.generator.ValueDistribution.Uniform;
import io.mergeq.simulator.generator.ValueDistribution.UniformInteger;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The built-in load descriptions. Each lists how it differs from {@link #PEAK}, or from another profile. */
@SuppressWarnings("ImmutableEnumChecker") // LoadDescription holds an immutable copy of its map.
public enum Profile {
    PEAK(Map.of()),
    SPARSE(Map.of(TARGET_COUNT, 20_000.0, ZIPF_OFFSET, 50.0, WIDE_CHANGE_RATE, 0.0005)),
    FAIL_FAST(Map.of(MIN_DETECT_FRACTION, 0.1)),
    FLAKY(Map.of(FLAKE_PROBABILITY, 0.05, DEFECT_RATE, 0.02)),
    FLAKY_TARGETS(Map.of(FLAKE_PROBABILITY, 0.002, FLAKY_TARGET_RATE, 0.05)),
    MANY_TARGETS(Map.of(TARGET_COUNT, 8000.0, ZIPF_OFFSET, 12.0, REVERSE_DEPENDENCY_COUNT, 12.0)),
    HIGH_FAILURE(Map.of(DEFECT_RATE, 0.12, MIN_DETECT_FRACTION, 0.1)),
    PREREQUISITES(Map.of(PREREQUISITE_RATE, 0.02)),
    OPAQUE(Map.of(REPORT_FAILED_TARGETS, 0.0)),
    LOW_BUDGET(Map.of(BUDGET, 560.0)),
    SCALE_10X(Map.of(
            CHANGES_PER_HOUR,
            12_000.0,
            HOURS,
            3.0,
            BUDGET,
            8000.0,
            AUTHOR_COUNT,
            40_000.0,
            TARGET_COUNT,
            40_000.0,
            ZIPF_OFFSET,
            80.0)),
    BURSTS(Map.of(CHANGES_PER_HOUR, 900.0, EPISODE_RATE_FACTOR, 4.0, EPISODE_DURATION_S, 900.0)),
    OVERLOAD(Map.of(HOURS, 8.0, EPISODE_RATE_FACTOR, 2.5, EPISODE_DURATION_S, 3600.0, EPISODE_INTERVAL_S, 86_400.0)),
    BACKLOG(Map.of(EPISODE_RATE_FACTOR, 50.0, EPISODE_DURATION_S, 144.0, EPISODE_INTERVAL_S, 86_400.0)),
    DRIFT(Map.of(
            DEFECT_RATE,
            0.02,
            CONFLICT_RATE,
            0.004,
            DRIFT_DEFECT_FACTOR,
            4.0,
            FLAKE_PROBABILITY,
            0.005,
            DRIFT_FLAKE_FACTOR,
            6.0,
            MIN_DURATION_S,
            600.0,
            MAX_DURATION_S,
            1250.0,
            DRIFT_DURATION_FACTOR,
            1.4,
            DRIFT_TARGET_SHIFT,
            40.0)),
    FAILURE_WAVES(Map.of(
            DEFECT_RATE, 0.03, EPISODE_DEFECT_RATE, 0.3, EPISODE_DURATION_S, 1200.0, EPISODE_INTERVAL_S, 5400.0)),
    LONG_STACKS(Map.of(STACK_RATE, 0.03, MEAN_STACK_LENGTH, 10.0)),
    WIDE_CHANGES(Map.of(TARGET_COUNT, 8000.0, ZIPF_OFFSET, 16.0, REVERSE_DEPENDENCY_COUNT, 100.0)),
    FLAKY_PERIODS(Map.of(FLAKE_PROBABILITY, 0.005, EPISODE_FLAKE_PROBABILITY, 0.15)),
    VARIABLE_DURATIONS(Map.of(DURATION_VARIATION, 0.4, MIN_FLAKE_FRACTION, 0.1)),
    MULTI_TARGET_FAILURES(Map.of(MAX_FAILED_TARGETS, 5.0)),
    LAYERED(Map.of(
            PACKAGE_GRAPH,
            1.0,
            HOURS,
            5.0,
            CANCEL_DELAY_S,
            45.0,
            TARGET_COUNT,
            3000.0,
            ZIPF_OFFSET,
            2.5,
            LIBRARY_EDIT_RATE,
            0.04,
            STACK_RATE,
            0.05,
            DEFECT_RATE,
            0.045,
            CONFLICT_RATE,
            0.014,
            FLAKE_PROBABILITY,
            0.006)),
    WIDE_OPAQUE(LAYERED, Map.of(LIBRARY_EDIT_RATE, 0.08, ZIPF_OFFSET, 6.0, REPORT_FAILED_TARGETS, 0.0)),
    ROOT_EDITS(LAYERED, Map.of(TARGET_COUNT, 1500.0, LIBRARY_EDIT_RATE, 0.005, ROOT_EDIT_RATE, 0.03)),
    STACKS(LAYERED, Map.of(LIBRARY_EDIT_RATE, 0.005, ZIPF_OFFSET, 4.0, STACK_RATE, 0.55)),
    HOT_BURST(
            LAYERED,
            Map.of(
                    HOURS,
                    3.0,
                    LIBRARY_EDIT_RATE,
                    0.005,
                    ZIPF_OFFSET,
                    6.0,
                    STACK_RATE,
                    0.5,
                    EPISODE_HOT_EDIT_RATE,
                    0.4,
                    EPISODE_START_S,
                    3600.0,
                    EPISODE_DURATION_S,
                    2400.0,
                    EPISODE_INTERVAL_S,
                    86_400.0)),
    HOT_OVERLOAD(
            HOT_BURST,
            Map.of(
                    HOURS,
                    2.0,
                    LIBRARY_EDIT_RATE,
                    0.04,
                    ZIPF_OFFSET,
                    2.5,
                    CONFLICT_RATE,
                    0.03,
                    EPISODE_HOT_EDIT_RATE,
                    0.8)),
    BOT_WAVES(LAYERED, Map.of(CHANGES_PER_HOUR, 1000.0, LIBRARY_EDIT_RATE, 0.005, BOT_WAVE_COUNT, 3.0)),
    FLAKY_HOUR(
            LAYERED,
            Map.of(
                    EPISODE_FLAKE_PROBABILITY,
                    0.25,
                    EPISODE_START_S,
                    7200.0,
                    EPISODE_DURATION_S,
                    3600.0,
                    EPISODE_INTERVAL_S,
                    86_400.0)),
    INCIDENTS(LAYERED, Map.of(HOURS, 6.0, OUTAGE_DURATION_S, 600.0, BREAKAGE_DURATION_S, 1800.0)),
    INTERMITTENT(LAYERED, Map.of(LIBRARY_EDIT_RATE, 0.005, INTERMITTENT_RATE, 0.01)),
    LATE_OUTAGE(LAYERED, Map.of(OUTAGE_START_S, 9000.0, OUTAGE_DURATION_S, 1200.0, OUTAGE_DETECT_FRACTION, 0.8)),
    MIXED(
            LAYERED,
            Map.of(CONFLICT_RATE, 0.003, COMPILE_ERROR_RATE, 0.4),
            Map.ofEntries(
                    Map.entry(CHANGES_PER_HOUR, new Uniform(950, 1200)),
                    Map.entry(GRAPH_SEED, new UniformInteger(1_000_000_000)),
                    Map.entry(TARGET_COUNT, Choice.of(800, 1500, 3000)),
                    Map.entry(ZIPF_OFFSET, new Uniform(2.5, 6)),
                    Map.entry(LIBRARY_EDIT_RATE, new Uniform(0.005, 0.02)),
                    Map.entry(ROOT_EDIT_RATE, Choice.of(0, 0.002, 0.008)),
                    Map.entry(DENSE_EDIT_RATE, Choice.of(0, 0.1, 0.2)),
                    Map.entry(STACK_RATE, new Uniform(0, 0.15)),
                    Map.entry(CANCEL_RATE, new Uniform(0.01, 0.02)),
                    Map.entry(DEFECT_RATE, new Uniform(0.02, 0.05)),
                    Map.entry(INTERMITTENT_RATE, new Uniform(0, 0.004)),
                    Map.entry(FLAKE_PROBABILITY, new Uniform(0.003, 0.016)),
                    Map.entry(PAIR_CONFLICT_RATE, new Uniform(0.0007, 0.002)),
                    Map.entry(PREREQUISITE_RATE, new Uniform(0, 0.03))));

    private final LoadDescription description;

    Profile(Map<LoadParameter, Double> values) {
        this(values, Map.of());
    }

    Profile(Map<LoadParameter, Double> values, Map<LoadParameter, ValueDistribution> distributions) {
        this.description =
                new LoadDescription(name().toLowerCase(Locale.ROOT).replace('_', '-'), values, distributions);
    }

    Profile(Profile base, Map<LoadParameter, Double> overrides) {
        this(base, overrides, Map.of());
    }

    Profile(Profile base, Map<LoadParameter, Double> overrides, Map<LoadParameter, ValueDistribution> distributions) {
        this(base.description.withValues(overrides).values(), distributions);
    }

    public static Optional<Profile> findByName(String name) {
        return Arrays.stream(values())
                .filter(profile -> profile.toString().equals(name))
                .findFirst();
    }

    /** Returns the profile called {@code name}, or throws an {@link IllegalArgumentException} that lists the names. */
    public static Profile parseName(String name) {
        return findByName(name)
                .orElseThrow(() -> new IllegalArgumentException(
                        "unknown profile '" + name + "'; expected one of " + Arrays.toString(values())));
    }

    public LoadDescription getDescription() {
        return description;
    }

    /** Returns the name that users type. */
    @Override
    public String toString() {
        return description.name();
    }
}
