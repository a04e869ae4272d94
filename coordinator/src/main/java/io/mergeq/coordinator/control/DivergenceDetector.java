package io.mergeq.coordinator.control;

import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.loop.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares this replica's {@link StateDigests} with its peers', and stops the node if a majority agrees on another state. */
final class DivergenceDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceDetector.class);

    /** Lets the peers apply the same entry, and skips all but the last digest of a replay. */
    private static final long COMPARISON_DELAY_MS = 2_000;

    private final EventLoop loop;
    private final Supplier<List<PeerService>> peers;
    private EventLoop.Timer timer = () -> {};

    DivergenceDetector(EventLoop loop, Supplier<List<PeerService>> peers) {
        this.loop = loop;
        this.peers = peers;
    }

    void scheduleComparison(long index, long digest) {
        timer.cancel();
        timer = loop.scheduleTask(COMPARISON_DELAY_MS, () -> compareDigests(index, digest));
    }

    private void compareDigests(long index, long localDigest) {
        List<PeerService> currentPeers = peers.get();
        int majorityCount = (currentPeers.size() + 1) / 2 + 1;
        Map<Long, Integer> peerCountsByDigest = new HashMap<>();
        Consumer<Long> recordMismatch = peerDigest -> {
            String mismatch =
                    "the state after log entry %d has digest %x here and %x".formatted(index, localDigest, peerDigest);
            if (peerCountsByDigest.merge(peerDigest, 1, Integer::sum) >= majorityCount) {
                throw new IllegalStateException(
                        mismatch
                                + " on a majority of the coordinators; move this coordinator's data directory aside and restart it, so that it copies their state");
            }
            LOGGER.error("Replicas have diverged: {} on a peer", mismatch);
        };
        for (PeerService peer : currentPeers) {
            loop.handleCompletion(
                    peer.readStateDigest(index, StateDigests.VERSION),
                    peerDigest ->
                            peerDigest.filter(digest -> digest != localDigest).ifPresent(recordMismatch),
                    error -> LOGGER.debug("A peer gave no digest of log entry {}", index, error));
        }
    }
}
