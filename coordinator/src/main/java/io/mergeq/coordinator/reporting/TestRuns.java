package io.mergeq.coordinator.reporting;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.Verdict;
import io.mergeq.planner.verdict.Flakes;
import java.util.ArrayList;
import java.util.List;

/**
 * What the ranking of tests needs of one final change. Its size is bounded.
 *
 * @param passedAtMs the end of the build that landed the change, or 0
 */
record TestRuns(String change, long acceptedAtMs, long resolvedAtMs, long passedAtMs, List<Run> runs) {
    private static final int MAX_RUN_COUNT = 32;
    private static final int MAX_FAILURE_CHARACTERS = 4_000;

    /**
     * One build.
     *
     * @param targets the first of those that it ran, sorted
     * @param failureCount the number of its failures, including those that {@code failures} omits
     */
    record Run(
            long fundedAtMs,
            long endedAtMs,
            long slotMs,
            boolean hasPassed,
            List<String> targets,
            List<Failure> failures,
            int failureCount) {}

    /** What the outcome of a change shows about one failure of a test. */
    enum Cause {
        /** The same tree has landed. */
        FLAKE,
        /** The change has not landed, and the build's assumptions were not refuted. */
        OWN_DEFECT,
        UNKNOWN
    }

    record Failure(String test, String target, Cause cause) {}

    static TestRuns of(ChangeOutcome outcome) {
        List<Run> runs = new ArrayList<>();
        int characterCount = 0;
        for (BuildRecord build :
                Flakes.listTestedBuilds(outcome).stream().limit(MAX_RUN_COUNT).toList()) {
            List<FailedTest> tests = build.listFailedTests();
            List<Failure> failures = new ArrayList<>();
            for (FailedTest test : tests) {
                characterCount += test.name().length() + test.target().length();
                if (!test.name().isEmpty() && characterCount <= MAX_FAILURE_CHARACTERS) {
                    failures.add(new Failure(test.name(), test.target(), classifyFailure(build, test, outcome)));
                }
            }
            List<String> targets = Flakes.listExecutedTargets(build, outcome);
            runs.add(new Run(
                    build.spec().fundedAtMs(),
                    outcome.getEndMs(build),
                    outcome.computeSlotTimeMs(build),
                    build.result() == BuildResult.PASSED,
                    targets.size() > OutcomeDigest.MAX_TARGETS
                            ? List.copyOf(targets.subList(0, OutcomeDigest.MAX_TARGETS))
                            : targets,
                    List.copyOf(failures),
                    tests.size()));
        }
        long passedAtMs = outcome.builds().stream()
                .filter(build -> outcome.verdict() instanceof Verdict.Landed landed
                        && build.spec().id().equals(landed.build()))
                .mapToLong(build -> outcome.getEndMs(build))
                .findFirst()
                .orElse(0);
        return new TestRuns(
                outcome.spec().id().value(),
                outcome.acceptedAtMs(),
                outcome.resolvedAtMs(),
                passedAtMs,
                List.copyOf(runs));
    }

    private static Cause classifyFailure(BuildRecord build, FailedTest test, ChangeOutcome outcome) {
        if (Flakes.hasLandedTree(build, test.target(), outcome)) {
            return Cause.FLAKE;
        }
        return outcome.isLanded() || build.isContradicted() ? Cause.UNKNOWN : Cause.OWN_DEFECT;
    }
}
