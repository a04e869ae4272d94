package io.mergeq.core.model;

/**
 * What the results of one connected worker say about it.
 *
 * @param lastPassedBuild the most recently funded build that passed on it, or {@link BuildId#UNKNOWN}
 */
public record WorkerHealth(BuildId lastPassedBuild, FailureStreak streak) {
    public static final WorkerHealth UNKNOWN = new WorkerHealth(BuildId.UNKNOWN, FailureStreak.EMPTY);

    public WorkerHealth withStreak(FailureStreak newStreak) {
        return new WorkerHealth(lastPassedBuild, newStreak);
    }
}
