package io.mergeq.replication;

import java.nio.file.Path;
import java.time.Duration;

/**
 * Storage and timing of a Raft node.
 *
 * @param directory holds the log, the vote and the snapshots; created if absent
 * @param snapshotInterval the longest time between snapshots while entries are applied
 * @param snapshotEntryCount the number of applied entries that triggers a snapshot earlier
 * @param demotionTimeout how long a voter may leave polls unanswered before the leader makes it a learner. It also scales
 *     the times after which a leader gives way to a voter with a faster disk or more {@link Remotes}
 * @param requiresState whether the cluster is known not to be new, so that it must not start with every log empty
 */
public record RaftLogOptions(
        Path directory,
        Duration electionTimeout,
        Duration snapshotInterval,
        int snapshotEntryCount,
        Duration demotionTimeout,
        boolean requiresState) {
    /** Returns the production settings. */
    public static RaftLogOptions createDefault(Path directory) {
        return new RaftLogOptions(
                directory, Duration.ofMillis(600), Duration.ofMinutes(10), 20_000, Duration.ofSeconds(5), false);
    }
}
