package io.mergeq.coordinator.control;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Digests of the replicated state at log indexes that every replica selects alike: the first entry of each interval of queue
 * time, and each entry with a {@link #REQUEST}. A digest covers what decides verdicts and slots, but not how that is stored. Any thread may read.
 */
final class StateDigests {
    /** Replicas compare only digests of the same version. Increase it with every change to this class's results. */
    static final int VERSION = 1;

    static final long INTERVAL_MS = 30_000;
    /** Commands that have no effect. */
    static final List<Command> REQUEST = List.of(new Command.AdvanceTime(), new Command.AdvanceTime());

    private static final int RETAINED_COUNT = 64;

    private final NavigableMap<Long, Long> digestsByIndex = new ConcurrentSkipListMap<>();

    private record FinalCount(long count) {}

    /** Returns whether the entry that advanced the queue's time from {@code previousTimeMs} to {@code timeMs} has a digest. */
    static boolean isDigestDue(long previousTimeMs, long timeMs) {
        return timeMs / INTERVAL_MS != previousTimeMs / INTERVAL_MS;
    }

    static boolean containsRequest(List<Command> commands) {
        return Collections.indexOfSubList(commands, REQUEST) >= 0;
    }

    /** Lists the immutable values that a digest covers. Hashing them takes most of the time, and needs no access to the store. */
    static List<@Nullable Object> captureValues(QueueStore store) {
        QueueView queue = store.getView();
        List<@Nullable Object> values = new ArrayList<>();
        Collections.addAll(
                values,
                queue.getRulesVersion(),
                store.getHistory().getLastEventSequence(),
                queue.getTimeMs(),
                queue.getNextSequence(),
                queue.getLastBuildId(),
                queue.getControlVersion(),
                queue.getLedger().getBudget(),
                queue.getLandingPause() != null,
                queue.getMainline().getCommit());
        addFinalCounts(values, queue);
        for (WorkerSession session : queue.getLedger().getSessions()) {
            Collections.addAll(
                    values,
                    session.id(),
                    session.suspected(),
                    queue.getLedger().getCluster().getSessionRuns(session.id()).size());
        }
        addChanges(values, queue);
        // A cluster with one queue keeps the digests of earlier releases.
        for (QueueView other : queue.getCluster().getQueues()) {
            if (!other.getName().equals(QueueName.DEFAULT)) {
                Collections.addAll(
                        values,
                        other.getName(),
                        other.getSettings().maxSlots(),
                        other.getNextSequence(),
                        other.getLandingPause() != null,
                        other.getMainline().getCommit());
                addFinalCounts(values, other);
                addChanges(values, other);
            }
        }
        return values;
    }

    private static void addFinalCounts(List<@Nullable Object> values, QueueView queue) {
        for (FinalState finalState : FinalState.values()) {
            values.add(new FinalCount(queue.getFinalCount(finalState)));
        }
    }

    private static void addChanges(List<@Nullable Object> values, QueueView queue) {
        for (PendingChange change : queue.getPendingAndHeldChanges()) {
            Collections.addAll(
                    values,
                    change.getId(),
                    change.getSpec().targets().size(),
                    change.getHoldReason(),
                    change.isUrgent());
            values.addAll(change.getBuildRecords());
            Optional.ofNullable(change.findSeparationReason()).ifPresent(values::add);
        }
    }

    /** Records and returns the digest of {@code values}, which were captured after entry {@code index}. */
    long recordDigest(long index, List<@Nullable Object> values) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (Object value : values) {
            if (value instanceof BuildRecord build) {
                putValues(
                        hasher,
                        build.spec().id(),
                        build.spec().session(),
                        build.state(),
                        build.result(),
                        build.isContradicted());
            } else if (value instanceof FinalCount finalCount) {
                hasher.putLong(finalCount.count());
            } else {
                putValues(hasher, value);
            }
        }
        long digest = hasher.hash().asLong();
        digestsByIndex.put(index, digest);
        if (digestsByIndex.size() > RETAINED_COUNT) {
            digestsByIndex.pollFirstEntry();
        }
        return digest;
    }

    Optional<Long> findDigest(long index) {
        return Optional.ofNullable(digestsByIndex.get(index));
    }

    private static void putValues(Hasher hasher, @Nullable Object... values) {
        for (Object value : values) {
            hasher.putUnencodedChars(String.valueOf(value)).putChar('\0');
        }
    }
}
