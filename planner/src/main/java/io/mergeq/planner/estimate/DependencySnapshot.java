package io.mergeq.planner.estimate;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of some pending changes and their nearest transitive dependencies.
 *
 * @param nodes in queue order
 * @param slotCount the number of builds that the budget and the workers allow at once
 */
public record DependencySnapshot(List<Node> nodes, Map<ChangeId, Integer> indexesById, int slotCount) {
    /**
     * One pending change.
     *
     * @param dependencies indexes into {@code nodes}
     * @param paths its running builds that can land it, and its passed ones once it has all its required passes
     * @param backlogCount the number of earlier changes that await a build, less the free slots
     * @param durationMs the duration of a passed build
     * @param confirmationAtMs if it has a failed build, when another build should have repeated that failure
     * @param truncated whether transitive dependencies were omitted to bound the work
     */
    public record Node(
            ChangeSpec spec,

            List<Integer> dependencies,
            List<PathBuild> paths,
            int backlogCount,
            @Nullable Long durationMs,
            @Nullable Long confirmationAtMs,
            boolean truncated) {}

    /** A running or passed build. {@code omittedDependencies} are the indexes of the nodes that it assumes not to land. */
    public record PathBuild(long fundedAtMs, boolean passed, List<Integer> omittedDependencies) {}

    /** Copies {@code heads}, which must not be held. Call it on the thread that applies commands. */
    public static DependencySnapshot captureChanges(QueueView queue, List<PendingChange> heads) {
        return new SnapshotBuilder(queue).buildSnapshot(heads);
    }
}
