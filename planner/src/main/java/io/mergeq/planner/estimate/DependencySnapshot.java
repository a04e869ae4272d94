package io.mergeq.planner.estimate;

import io.mergeq.core.PendingChange;
import io.mergeq.core.QueueView;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.planner.Planner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of one pending change and its nearest transitive dependencies.
 *
 * @param nodes in queue order, so the change itself is the last
 * @param slotCount the number of builds that the budget and the workers allow at once
 * @param truncated whether dependencies were omitted to bound the work
 */
public record DependencySnapshot(List<Node> nodes, int slotCount, boolean truncated) {
    /**
     * One pending change.
     *
     * @param dependencies indexes into {@code nodes}
     * @param paths its running and passed builds that can land it
     * @param backlogCount the number of earlier changes that await a build, less the free slots
     * @param durationMs the duration of a passed build
     */
    public record Node(
            ChangeSpec spec,

            double landProbability,
            List<Integer> dependencies,
            List<PathBuild> paths,
            int backlogCount,
            @Nullable Long durationMs,
            boolean hasFailedBuild) {
        public boolean isLikelyToLand() {
            return landProbability >= 0.5;
        }
    }

    /** A running or passed build. {@code omittedDependencies} are the indexes of the nodes that it assumes not to land. */
    public record PathBuild(long fundedAtMs, boolean passed, List<Integer> omittedDependencies) {}

    /** Copies {@code change}, which must not be held. Call it on the thread that applies commands. */
    public static DependencySnapshot captureChange(QueueView queue, Planner planner, PendingChange change) {
        return new SnapshotBuilder(queue, planner).buildSnapshot(change);
    }

    public Node getHead() {
        return nodes.get(nodes.size() - 1);
    }
}
