package io.mergeq.planner.attribution;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Learns how often runs with different start times fail together by chance, as on a busy CI or one whose results are read in batches. A
 * <i>cluster</i> is a sequence of failures that end together, and its size is the number of their distinct starts.
 */
final class CoincidenceHistory {
    private static final long RETENTION_MS = 3_600_000;
    private static final int MAX_CLUSTER_COUNT = 200;

    /** A size is rare while at most this share of the recent clusters, plus {@link #ALWAYS_RARE_COUNT}, has reached it. */
    private static final double RARE_SHARE = 0.03;

    private static final int ALWAYS_RARE_COUNT = 3;

    private record Cluster(long endedAtMs, int size) {}

    private final Deque<Cluster> clusters = new ArrayDeque<>();

    /** Records a failure at {@code timeMs}, after which the current cluster has {@code size}. With {@code isFirst}, it begins one. */
    void recordFailure(long timeMs, int size, boolean isFirst) {
        int previousSize =
                isFirst || clusters.isEmpty() ? 0 : clusters.removeLast().size();
        clusters.addLast(new Cluster(timeMs, Math.max(previousSize, size)));
        while (clusters.size() > MAX_CLUSTER_COUNT
                || timeMs - clusters.getFirst().endedAtMs() > RETENTION_MS) {
            clusters.removeFirst();
        }
    }

    boolean isRareSize(int size) {
        return size > 1
                && clusters.stream().filter(cluster -> cluster.size() >= size).count()
                        <= ALWAYS_RARE_COUNT + RARE_SHARE * clusters.size();
    }
}
