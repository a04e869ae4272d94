package io.mergeq.core.ledger;

import io.mergeq.core.queue.ChangeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker reports when a build has stopped.
 *
 * @param failedTargets the targets that a failed build names: none, one or several
 * @param message a short explanation for users, or empty
 * @param hintedChanges the changes that modified the files which a failed build's errors name, the most probable cause
 *     first. The build controls them, so they may guide the planner but never a verdict, and an id may be of any change
 *     or of none. They are stored from rules version 3 on
 * @param addedDependencies the targets on which the head's depend in the build's tree, but not on the mainline. The coordinator
 *     sets them for a failed or lost build, from rules version 4 on
 */
public record BuildReport(
        BuildResult result,
        List<String> failedTargets,
        String message,
        @Nullable MergeFailure mergeFailure,
        List<ChangeId> hintedChanges,
        List<String> addedDependencies) {
    /** Further hints are dropped. This limit and the next are part of rules version 3. */
    public static final int MAX_HINT_COUNT = 8;

    /** The report of a build that its worker's shutdown aborted. It is stored as lost, with the same message. */
    public static final BuildReport WORKER_SHUTDOWN =
            new BuildReport(BuildResult.CANCELLED, List.of(), "the worker shut down");

    /** The start of the message of a build that was stopped at its timeout. It is part of rules version 4. */
    public static final String TIMEOUT_MESSAGE_PREFIX = "the command exceeded its timeout of ";

    /** The report of a build that its worker aborted because the lease had lapsed. It is part of rules version 4. */
    public static final BuildReport SESSION_END =
            new BuildReport(BuildResult.LOST, List.of(), "the worker's session ended");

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
        this(result, failedTargets, message, mergeFailure, hintedChanges, List.of());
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

    /** Returns whether this is {@link #WORKER_SHUTDOWN} or its stored form, which only the message identifies. */
    public boolean isWorkerShutdown() {
        return message.equals(WORKER_SHUTDOWN.message);
    }

    public boolean isTimeout() {
        return result == BuildResult.FAILED && message.startsWith(TIMEOUT_MESSAGE_PREFIX);
    }

    public BuildReport withFailedTargets(List<String> targets) {
        return new BuildReport(result, targets, message, mergeFailure, hintedChanges, addedDependencies);
    }

    public BuildReport withHints(List<ChangeId> hints) {
        return new BuildReport(result, failedTargets, message, mergeFailure, hints, addedDependencies);
    }

    public BuildReport withAddedDependencies(List<String> targets) {
        return new BuildReport(result, failedTargets, message, mergeFailure, hintedChanges, targets);
    }
}
