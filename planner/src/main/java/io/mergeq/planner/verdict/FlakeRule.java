package io.mergeq.planner.verdict;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.List;

/**
 * Decides whether flakes can explain the failures of a change or of a check. It counts the passes of a change's dependents with
 * their failures, because among so many builds some always flake. See journal/flaky-tests.md.
 */
public final class FlakeRule {
    /** The accepted probability that a valid change has the failures that suffice. */
    private static final double MAX_ERROR_PROBABILITY = 1e-4;

    /** In a queue of at most this length, further builds delay so few changes that any test is treated as possibly flaky. */
    private static final int MAX_SHORT_QUEUE_LENGTH = 8;

    /** The rate at which a verdict needs three failures. In a long queue, most false rejections are for tests that seldom run. */
    private static final double SELDOM_RUN_TEST_RATE = 0.04;

    /** In a short queue, the least rate of a test that has passed and failed for one change, unless its history speaks for an intermittent defect. */
    private static final double MIXED_RESULTS_RATE = 0.3;

    /** This many failures suffice even if they are of different tests, or alternate with passes. */
    private static final int MAX_FAILURE_COUNT = 24;

    private final QueueView queue;
    private final FlakeRates rates;

    FlakeRule(QueueView queue, FlakeRates rates) {
        this.queue = queue;
        this.rates = rates;
    }

    /** Returns whether each test that has failed {@code failure}, one of {@code failures}, may have only flaked so far. */
    boolean mayBeFlake(BuildFailure failure, CountedFailures failures) {
        List<FailedTest> tests = listCauses(failure.build().getRecord());
        return !tests.isEmpty()
                && BuildFailure.hasFailedCommand(failure.build())
                && failures.own.size() < MAX_FAILURE_COUNT
                && tests.stream()
                        .allMatch(test -> computeFlakeProbability(test, failures) > MAX_ERROR_PROBABILITY
                                && computeTargetFlakeProbability(test.target(), failures) > MAX_ERROR_PROBABILITY);
    }

    /** Returns at most how often flakes fail a build as they would have failed {@code build}, or 0 if it has another cause. */
    public double estimateFlakeRate(BuildRecord build) {
        return listCauses(build).stream().mapToDouble(this::estimateRate).min().orElse(0);
    }

    /** Returns the tests that have failed {@code build} if nothing else has, as far as its reports tell, and otherwise none. */
    private List<FailedTest> listCauses(BuildRecord build) {
        List<FailedTest> tests = build.listFailedTests();
        if (tests.isEmpty()
                || build.isTimeout()
                || tests.stream().anyMatch(test -> test.name().isEmpty())
                || !build.failedTargets().stream()
                        .allMatch(target -> tests.stream()
                                .anyMatch(test ->
                                        test.target().isEmpty() || test.target().equals(target)))) {
            return List.of();
        }
        List<FailedTest> otherTests = tests.stream()
                .filter(test -> !queue.getControls()
                        .testQuarantines()
                        .coversTest(build.spec().id(), test))
                .toList();
        // A quarantined test is the cause only if the command ignores the quarantine.
        return otherTests.isEmpty() ? tests : otherTests;
    }

    private double computeFlakeProbability(FailedTest test, CountedFailures failures) {
        double rate = estimateRate(test, failures.getChange());
        long failureCount = failures.own.stream()
                .filter(failure ->
                        failure.build().getRecord().listFailedTests().stream().anyMatch(test::isSameTest))
                .count();
        if (rate == 0) {
            // Otherwise the failures of a known flaky test would count as repetitions of this one.
            boolean needsRepetition = hasFailedFlakyTest(failures)
                    && failureCount + failures.countDependentRuns(test).failureCount() < 2;
            return needsRepetition ? 1 : 0;
        }
        long passCount = countPasses(failures.getChange(), test.target());
        if (passCount > 0 && isQueueShort() && rates.hasFewRuns(test)) {
            rate = Math.max(rate, MIXED_RESULTS_RATE);
        }
        double probability = computeBinomialTail(failureCount, passCount, rate);
        if (probability <= MAX_ERROR_PROBABILITY) {
            return probability;
        }
        // On a busy target, the dependents that would wait for further builds have already run the test many times.
        ChangeFailures.TestRuns others = failures.countDependentRuns(test);
        return computeBinomialTail(failureCount + others.failureCount(), passCount + others.passCount(), rate);
    }

    /** Counts the failures of all tests of {@code target} together, because the name of a test may differ in each build. */
    private double computeTargetFlakeProbability(String target, CountedFailures failures) {
        long failureCount = failures.own.stream()
                .filter(failure -> listCauses(failure.build().getRecord()).stream()
                        .anyMatch(test -> test.target().equals(target)))
                .count();
        long passCount = countPasses(failures.getChange(), target);
        return computeBinomialTail(
                failureCount,
                passCount,
                Math.max(rates.estimateTargetRate(target), passCount > 0 ? MIXED_RESULTS_RATE : 0));
    }

    /** Counts the passes of {@code change} that are not refuted on {@code target}, or on any target if that is empty. */
    static long countPasses(PendingChange change, String target) {
        return change.getConclusiveBuilds().stream()
                .map(Build::getRecord)
                .filter(build -> hasPassedOn(build, target))
                .count();
    }

    private boolean hasFailedFlakyTest(CountedFailures failures) {
        return failures.own.stream()
                .flatMap(failure -> listCauses(failure.build().getRecord()).stream())
                .anyMatch(test -> rates.estimateKnownRate(test) > 0);
    }

    /** A further build of a change on which no other depends delays no landing. */
    private double estimateRate(FailedTest test, PendingChange change) {
        double rate = estimateRate(test);
        return rate == 0 && rates.hasFewRuns(test) && change.getDependents().isEmpty() ? SELDOM_RUN_TEST_RATE : rate;
    }

    /** Any test may have its first flakes, but further builds against that are worth their time only if few changes wait for them. */
    private double estimateRate(FailedTest test) {
        double knownRate = rates.estimateKnownRate(test);
        return knownRate == 0 && isQueueShort() ? rates.estimateUnknownRate(test) : knownRate;
    }

    private boolean isQueueShort() {
        return queue.countPendingAndHeldChanges() <= MAX_SHORT_QUEUE_LENGTH;
    }

    private static boolean hasPassedOn(BuildRecord build, String target) {
        return build.result() == BuildResult.PASSED
                && !(target.isEmpty() ? build.isContradicted() : build.isContradictedOn(target))
                && !build.spec().listReusedTargets().contains(target);
    }

    /** Returns the probability that {@code failureCount} failures occur with at most {@code passCount} passes before the last. */
    private static double computeBinomialTail(long failureCount, long passCount, double rate) {
        double term = Math.pow(rate, (double) failureCount);
        double sum = term;
        for (long count = 1; count <= passCount; count++) {
            term *= (1 - rate) * (failureCount + count - 1) / count;
            sum += term;
        }
        return sum;
    }
}
