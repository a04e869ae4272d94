package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;

/**
 * How well a node could lead, apart from its links. A fitter node never reaches fewer remotes, so two nodes never prefer each other.
 *
 * @param remoteResults whether the node reaches each remote. It omits those without a recent probe
 */
record NodeFitness(long diskDelayMs, Map<String, Boolean> remoteResults) {
    private static final long SLOW_DISK_DELAY_MS = 500;

    /** The margin keeps disks that are alike, or shared, from causing elections. */
    private static final int MIN_DISK_SPEEDUP = 4;

    boolean hasSlowDisk() {
        return diskDelayMs >= SLOW_DISK_DELAY_MS;
    }

    Set<String> getUnreachedIds() {
        return Maps.filterValues(remoteResults, isReached -> !isReached).keySet();
    }

    boolean reachesRemote(String id) {
        return remoteResults.getOrDefault(id, false);
    }

    /** Returns whether this node reaches a remote that {@code leader} does not, or else has a much faster disk. */
    boolean hasAdvantageOver(NodeFitness leader) {
        return reachesFurtherRemote(leader)
                || (leader.hasSlowDisk() && MIN_DISK_SPEEDUP * diskDelayMs <= leader.diskDelayMs);
    }

    private boolean reachesFurtherRemote(NodeFitness leader) {
        return leader.getUnreachedIds().stream().anyMatch(this::reachesRemote);
    }

    /** Returns whether this node has an advantage, and reaches each of {@code remoteIds} that {@code leader} may reach. */
    boolean isFitterThan(NodeFitness leader, Set<String> remoteIds) {
        return hasAdvantageOver(leader)
                && remoteIds.stream()
                        .allMatch(id ->
                                reachesRemote(id) || leader.getUnreachedIds().contains(id));
    }
}
