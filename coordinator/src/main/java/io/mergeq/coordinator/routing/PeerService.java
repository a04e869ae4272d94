package io.mergeq.coordinator.routing;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What one coordinator can ask of another. */
public interface PeerService extends LeaderService {
    /**
     * Returns the coordinator's wall time in epoch milliseconds, whether or not it leads. The local coordinator answers
     * immediately, on any thread.
     */
    CompletableFuture<Long> readWallTime();

    /** Returns the latest rules version that the coordinator supports. Like the wall time, it is answered immediately. */
    CompletableFuture<Integer> readMaxRulesVersion();

    /** Returns the digest of the state after log entry {@code index}, if the coordinator has one. It is answered immediately. */
    CompletableFuture<Optional<Long>> readStateDigest(long index, int digestVersion);
}
