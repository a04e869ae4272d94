package io.mergeq.coordinator.control;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.QueueView;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.PendingChange;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Digests of the replicated state at log indexes that every replica selects alike: the first entry of each interval of queue
 * time. A digest covers what decides verdicts and slots, but not how that is stored. Any thread may read.
 */
final class StateDigests {
    /** Replicas compare only digests of the same version. Increase it with every change to this class's results. */
    static final int VERSION = 1;

    static final long INTERVAL_MS = 30_000;
    private static final int RETAINED_COUNT = 16;

    private final NavigableMap<Long, Long> digestsByIndex = new ConcurrentSkipListMap<>();

    /** Records the digest of {@code store} after entry {@code index} if one is due, and returns whether it was. */
    boolean recordDueDigest(long index, long previousTimeMs, QueueStore store) {
        if (store.getView().getTimeMs() / INTERVAL_MS == previousTimeMs / INTERVAL_MS) {
            return false;
        }
        digestsByIndex.put(
                index, computeDigest(store.getView(), store.getHistory().getLastEventSequence()));
        if (digestsByIndex.size() > RETAINED_COUNT) {
            digestsByIndex.pollFirstEntry();
        }
        return true;
    }

    Optional<Long> findDigest(long index) {
        return Optional.ofNullable(digestsByIndex.get(index));
    }

    private static long computeDigest(QueueView queue, long eventCount) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        putValues(
                hasher,
                queue.getRulesVersion(),
                eventCount,
                queue.getTimeMs(),
                queue.getNextSequence(),
                queue.getLastBuildId(),
                queue.getControlVersion(),
                queue.getLedger().getBudget(),
                queue.getLandingPause() != null,
                queue.getMainline().getCommit());
        for (FinalState state : FinalState.values()) {
            hasher.putLong(queue.getFinalCount(state));
        }
        for (WorkerSession session : queue.getLedger().getSessions()) {
            putValues(
                    hasher,
                    session.id(),
                    session.suspected(),
                    queue.getLedger().getSessionBuilds(session.id()).size());
        }
        for (PendingChange change : queue.getPendingAndHeldChanges()) {
            putValues(
                    hasher,
                    change.getId(),
                    change.getSpec().targets().size(),
                    change.getHoldReason(),
                    change.isUrgent());
            for (BuildRecord build : change.getBuildRecords()) {
                putValues(
                        hasher,
                        build.spec().id(),
                        build.spec().session(),
                        build.state(),
                        build.result(),
                        build.isContradicted());
            }
        }
        return hasher.hash().asLong();
    }

    private static void putValues(Hasher hasher, @Nullable Object... values) {
        for (Object value : values) {
            hasher.putUnencodedChars(String.valueOf(value)).putChar('\0');
        }
    }
}
