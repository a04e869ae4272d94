package io.mergeq.planner.verdict;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.BuildFailure;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The targets that recent checks of the mainline have reported as passed. A command may skip a target that it runs only
 * through another, such as a member of a test suite. So if reports name a failed target, and its check does not report it,
 * the verdict needs checks of all targets of the failed build. A check from before a restart counts as one without reports.
 */
public final class CheckReports {
    private static final int MAX_CHECK_COUNT = 4 * AttributionView.MAX_FINISHED_CHECKS;

    /** In order of completion. Each list is sorted. */
    private final Map<BuildId, List<String>> passedTargetsByCheck = new LinkedHashMap<>();

    CheckReports() {}

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFinished finished
                && finished.build().kind() == BuildKind.MAINLINE_CHECK
                && finished.report().result() == BuildResult.PASSED) {
            TestResults results = finished.report().testResults();
            // A target with a tolerated failure has run too.
            passedTargetsByCheck.put(
                    finished.build().id(),
                    Stream.concat(
                                    results.passedTargets().stream(),
                                    results.failedTests().stream().map(FailedTest::target))
                            .sorted()
                            .toList());
            if (passedTargetsByCheck.size() > MAX_CHECK_COUNT) {
                passedTargetsByCheck.remove(
                        passedTargetsByCheck.keySet().iterator().next());
            }
        }
    }

    /** Returns {@code failure}, or one on all targets of its build if the passed ones of {@code checks} may have skipped a failed target. */
    public BuildFailure widenIfSkipped(BuildFailure failure, Collection<AttributionCheck> checks) {
        for (FailedTest test : failure.build().getRecord().getTestResults().failedTests()) {
            if (failure.namedTargets().contains(test.target()) && mayBeSkipped(failure, test.target(), checks)) {
                return new BuildFailure(failure.build(), List.of());
            }
        }
        return failure;
    }

    private boolean mayBeSkipped(BuildFailure failure, String target, Collection<AttributionCheck> checks) {
        boolean hasPassedCheck = false;
        for (AttributionCheck check : checks) {
            if (check.passedAtMs() != 0 && failure.precedesCheck(check) && check.coversTarget(target)) {
                if (Collections.binarySearch(passedTargetsByCheck.getOrDefault(check.build(), List.of()), target)
                        >= 0) {
                    return false;
                }
                hasPassedCheck = true;
            }
        }
        return hasPassedCheck;
    }
}
