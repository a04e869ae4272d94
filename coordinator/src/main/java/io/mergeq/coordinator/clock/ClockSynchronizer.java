package io.mergeq.coordinator.clock;

import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.loop.Backoff;
import io.mergeq.loop.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/** Raises a new leader's {@link QueueClock} to the latest time that a majority of the wall clocks have reached. */
public final class ClockSynchronizer {
    private static final long MIN_RETRY_DELAY_MS = 50;
    private static final long MAX_RETRY_DELAY_MS = 1_000;
    private static final long MAX_CLOCK_DIFFERENCE_MS = 1_000;
    private static final long REMAINING_PEERS_TIMEOUT_MS = 5_000;

    /** A peer's time is old by up to the round trip, which takes tens of milliseconds in a JVM's first call. */
    private static final long MAX_ACCURATE_ROUND_TRIP_MS = 2;

    private static final int MAX_SAMPLE_COUNT = 10;
    private static final long SAMPLE_INTERVAL_MS = 500;

    private final EventLoop loop;
    private final QueueClock clock;
    private final List<PeerService> peers;
    private final Runnable onSynchronized;

    /** Each peer's wall time minus the local monotonic time. Every sample is a lower bound, so the largest is kept. */
    private final IdentityHashMap<PeerService, Long> peerOffsetsMs = new IdentityHashMap<>();

    private long localOffsetMs;

    /** The offset of the queue's clock before any wall clock raised it. After a restart it lags by the downtime. */
    private long inheritedOffsetMs;

    private boolean stopped;
    private boolean reported;

    /**
     * Creates a synchronizer that calls {@code onSynchronized} once, when a majority has answered. If their clocks
     * disagree and none confirms the queue's clock, it first waits for the other peers, up to a timeout.
     */
    public ClockSynchronizer(EventLoop loop, QueueClock clock, List<PeerService> peers, Runnable onSynchronized) {
        this.loop = loop;
        this.clock = clock;
        this.peers = peers;
        this.onSynchronized = onSynchronized;
    }

    public void start() {
        localOffsetMs = clock.getWallTimeMs() - loop.getNowMs();
        inheritedOffsetMs = clock.getNowMs() - loop.getNowMs();
        updateClock();
        peers.forEach(peer -> pollPeer(peer, MAX_SAMPLE_COUNT, new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS)));
    }

    public void stop() {
        stopped = true;
    }

    private void pollPeer(PeerService peer, int remainingSampleCount, Backoff backoff) {
        if (stopped) {
            return;
        }
        long sentAtMs = loop.getNowMs();
        loop.handleCompletion(
                peer.readWallTime(),
                wallTimeMs -> {
                    backoff.resetDelay();
                    peerOffsetsMs.merge(peer, wallTimeMs - loop.getNowMs(), Math::max);
                    if (loop.getNowMs() - sentAtMs > MAX_ACCURATE_ROUND_TRIP_MS && remainingSampleCount > 1) {
                        loop.scheduleTask(SAMPLE_INTERVAL_MS, () -> pollPeer(peer, remainingSampleCount - 1, backoff));
                    }
                    updateClock();
                },
                error -> loop.scheduleTask(backoff.takeDelayMs(), () -> pollPeer(peer, remainingSampleCount, backoff)));
    }

    private void updateClock() {
        List<Long> offsetsMs = new ArrayList<>(peerOffsetsMs.values());
        offsetsMs.add(localOffsetMs);
        offsetsMs.sort(Comparator.reverseOrder());
        int majorityCount = (peers.size() + 1) / 2 + 1;
        if (stopped || offsetsMs.size() < majorityCount) {
            return;
        }
        clock.observeTime(loop.getNowMs() + offsetsMs.get(majorityCount - 1));
        boolean clocksAgree = offsetsMs.get(0) - offsetsMs.get(majorityCount - 1) <= MAX_CLOCK_DIFFERENCE_MS;
        boolean isConfirmed = offsetsMs.stream()
                .anyMatch(offsetMs -> Math.abs(offsetMs - inheritedOffsetMs) <= MAX_CLOCK_DIFFERENCE_MS);
        if (clocksAgree || isConfirmed || offsetsMs.size() > peers.size()) {
            reportSynchronized();
        } else {
            // The slowest clock of this majority may be the only wrong one.
            loop.scheduleTask(REMAINING_PEERS_TIMEOUT_MS, this::reportSynchronized);
        }
    }

    private void reportSynchronized() {
        if (!stopped && !reported) {
            reported = true;
            onSynchronized.run();
        }
    }
}
