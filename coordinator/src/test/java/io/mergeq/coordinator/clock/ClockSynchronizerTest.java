package io.mergeq.coordinator.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.loop.VirtualEventLoop;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ClockSynchronizerTest {
    private static final long CORRECT_TIME_MS = 10_000_000;
    private static final long HOUR_MS = 3_600_000;

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final QueueClock clock =
            new QueueClock(loop, () -> Instant.ofEpochMilli(CORRECT_TIME_MS + loop.getNowMs()));
    private final CompletableFuture<Long> lastPeerTime = new CompletableFuture<>();
    private final List<Long> synchronizedTimesMs = new ArrayList<>();

    @Test
    void needsOnlyMajorityWhenClocksAgree() {
        startSynchronizer(CORRECT_TIME_MS);

        assertThat(synchronizedTimesMs).containsExactly(CORRECT_TIME_MS);
    }

    @Test
    void ignoresSlowClockThatAnswersFirst() {
        startSynchronizer(CORRECT_TIME_MS - HOUR_MS);
        lastPeerTime.complete(CORRECT_TIME_MS + HOUR_MS);
        loop.advanceTime(HOUR_MS);

        assertThat(synchronizedTimesMs).containsExactly(CORRECT_TIME_MS);
    }

    @Test
    void waitsForLatePeerAfterDowntime() {
        clock.observeTime(CORRECT_TIME_MS - 17_000);
        startSynchronizer(CORRECT_TIME_MS - HOUR_MS);
        loop.advanceTime(3_000);
        lastPeerTime.complete(CORRECT_TIME_MS + HOUR_MS);
        loop.advanceTime(HOUR_MS);

        assertThat(synchronizedTimesMs).containsExactly(CORRECT_TIME_MS + 3_000);
    }

    @Test
    void doesNotWaitInFailoverIfOneWallClockConfirmsQueueClock() {
        clock.observeTime(CORRECT_TIME_MS);
        startSynchronizer(CORRECT_TIME_MS + HOUR_MS);

        assertThat(synchronizedTimesMs).containsExactly(CORRECT_TIME_MS);
    }

    @Test
    void stopsWaitingForSilentPeer() {
        startSynchronizer(CORRECT_TIME_MS - HOUR_MS);
        loop.advanceTime(5_000);

        assertThat(synchronizedTimesMs).hasSize(1);
    }

    @Test
    void slowFirstAnswerLeavesNoLag() {
        CompletableFuture<Long> firstAnswer = new CompletableFuture<>();
        PeerService peer = createPeer(() -> firstAnswer.isDone()
                ? CompletableFuture.completedFuture(CORRECT_TIME_MS + loop.getNowMs())
                : firstAnswer);
        new ClockSynchronizer(loop, clock, List.of(peer, createPeer(() -> lastPeerTime)), () -> {}).start();
        loop.advanceTime(30);
        firstAnswer.complete(CORRECT_TIME_MS);
        loop.advanceTime(1_000);

        assertThat(clock.getNowMs()).isEqualTo(CORRECT_TIME_MS + loop.getNowMs());
    }

    private void startSynchronizer(long firstPeerTimeMs) {
        List<PeerService> peers = List.of(
                createPeer(() -> CompletableFuture.completedFuture(firstPeerTimeMs)), createPeer(() -> lastPeerTime));
        new ClockSynchronizer(loop, clock, peers, () -> synchronizedTimesMs.add(clock.getNowMs())).start();
        loop.advanceTime(0);
    }

    /** Returns a peer that answers every call with {@code wallTimeMs}. */
    private static PeerService createPeer(Supplier<CompletableFuture<Long>> wallTimeMs) {
        return (PeerService) Proxy.newProxyInstance(
                PeerService.class.getClassLoader(),
                new Class<?>[] {PeerService.class},
                (proxy, method, arguments) -> wallTimeMs.get());
    }
}
