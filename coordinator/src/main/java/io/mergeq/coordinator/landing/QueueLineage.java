package io.mergeq.coordinator.landing;

import com.google.common.hash.Hashing;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.landing.FenceOwner;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** The name under which a queue owns its fence. It survives a restore, and differs for a queue that is removed and added again. */
public final class QueueLineage {
    private static final char SEPARATOR = '_';
    private static final int HASH_LENGTH = 12;

    private QueueLineage() {}

    public static String computeLineage(String clusterLineage, QueueName queue, long firstSequence) {
        if (queue.equals(QueueName.DEFAULT)) {
            return clusterLineage;
        }
        String hash = Hashing.sha256()
                .hashString(queue.value(), StandardCharsets.UTF_8)
                .toString();
        return clusterLineage + SEPARATOR + hash.substring(0, HASH_LENGTH) + SEPARATOR + firstSequence;
    }

    public static String getClusterLineage(String lineage) {
        int index = lineage.indexOf(SEPARATOR);
        return index < 0 ? lineage : lineage.substring(0, index);
    }

    /** Returns whether any queue of the cluster with {@code clusterLineage}, in any epoch, is {@code owner}. */
    public static boolean isOfCluster(FenceOwner owner, String clusterLineage) {
        return getClusterLineage(owner.lineage()).equals(clusterLineage);
    }

    /** Returns the lineage under which a restore holds the fence of a queue that its backup lacks. No queue has it. */
    public static String getPlaceholderLineage(String clusterLineage) {
        return clusterLineage + SEPARATOR + "restore";
    }

    /** Returns the existing queue of {@code cluster} that has {@code lineage}. */
    public static Optional<QueueName> findQueue(ClusterView cluster, String clusterLineage, String lineage) {
        return cluster.getQueues().stream()
                .filter(queue -> lineage.equals(clusterLineage)
                        || lineage.endsWith(SEPARATOR + Long.toString(queue.getFirstSequence())))
                .filter(queue ->
                        lineage.equals(computeLineage(clusterLineage, queue.getName(), queue.getFirstSequence())))
                .map(QueueView::getName)
                .findFirst();
    }
}
