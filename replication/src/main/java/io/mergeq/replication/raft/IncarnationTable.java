package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import io.mergeq.protocol.raft.Incarnations;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * The latest known process of each member. Every start claims a higher incarnation and registers it with all voters, which
 * from then on ignore that member's earlier processes. Every Raft message carries the table, so a learner knows it before it
 * votes. Two processes with one id therefore never both count in a quorum. Thread-safe.
 */
final class IncarnationTable {
    /** The incarnation of a removed member, which no process can exceed. */
    private static final long REMOVED = Long.MAX_VALUE;

    /** The time of a loss until a member with a log supplies it. Merging keeps the earlier time. */
    private static final long MISSING_TIME_MS = Long.MAX_VALUE;

    /** An incarnation is a start count followed by random bits, which order two processes that claim the same count. */
    private static final int RANDOM_BIT_COUNT = 32;

    private final String nodeId;
    private final StoredTable<Incarnations> table;
    private final Duration activityTimeout;
    private final Map<String, Long> lastActivityNanos = new ConcurrentHashMap<>();
    private final Set<String> lostIds = ConcurrentHashMap.newKeySet();
    private volatile long ownIncarnation;
    private volatile boolean refusedByPeer;

    IncarnationTable(String nodeId, Path directory, Duration activityTimeout) throws IOException {
        this.nodeId = nodeId;
        this.activityTimeout = activityTimeout;
        table = new StoredTable<>(
                directory.resolve("incarnations"), Incarnations.getDefaultInstance(), Incarnations.parser());
    }

    String getNodeId() {
        return nodeId;
    }

    Incarnations getEntries() {
        return table.getContent();
    }

    /** Returns this process's incarnation, or 0 before it has claimed one. */
    long getOwnIncarnation() {
        return ownIncarnation;
    }

    /** Returns whether {@code incarnation} is claimed, and no later one of {@code memberId} is known. */
    boolean isLatest(String memberId, long incarnation) {
        return incarnation > 0 && incarnation >= getEntries().getEntriesOrDefault(memberId, 0);
    }

    boolean isOwnIncarnationLatest() {
        return !refusedByPeer && isLatest(nodeId, ownIncarnation);
    }

    /** Returns whether the Raft requests of that process of {@code memberId} are refused. See {@link #recordFences}. */
    boolean isFenced(String memberId, long incarnation) {
        return incarnation <= getEntries().getFencedEntriesOrDefault(memberId, -1);
    }

    boolean isLatestProcessFenced(String memberId) {
        return isFenced(memberId, getEntries().getEntriesOrDefault(memberId, 0));
    }

    /**
     * Fences the latest known process of each of {@code memberIds}, which may have counted a vote or an acknowledgement that this
     * node has forgotten. Such a process steps down, and passes its restart gate again with a new incarnation.
     */
    void recordFences(Set<String> memberIds) {
        Incarnations entries = getEntries();
        mergeEntries(entries.toBuilder()
                .putAllFencedEntries(Maps.asMap(memberIds, memberId -> entries.getEntriesOrDefault(memberId, 0)))
                .build());
    }

    /** Records that a peer knows a later process with this node's id. */
    void recordRefusal() {
        refusedByPeer = true;
    }

    synchronized void claimIncarnation() {
        long startCount = (getEntries().getEntriesOrDefault(nodeId, 0) >> RANDOM_BIT_COUNT) + 1;
        long incarnation = (startCount << RANDOM_BIT_COUNT) | new SecureRandom().nextLong(1L << RANDOM_BIT_COUNT);
        mergeEntries(Incarnations.newBuilder().putEntries(nodeId, incarnation).build());
        ownIncarnation = incarnation;
    }

    /** Keeps the higher epoch and the higher incarnation of each member, on disk. */
    void mergeEntries(Incarnations others) {
        if (others.equals(getEntries())) {
            return;
        }
        synchronized (this) {
            table.replaceContent(Incarnations.newBuilder()
                    .putAllEntries(mergeField(others, Incarnations::getEntriesMap, Math::max))
                    .putAllFencedEntries(mergeField(others, Incarnations::getFencedEntriesMap, Math::max))
                    .putAllMajorityLossTimesMs(mergeField(others, Incarnations::getMajorityLossTimesMsMap, Math::min))
                    .putAllLossTimesMsByEpoch(mergeField(others, Incarnations::getLossTimesMsByEpochMap, Math::min))
                    .setEpoch(Math.max(getEpoch(), others.getEpoch()))
                    .build());
        }
    }

    /** See {@link io.mergeq.replication.ReplicatedLog#getEpoch}. */
    long getEpoch() {
        return getEntries().getEpoch();
    }

    void raiseEpoch() {
        raiseEpoch(Set.of(), Optional.empty());
    }

    /** Records that an operator has accepted the loss of a majority's disks, one of which was this node's. */
    void recordAcceptedLoss() {
        raiseEpoch(Set.of(), Optional.of(MISSING_TIME_MS));
    }

    /** Returns the epochs of {@link #recordAcceptedLoss} that still need {@link #recordLossTime}. */
    Set<Long> getEpochsWithoutLossTime() {
        return Maps.filterValues(getEntries().getLossTimesMsByEpochMap(), timeMs -> timeMs == MISSING_TIME_MS)
                .keySet();
    }

    void recordLossTime(Set<Long> epochs, long timeMs) {
        mergeEntries(Incarnations.newBuilder()
                .putAllLossTimesMsByEpoch(Maps.asMap(epochs, epoch -> timeMs))
                .build());
    }

    /**
     * Uses the wall clock, so that the new epoch also differs from one that every remaining disk has lost.
     *
     * @param lossTimeMs if present, the entries after it may have been lost with {@code lostIds}
     */
    synchronized void raiseEpoch(Set<String> lostIds, Optional<Long> lossTimeMs) {
        Incarnations.Builder update =
                Incarnations.newBuilder().setEpoch(Math.max(getEpoch() + 1, System.currentTimeMillis()));
        lossTimeMs.ifPresent(timeMs -> update.putLossTimesMsByEpoch(update.getEpoch(), timeMs)
                .putAllMajorityLossTimesMs(Maps.asMap(lostIds, memberId -> timeMs)));
        mergeEntries(update.build());
    }

    /** See {@link io.mergeq.replication.ReplicatedLog#findLossTimeMs}. */
    Optional<Long> findLossTimeMs(long epoch) {
        return Maps.filterKeys(getEntries().getLossTimesMsByEpochMap(), lossEpoch -> lossEpoch > epoch)
                .values()
                .stream()
                .min(Long::compare);
    }

    /** Fences every past and future process of {@code memberId}. */
    void recordRemoval(String memberId) {
        mergeEntries(Incarnations.newBuilder().putEntries(memberId, REMOVED).build());
    }

    Set<String> getRemovedIds() {
        return Maps.filterValues(getEntries().getEntriesMap(), incarnation -> incarnation == REMOVED)
                .keySet();
    }

    /** Removes {@code memberId} on an operator's declaration. See {@link ClusterRecovery}. */
    void recordLoss(String memberId) {
        recordRemoval(memberId);
        lostIds.add(memberId);
    }

    /** Returns the earliest time that {@link #raiseEpoch(Set, Optional)} has recorded for one of {@code memberIds}, on any member. */
    Optional<Long> findMajorityLossTimeMs(Set<String> memberIds) {
        return Maps.filterKeys(getEntries().getMajorityLossTimesMsMap(), memberIds::contains).values().stream()
                .min(Long::compare);
    }

    Set<String> getLostIds() {
        return Set.copyOf(lostIds);
    }

    /** Records that {@code memberId} has answered at its configured address, or has acted as the leader. */
    void recordActivity(String memberId) {
        lastActivityNanos.put(memberId, System.nanoTime());
    }

    boolean isActive(String memberId) {
        Long activityNanos = lastActivityNanos.get(memberId);
        return activityNanos != null && System.nanoTime() - activityNanos < activityTimeout.toNanos();
    }

    Optional<Throwable> findWriteFailure() {
        return table.findWriteFailure();
    }

    private <K extends Comparable<K>> Map<K, Long> mergeField(
            Incarnations others, Function<Incarnations, Map<K, Long>> field, BinaryOperator<Long> selector) {
        Map<K, Long> merged = new TreeMap<>(field.apply(getEntries()));
        field.apply(others).forEach((key, value) -> merged.merge(key, value, selector));
        return merged;
    }
}
