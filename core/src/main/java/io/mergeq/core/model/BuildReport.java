package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker reports when a build has stopped.
 *
 * @param failedTargets the targets that a failed build names: none, one or several
 * @param message a short explanation for users, or empty. No rule reads it
 * @param hintedChanges the changes that modified the files which a failed build's errors name, the most probable cause
 *     first. The build controls them, so they may guide the planner but never a verdict, and an id may be of any change
 *     or of none. They are stored from rules version 3 on
 * @param addedDependencies the targets on which the head's depend in the build's tree, but not on the mainline. The coordinator
 *     sets them for a failed or lost build, from rules version 4 on
 * @param hasPassedCheck whether the {@link BuildRequest#checkTargets} passed in the same slot after this failure or loss. It is
 *     stored from rules version 5 on
 * @param testResults stored from rules version 5 on
 */
public record BuildReport(
        BuildResult result,
        List<String> failedTargets,
        String message,
        @Nullable MergeFailure mergeFailure,
        List<ChangeId> hintedChanges,
        List<String> addedDependencies,
        boolean hasPassedCheck,
        StopReason stopReason,
        TestResults testResults) {
    /** Further hints are dropped. This limit and the next are part of rules version 3. */
    public static final int MAX_HINT_COUNT = 8;

    /** The report of a build that its worker's shutdown aborted. It is stored as lost. */
    public static final BuildReport WORKER_SHUTDOWN =
            createStopReport(BuildResult.CANCELLED, List.of(), "the worker shut down", StopReason.WORKER_SHUTDOWN);

    /** The report of a build that its worker aborted because the lease had lapsed. */
    public static final BuildReport SESSION_END =
            createStopReport(BuildResult.LOST, List.of(), "the worker's session ended", StopReason.SESSION_END);

    private static final int MAX_HINT_LENGTH = 200;

    public BuildReport {
        failedTargets = List.copyOf(failedTargets);
        addedDependencies = List.copyOf(addedDependencies);
        hintedChanges = result != BuildResult.FAILED || hintedChanges.isEmpty()
                ? List.of()
                : hintedChanges.stream()
                        .filter(id -> id.value().length() <= MAX_HINT_LENGTH)
                        .distinct()
                        .limit(MAX_HINT_COUNT)
                        .toList();
    }

    public BuildReport(
            BuildResult result,
            List<String> failedTargets,
            String message,
            @Nullable MergeFailure mergeFailure,
            List<ChangeId> hintedChanges) {
        this(
                result,
                failedTargets,
                message,
                mergeFailure,
                hintedChanges,
                List.of(),
                false,
                StopReason.NONE,
                TestResults.NONE);
    }

    public BuildReport(
            BuildResult result, List<String> failedTargets, String message, @Nullable MergeFailure mergeFailure) {
        this(result, failedTargets, message, mergeFailure, List.of());
    }

    public BuildReport(BuildResult result, List<String> failedTargets, String message) {
        this(result, failedTargets, message, null);
    }

    public static BuildReport of(BuildResult result) {
        return new BuildReport(result, List.of(), "");
    }

    /** Creates the report of a command that exceeded {@code timeout}, a duration as users write it. */
    public static BuildReport createTimeout(List<String> failedTargets, String timeout) {
        return createStopReport(
                BuildResult.FAILED,
                failedTargets,
                "the command exceeded its timeout of " + timeout,
                StopReason.TIMEOUT);
    }

    private static BuildReport createStopReport(
            BuildResult result, List<String> failedTargets, String message, StopReason reason) {
        return new BuildReport(
                result, failedTargets, message, null, List.of(), List.of(), false, reason, TestResults.NONE);
    }

    /** Returns the loss that this report stands for if its build had no cancel request. */
    public BuildReport toLoss() {
        return createStopReport(BuildResult.LOST, List.of(), message, stopReason);
    }

    public boolean isTimeout() {
        return stopReason == StopReason.TIMEOUT;
    }

    public BuildReport withFailedTargets(List<String> targets) {
        return new BuildReport(
                result,
                targets,
                message,
                mergeFailure,
                hintedChanges,
                addedDependencies,
                hasPassedCheck,
                stopReason,
                testResults);
    }

    public BuildReport withHints(List<ChangeId> hints) {
        return new BuildReport(
                result,
                failedTargets,
                message,
                mergeFailure,
                hints,
                addedDependencies,
                hasPassedCheck,
                stopReason,
                testResults);
    }

    public BuildReport withAddedDependencies(List<String> targets) {
        return new BuildReport(
                result,
                failedTargets,
                message,
                mergeFailure,
                hintedChanges,
                targets,
                hasPassedCheck,
                stopReason,
                testResults);
    }

    public BuildReport withPassedCheck(boolean hasPassed) {
        return new BuildReport(
                result,
                failedTargets,
                message,
                mergeFailure,
                hintedChanges,
                addedDependencies,
                hasPassed,
                stopReason,
                testResults);
    }

    public BuildReport withTestResults(TestResults results) {
        return new BuildReport(
                result,
                failedTargets,
                message,
                mergeFailure,
                hintedChanges,
                addedDependencies,
                hasPassedCheck,
                stopReason,
                results);
    }
}
