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
                || results.failedTests().stream().map(FailedTest::name).anyMatch(this::mayDenoteTest);
    }

    /** A worker replaces the value of a secret variable in {@code reportedName} with {@code $NAME}. */
    private boolean mayDenoteTest(String reportedName) {
        int maskIndex = reportedName.indexOf('$');
        return maskIndex < 0 ? test.equals(reportedName) : test.startsWith(reportedName.substring(0, maskIndex));
    }
}
