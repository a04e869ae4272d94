package io.mergeq.core.state;

import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.WorkerSession;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the builds of a repository to the workers that have its mirror and caches, by rendezvous hashing: each repository ranks the
 * workers' names in an order of its own, and takes the first that has a free slot. See journal/worker-repositories.md.
 *
 * <p>Every worker keeps the cluster's own repository, but each further queue of it also has an order of its own. A failure counts
 * only on a worker that has passed a later build of the same queue, which is rare if few builds spread over many workers. See
 * journal/trust-across-queues.md.
 */
final class RepositoryAffinity {
    private RepositoryAffinity() {}

    /** Returns the session for a run of {@code source}, or null if there is no candidate. The default queue takes the first. */
    static @Nullable WorkerSession chooseSession(BuildSource source, Stream<WorkerSession> candidates) {
        return source.queue().equals(QueueName.DEFAULT)
                ? candidates.findFirst().orElse(null)
                : chooseByRank(source, candidates);
    }

    /** Returns the first of {@code candidates} in the order of {@code source}, or null if there is none. */
    static @Nullable WorkerSession chooseByRank(BuildSource source, Stream<WorkerSession> candidates) {
        String key = source.repository().isEmpty() ? source.queue().value() : source.repository();
        Comparator<WorkerSession> order = Comparator.comparing(WorkerSession::isUnclaimed)
                .thenComparingLong(session -> computeRank(key, session.workerName()));
        return candidates.min(order).orElse(null);
    }

    /** Applies the finalizer of MurmurHash3, because similar names have similar hash codes. */
    private static long computeRank(String key, String workerName) {
        long hash = (long) key.hashCode() << Integer.SIZE | Integer.toUnsignedLong(workerName.hashCode());
        hash = (hash ^ hash >>> 33) * 0xff51afd7ed558ccdL;
        hash = (hash ^ hash >>> 33) * 0xc4ceb9fe1a85ec53L;
        return hash ^ hash >>> 33;
    }
}
