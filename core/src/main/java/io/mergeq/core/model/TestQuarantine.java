package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request that build commands leave the failures of {@code test} out of their exit status.
 *
 * @param targets the sorted targets in which {@code test} is quarantined, or none for all
 * @param firstBuild the lowest id of a build that gets {@code test} in its list
 * @param endBuild the lowest later id of a build that does not get it, or null until the quarantine has ended
 */
public record TestQuarantine(
        String test,
        String reason,
        String actor,
        long untilMs,
        BuildId firstBuild,
        @Nullable BuildId endBuild,
        List<String> targets) {
    public TestQuarantine {
        targets = List.copyOf(targets);
    }

    public boolean isActive() {
        return endBuild == null;
    }

    public boolean coversBuild(BuildId build) {
        return !firstBuild.isAfter(build) && (endBuild == null || endBuild.isAfter(build));
    }

    /** A failure without a target comes from a command that cannot tell targets apart. */
    boolean coversTarget(String target) {
        return targets.isEmpty() || target.isEmpty() || targets.contains(target);
    }

    public TestQuarantine withEnd(BuildId nextBuild) {
        return new TestQuarantine(test, reason, actor, untilMs, firstBuild, nextBuild, targets);
    }

    /** Returns false only if {@code results} show that {@code test} failed in no target. A command may ignore {@code targets}. */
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
