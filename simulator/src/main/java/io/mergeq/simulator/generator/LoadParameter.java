package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.ValueType.BOOLEAN;
import static io.mergeq.simulator.generator.ValueType.FRACTION;
import static io.mergeq.simulator.generator.ValueType.POSITIVE_SECONDS;
import static io.mergeq.simulator.generator.ValueType.SECONDS;
import static io.mergeq.simulator.generator.ValueType.ofInteger;
import static io.mergeq.simulator.generator.ValueType.ofNumber;

import java.util.Locale;

/** A parameter of the generator. Each is a field of a description file and a flag; the defaults are {@code peak}. */
@SuppressWarnings("ImmutableEnumChecker") // ValueType is an immutable record without Error Prone's annotation.
public enum LoadParameter {
    CHANGES_PER_HOUR(1200, ofNumber(0.001, 10_000_000), "Mean rate of the Poisson arrivals"),
    HOURS(6, ofNumber(0.001, 100_000), "Length of the arrival period"),
    BUDGET(800, ofInteger(1, 10_000_000), "Maximum running plus cancelling builds"),
    WORKER_SLOTS(0, ofInteger(0, 10_000_000), "Slots of each worker in a simulation; with 0, one worker has them all"),
    CANCEL_DELAY_S(30, SECONDS, "How long a cancelled build holds its slot"),
    MAX_WARMUP_S(3600, SECONDS, "Limit on the warm-up, which is otherwise the first third of the workload"),
    AUTHOR_COUNT(4000, ofInteger(1, 1_000_000), "Number of authors"),

    TARGET_COUNT(4000, ofInteger(1, 10_000_000), "Number of targets that changes draw from"),
    ZIPF_EXPONENT(1, ofNumber(0, 10), "Skew of target popularity; 0 is uniform"),
    ZIPF_OFFSET(
            8, ofNumber(0.001, 1_000_000), "Added to each target's rank; larger values flatten the busiest targets"),
    MEAN_TARGET_COUNT(3, ofNumber(1, 10_000), "Mean targets drawn per change"),
    WIDE_CHANGE_RATE(0.002, FRACTION, "Fraction of changes that are wide"),
    WIDE_TARGET_COUNT(80, ofInteger(1, 100_000), "Targets drawn by a wide change"),
    REVERSE_DEPENDENCY_COUNT(0, ofInteger(0, 10_000), "Mean additional targets that each drawn target affects"),

    STACK_RATE(0.02, FRACTION, "Probability that a change starts a stack on a recent change"),
    MEAN_STACK_LENGTH(2, ofNumber(2, 1000), "Mean changes per stack, the first included"),
    CANCEL_RATE(0.01, FRACTION, "Fraction of changes that their authors cancel"),

    DEFECT_RATE(0.05, FRACTION, "Fraction of changes with a defect of their own"),
    CONFLICT_RATE(0.01, FRACTION, "Probability that a change fails together with a recent overlapping change"),
    PREREQUISITE_RATE(0, FRACTION, "Probability that a change fails without a recent overlapping change"),
    FLAKE_PROBABILITY(0.01, FRACTION, "Probability that a build without a defect fails"),
    FLAKY_TARGET_RATE(0, FRACTION, "Fraction of targets that are flaky"),
    FLAKY_TARGET_PROBABILITY(0.12, FRACTION, "Flake probability of a change that affects a flaky target"),

    MIN_DURATION_S(720, POSITIVE_SECONDS, "Shortest build duration of a change"),
    MAX_DURATION_S(1500, POSITIVE_SECONDS, "Longest build duration of a change"),
    DURATION_VARIATION(0, FRACTION, "Largest relative deviation of a build from its change's duration"),
    FIXED_COST_SHARE(1, FRACTION, "Share of a build that does not grow with the targets of further members"),
    MIN_DETECT_FRACTION(1, FRACTION, "Earliest fraction of a build at which a defect fails it"),
    MIN_FLAKE_FRACTION(1, FRACTION, "Earliest fraction of a build at which a flake fails it"),
    REPORT_FAILED_TARGETS(1, BOOLEAN, "Whether a failed build names targets"),
    MAX_FAILED_TARGETS(1, ofInteger(1, 100), "Most targets that one defect breaks and one failed build names"),
    TEST_REPORTS(0, BOOLEAN, "Whether a build reports each failed test when it occurs, and continues"),
    HINT_RATE(0, FRACTION, "Fraction of defects whose failures have a hint"),
    HINT_ERROR_RATE(0, FRACTION, "Fraction of those hints that name a wrong change"),

    EPISODE_START_S(5400, SECONDS, "Start of the first episode"),
    EPISODE_DURATION_S(1800, SECONDS, "Length of each episode"),
    EPISODE_INTERVAL_S(7200, POSITIVE_SECONDS, "Time between the starts of episodes"),
    EPISODE_RATE_FACTOR(1, ofNumber(0, 100), "Multiplier of the arrival rate in an episode"),
    EPISODE_FLAKE_PROBABILITY(0, FRACTION, "Minimum flake probability of changes submitted in an episode"),
    EPISODE_DEFECT_RATE(0, FRACTION, "Additional defect rate of the changes that an episode's failure wave affects"),

    DRIFT_RATE_FACTOR(1, ofNumber(0, 100), "Multiplier of the arrival rate at the end of the workload"),
    DRIFT_DEFECT_FACTOR(1, ofNumber(0, 100), "Multiplier of the defect and conflict rates at the end"),
    DRIFT_FLAKE_FACTOR(1, ofNumber(0, 100), "Multiplier of the flake probability at the end"),
    DRIFT_DURATION_FACTOR(1, ofNumber(0.01, 100), "Multiplier of build durations at the end"),
    DRIFT_TARGET_SHIFT(0, ofInteger(0, 10_000_000), "Ranks by which target popularity has rotated at the end"),

    INTERMITTENT_RATE(0, FRACTION, "Fraction of changes with a defect that shows in half of their builds"),
    OUTAGE_START_S(5400, SECONDS, "Start of an outage in which every build fails"),
    OUTAGE_DURATION_S(0, SECONDS, "Length of that outage"),
    OUTAGE_DETECT_FRACTION(0.05, FRACTION, "Fraction of a build after which that outage fails it"),
    BREAKAGE_START_S(14_400, SECONDS, "Time at which the second most popular target breaks on the mainline"),
    BREAKAGE_DURATION_S(0, SECONDS, "Time until that target is repaired"),

    PACKAGE_GRAPH(0, BOOLEAN, "Whether targets are packages that depend on each other, and stacks arrive whole"),
    PAIR_CONFLICT_RATE(
            0, FRACTION, "With a package graph, probability of a conflict with each recent edit of the same package"),
    COMPILE_ERROR_RATE(
            0, FRACTION, "With a package graph, fraction of defects that fail early on every affected target"),
    GRAPH_SEED(1, ofInteger(0, 1_000_000_000), "With a package graph, the seed of its structure"),
    DENSE_EDIT_RATE(0, FRACTION, "With a package graph, fraction of edits to a second, densely connected project"),
    LIBRARY_EDIT_RATE(0, FRACTION, "With a package graph, fraction of edits to the most depended-on packages"),
    ROOT_EDIT_RATE(0, FRACTION, "With a package graph, fraction of edits that affect every package"),
    EPISODE_HOT_EDIT_RATE(0, FRACTION, "With a package graph, fraction of an episode's edits that go to one package"),
    BOT_WAVE_COUNT(0, ofInteger(0, 100), "With a package graph, waves of 350 changes by one author in 5 minutes");

    private final double defaultValue;
    private final ValueType type;
    private final String summary;

    LoadParameter(double defaultValue, ValueType type, String summary) {
        this.defaultValue = defaultValue;
        this.type = type;
        this.summary = summary;
    }

    public String getFieldName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String getSummary() {
        return summary;
    }

    public String getTypeName() {
        return type.kind().name();
    }

    public String formatDefaultValue() {
        return type.formatValue(defaultValue);
    }

    /** Parses {@code text}, or throws an {@link IllegalArgumentException} that gives the legal values. */
    public double parseValue(String text) {
        return type.parseValue(text);
    }

    double checkValue(double value) {
        return type.checkValue(value);
    }

    double getDefaultValue() {
        return defaultValue;
    }
}
