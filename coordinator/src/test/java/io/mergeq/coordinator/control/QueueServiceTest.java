package io.mergeq.coordinator.control;

import static io.mergeq.coordinator.control.VirtualCluster.createSubmission;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ApiLimits;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueueServiceTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final QueueService follower = cluster.getService("b");

    @Test
    void concurrentCommandsShareOneEntryAndGetTheirOwnResults() {
        int entryCount = cluster.consensus.getEntryCount();
        var accepted = follower.executeCommand(createSubmission("c1", "t1", 1));
        var conflicting = follower.executeCommand(createSubmission("c1", "t2", 1));
        cluster.loop.advanceTime(10);

        assertThat(accepted).isCompletedWithValue(Optional.empty());
        assertThat(conflicting.getNow(null).orElseThrow().reason()).isEqualTo(Rejection.Reason.CONFLICTING_CONTENT);
        assertThat(cluster.consensus.getEntryCount()).isEqualTo(entryCount + 1);
    }

    @Test
    void largeRoundIsCommittedInParts() {
        int buildCount = 2 * LeaderTerm.MIN_ROUND_PART_SIZE + 1;
        cluster.addWorker("worker", buildCount);
        var budget = follower.executeCommand(new Control.SetBudget(buildCount, "admin"));
        cluster.loop.advanceTime(2_000);
        assertThat(budget).isCompletedWithValue(Optional.empty());

        var submissions = follower.executeCommands(IntStream.range(0, buildCount)
                .mapToObj(index -> createSubmission("c" + index, "t" + index, 60))
                .toList());
        Set<Integer> chargedCounts = new TreeSet<>();
        for (int elapsedMs = 0; elapsedMs < 100; elapsedMs++) {
            chargedCounts.add(cluster.getLedger().getChargedBuilds().size());
            cluster.loop.advanceTime(1);
        }

        assertThat(submissions).isCompleted();
        assertThat(chargedCounts).containsExactly(0, LeaderTerm.MIN_ROUND_PART_SIZE, buildCount - 1, buildCount);
    }

    @Test
    void everyAdmittedLongPollAndStreamCanWaitForEvents() {
        long sequence = follower.getHistory().getLastEventSequence();
        var waits = Stream.generate(() -> follower.awaitEventAfter(sequence, Duration.ofSeconds(5)))
                .limit(ApiLimits.MAX_LONG_POLLS + ApiLimits.MAX_EVENT_STREAMS + 1)
                .toArray(CompletableFuture<?>[]::new);

        cluster.submitChange("c1", "t1", 1);

        assertThat(CompletableFuture.allOf(waits)).isCompleted();
    }

    @Test
    void heartbeatsAreNotLogged() {
        cluster.addWorker("worker", 1);
        cluster.submitChange("c1", "t1", 1);
        cluster.loop.advanceTime(2_000);
        int entryCount = cluster.consensus.getEntryCount();
        cluster.loop.advanceTime(600_000);

        assertThat(cluster.getLandedCount()).isEqualTo(1);
        assertThat(cluster.consensus.getEntryCount()).isEqualTo(entryCount);
    }

    @Test
    void isolatedLeaderServesNeitherReadsNorCommands() {
        cluster.consensus.isolateNode("a");
        var read = cluster.getService("a").readState(queue -> queue.getTimeMs());
        var command = cluster.getService("a").executeCommand(createSubmission("c1", "t1", 1));
        cluster.loop.advanceTime(ReplicatedQueueService.REQUEST_TIMEOUT_MS);

        assertFailure(read, ServiceUnavailableException.Reason.UNAVAILABLE);
        assertFailure(command, ServiceUnavailableException.Reason.UNAVAILABLE);
    }

    @Test
    void requestsBeyondTheLimitAreRefusedUntilEarlierOnesFinish() {
        var admitted = Stream.generate(this::readBudget)
                .limit(ReplicatedQueueService.MAX_IN_FLIGHT_REQUESTS)
                .toList();
        assertFailure(readBudget(), ServiceUnavailableException.Reason.OVERLOADED);
        cluster.loop.advanceTime(10);
        var later = readBudget();
        cluster.loop.advanceTime(10);

        assertThat(admitted).allMatch(CompletableFuture::isDone);
        assertThat(later).isCompletedWithValue(VirtualCluster.BUDGET);
    }

    @Test
    void readerExceptionFailsOnlyItsOwnRequest() {
        var failing =
                follower.readState(queue -> queue.getPendingChanges().iterator().next());
        var next = readBudget();
        cluster.loop.advanceTime(10);

        assertThat(failing).isCompletedExceptionally();
        assertThat(next).isCompletedWithValue(VirtualCluster.BUDGET);
    }

    @Test
    void eventWaitEndsAtALaterEventOrAtItsTimeout() {
        long sequence = follower.getHistory().getLastEventSequence();
        var nextEvent = follower.awaitEventAfter(sequence, Duration.ofSeconds(5));
        var distantEvent = follower.awaitEventAfter(sequence + 100, Duration.ofSeconds(5));
        cluster.loop.advanceTime(1_000);
        assertThat(nextEvent).isNotDone();

        cluster.submitChange("c1", "t1", 1);
        assertThat(nextEvent).isCompleted();
        assertThat(distantEvent).isNotDone();
        cluster.loop.advanceTime(4_000);
        assertThat(distantEvent).isCompleted();
    }

    private CompletableFuture<Integer> readBudget() {
        return follower.readState(queue -> queue.getLedger().getBudget());
    }

    private static void assertFailure(CompletableFuture<?> future, ServiceUnavailableException.Reason expectedReason) {
        assertThatThrownBy(() -> future.getNow(null)).cause().hasFieldOrPropertyWithValue("reason", expectedReason);
    }
}
