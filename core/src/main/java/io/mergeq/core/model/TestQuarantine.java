package io.mergeq.core.model;

import org.jspecify.annotations.Nullable;

/**
 * An operator's request that build commands leave the failures of {@code test} out of their exit status.
 *
 * @param firstBuild the lowest id of a build that gets {@code test} in its list
 * @param endBuild the lowest later id of a build that does not get it, or null until the quarantine has ended
 */
public record TestQuarantine(
        String test,
        String reason,
        String actor,
        long untilMs,
        BuildId firstBuild,
        @Nullable BuildId endBuild) {
    public boolean isActive() {
        return endBuild == null;
    }

    public boolean coversBuild(BuildId build) {
        return !firstBuild.isAfter(build) && (endBuild == null || endBuild.isAfter(build));
    }

    public TestQuarantine withEnd(BuildId nextBuild) {
        return new TestQuarantine(test, reason, actor, untilMs, firstBuild, nextBuild);
    }

    /** Returns false only if {@code results} show that {@code test} did not fail. */
    boolean mayHaveFailedIn(TestResults results) {
        return !results.listsAllFailures()
                || results.failedTests().stream().map(FailedTest::name).anyMatch(test::equals);
    }
}
