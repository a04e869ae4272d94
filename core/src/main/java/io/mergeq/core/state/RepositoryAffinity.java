package io.mergeq.core.state;

import io.mergeq.core.model.WorkerSession;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the builds of a repository to the workers that have its mirror and caches, by rendezvous hashing: each repository ranks the
 * workers' names in an order of its own, and takes the first that has a free slot. See journal/worker-repositories.md.
 */
final class RepositoryAffinity {
    private RepositoryAffinity() {}

    /**
     * Returns the session for a run of {@code repository}, or null if there is no candidate. Every worker keeps the cluster's own
     * repository, whose runs therefore go to the first of {@code candidates}.
     */
    static @Nullable WorkerSession chooseSession(String repository, Stream<WorkerSession> candidates) {
        Comparator<WorkerSession> order = Comparator.comparing(WorkerSession::isUnclaimed)
                .thenComparingLong(session -> computeRank(repository, session.workerName()));
        return (repository.isEmpty() ? candidates.findFirst() : candidates.min(order)).orElse(null);
    }

    /** Applies the finalizer of MurmurHash3, because similar names have similar hash codes. */
    private static long computeRank(String repository, String workerName) {
        long hash = (long) repository.hashCode() << Integer.SIZE | Integer.toUnsignedLong(workerName.hashCode());
        hash = (hash ^ hash >>> 33) * 0xff51afd7ed558ccdL;
        hash = (hash ^ hash >>> 33) * 0xc4ceb9fe1a85ec53L;
        return hash ^ hash >>> 33;
    }
}
