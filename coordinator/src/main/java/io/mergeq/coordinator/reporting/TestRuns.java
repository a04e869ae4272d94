package io.mergeq.coordinator.reporting;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.TestResults;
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
     * @param listedTargets those of {@code targets} whose failures are all in {@code failures}. A failed build omits the tolerated
     *     failures of its passed targets
     */
    record Run(
            long fundedAtMs,
            long endedAtMs,
            long slotMs,
            boolean hasPassed,
            List<String> targets,
            List<Failure> failures,
            int failureCount,
            List<String> listedTargets) {
        /** Returns whether a test of {@code testTargets}, or of any target if that is empty, has passed unless it is in {@code failures}. */
        boolean provesPass(List<String> testTargets) {
            return testTargets.isEmpty()
                    ? hasPassed && !listedTargets.isEmpty()
                    : TargetSet.intersectsSorted(testTargets, listedTargets);
        }
    }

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
            List<String> allTargets = Flakes.listExecutedTargets(build, outcome);
            List<String> targets = allTargets.size() > OutcomeDigest.MAX_TARGETS
                    ? List.copyOf(allTargets.subList(0, OutcomeDigest.MAX_TARGETS))
                    : allTargets;
            boolean isTruncated =
                    characterCount > MAX_FAILURE_CHARACTERS || tests.size() >= TestResults.MAX_FAILED_TEST_COUNT;
            runs.add(new Run(
                    build.spec().fundedAtMs(),
                    outcome.getEndMs(build),
                    outcome.computeSlotTimeMs(build),
                    build.result() == BuildResult.PASSED,
                    targets,
                    List.copyOf(failures),
                    tests.size(),
                    isTruncated && !tests.isEmpty() ? List.of() : selectListedTargets(build, targets)));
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

    private static List<String> selectListedTargets(BuildRecord build, List<String> targets) {
        if (build.result() == BuildResult.PASSED) {
            return targets;
        }
        return build.getTestResults().listsAllFailures()
                ? targets.stream().filter(build.failedTargets()::contains).toList()
                : List.of();
    }

    private static Cause classifyFailure(BuildRecord build, FailedTest test, ChangeOutcome outcome) {
        if (Flakes.hasLandedTree(build, test.target(), outcome)) {
            return Cause.FLAKE;
        }
        return outcome.isLanded() || build.isContradicted() ? Cause.UNKNOWN : Cause.OWN_DEFECT;
    }
}
