package io.mergeq.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a run's test reports. This is also their stored format. Submitted code controls every string.
 *
 * @param targets the targets whose result was reported, the failed ones first
 * @param tests in the order of {@link TestResult}
 * @param omittedCount the number of further targets and tests
 * @param error why the worker refused the reports. The lists then have only the failures that it had read before
 */
public record BuildTests(
        List<Target> targets,
        List<Test> tests,
        int omittedCount,
        @Nullable String error) {
    public static final BuildTests EMPTY = new BuildTests(List.of(), List.of(), 0, null);

    /** The limits on the JSON of the elements of each list. */
    private static final int MAX_TARGET_BYTES = 256 << 10;

    private static final int MAX_TEST_BYTES = 768 << 10;
    private static final int MAX_NAME_LENGTH = 500;
    private static final int MAX_MESSAGE_LENGTH = 1_000;

    public BuildTests {
        targets = copyElements("targets", targets);
        tests = copyElements("tests", tests);
        if (omittedCount < 0) {
            throw ApiException.forField("omitted_count", "must not be negative, got " + omittedCount);
        }
    }

    /** How a target ended. */
    public enum TargetResult {
        FAILED,
        PASSED
    }

    /** How a test ended. */
    public enum TestResult {
        FAILED,
        /** It failed, and passed when the test runner repeated it. */
        FLAKY,
        PASSED,
        SKIPPED
    }

    /** The result of one target. */
    public record Target(String name, TargetResult result) {
        public Target {
            TextChecks.checkLine("name", name, ApiLimits.MAX_TARGET_LENGTH);
            requireResult(result);
        }
    }

    /** The result of one test. {@code target} is absent if its report belongs to none. */
    public record Test(
            @Nullable String target,
            String name,
            TestResult result,
            long durationMs,
            @Nullable String message) {
        public Test {
            if (target != null) {
                TextChecks.checkLine("target", target, ApiLimits.MAX_TARGET_LENGTH);
            }
            TextChecks.checkLine("name", name, MAX_NAME_LENGTH);
            requireResult(result);
            if (message != null) {
                TextChecks.checkText("message", message, MAX_MESSAGE_LENGTH);
            }
        }
    }

    /** Returns the distinct {@code targets} and {@code tests}, failures first, as far as they fit in 1 MiB. */
    public static BuildTests collectResults(List<Target> targets, List<Test> tests, int omittedCount) {
        List<Target> sortedTargets = targets.stream()
                .distinct()
                .sorted(Comparator.comparing(Target::result))
                .toList();
        List<Test> sortedTests = tests.stream()
                .distinct()
                .sorted(Comparator.comparing(Test::result))
                .toList();
        List<Target> keptTargets = limitSize(sortedTargets, MAX_TARGET_BYTES);
        List<Test> keptTests = limitSize(sortedTests, MAX_TEST_BYTES);
        long droppedCount = (long) sortedTargets.size() - keptTargets.size() + sortedTests.size() - keptTests.size();
        return new BuildTests(
                keptTargets, keptTests, (int) Math.min(Integer.MAX_VALUE, omittedCount + droppedCount), null);
    }

    /** Returns the union with {@code other}, which may be a copy or a further upload. Its {@link #omittedCount} is a lower bound. */
    public BuildTests mergeResults(BuildTests other) {
        return collectResults(
                        Stream.concat(targets.stream(), other.targets.stream()).toList(),
                        Stream.concat(tests.stream(), other.tests.stream()).toList(),
                        Math.max(omittedCount, other.omittedCount))
                .withError(error == null ? other.error : error);
    }

    public boolean hasFailure() {
        return targets.stream().anyMatch(target -> target.result() == TargetResult.FAILED)
                || tests.stream().anyMatch(test -> test.result() == TestResult.FAILED);
    }

    public BuildTests withError(@Nullable String newError) {
        return new BuildTests(targets, tests, omittedCount, newError);
    }

    private static <T> List<T> limitSize(List<T> elements, int maxBytes) {
        List<T> kept = new ArrayList<>();
        int byteCount = 0;
        for (T element : elements) {
            byteCount += ApiJson.formatJson(element).getBytes(UTF_8).length + 1;
            if (byteCount > maxBytes) {
                break;
            }
            kept.add(element);
        }
        return kept;
    }

    private static <T> List<T> copyElements(String field, @Nullable List<T> elements) {
        if (elements == null || elements.stream().anyMatch(element -> element == null)) {
            throw ApiException.forField(field, "must be an array of objects");
        }
        return List.copyOf(elements);
    }

    private static void requireResult(@Nullable Object result) {
        if (result == null) {
            throw ApiException.forField("result", "is required");
        }
    }
}
