package io.mergeq.core.model;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The quarantined tests of one queue. The list of a build depends only on its id, so all its runs get the same one, and a check that
 * was funded after a build has every modification that this build has.
 *
 * @param entries the active quarantines, and the ended ones that a build may still need, in the order of their start
 */
public record TestQuarantines(List<TestQuarantine> entries) {
    // Each run gets the active names in a message or in a commit's trailers.
    public static final int MAX_ACTIVE_COUNT = 200;
    public static final int MAX_ACTIVE_NAME_CHARACTERS = 12_000;

    /** Each pair of a target and a test counts with both names. */
    public static final int MAX_ACTIVE_PAIR_CHARACTERS = 20_000;

    public static final TestQuarantines NONE = new TestQuarantines(List.of());

    public TestQuarantines {
        entries = List.copyOf(entries);
    }

    public Stream<TestQuarantine> streamActive() {
        return entries.stream().filter(TestQuarantine::isActive);
    }

    /** Returns the sorted names that the command of {@code build} gets. */
    public List<String> listTests(BuildId build) {
        return entries.stream()
                .filter(entry -> entry.coversBuild(build))
                .map(TestQuarantine::test)
                .sorted()
                .toList();
    }

    /** Returns the targets of those tests of {@link #listTests} that are not quarantined in all targets. */
    public Map<String, List<String>> getTargetsByTest(BuildId build) {
        return entries.stream()
                .filter(entry -> entry.coversBuild(build) && !entry.targets().isEmpty())
                .collect(Collectors.toMap(TestQuarantine::test, TestQuarantine::targets));
    }

    /** Returns whether the command of {@code build} was asked to ignore the failure of {@code test}. */
    public boolean coversTest(BuildId build, FailedTest test) {
        return entries.stream()
                .anyMatch(entry -> entry.coversBuild(build)
                        && entry.test().equals(test.name())
                        && entry.coversTarget(test.target()));
    }

    /** Returns the active quarantines that are due to end at {@code timeMs}. */
    public List<TestQuarantine> listExpired(long timeMs) {
        return entries.isEmpty()
                ? List.of()
                : streamActive().filter(entry -> entry.untilMs() <= timeMs).toList();
    }

    /** Returns whether the failure of {@code build} may be that of a test that was quarantined after its funding. */
    public boolean mayExplainFailure(BuildId build, TestResults results) {
        return entries.stream().anyMatch(entry -> entry.firstBuild().isAfter(build) && entry.mayHaveFailedIn(results));
    }

    /** Returns whether the pass of {@code build} may have needed a quarantine that has ended. */
    public boolean mayVoidPass(BuildId build, TestResults results) {
        return entries.stream()
                .anyMatch(entry -> !entry.isActive() && entry.coversBuild(build) && entry.mayHaveFailedIn(results));
    }
}
