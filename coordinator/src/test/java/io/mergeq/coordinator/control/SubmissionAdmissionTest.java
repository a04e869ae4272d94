package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.PendingLimits;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.protocol.storage.EncodedCommand;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SubmissionAdmissionTest {
    private static final QueueName TOOLS = new QueueName("tools");
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final QueueStore store = cluster.stores.get("a");
    private CompletableFuture<List<Optional<Rejection>>> latestProposal = CompletableFuture.completedFuture(List.of());

    @Test
    void countsSubmissionsThatAreNotAppliedYet() {
        SubmissionAdmission admission = createAdmission(3, Long.MAX_VALUE);

        var first = executeCommands(admission, createSubmission("a"), createSubmission("b"));
        var second = executeCommands(admission, createSubmission("a"), createSubmission("c"), createSubmission("d"));
        var third = executeCommands(admission, createSubmission("e"));
        cluster.loop.advanceTime(100);

        assertThat(first).isCompletedWithValue(List.of(false, false));
        assertThat(second).isCompletedWithValue(List.of(false, true, true));
        assertThat(third).isCompletedWithValue(List.of(false));
        assertThat(cluster.getPendingCount()).isEqualTo(3);
    }

    @Test
    void refusalWaitsForAVerdictThatIsBeingCommitted() {
        SubmissionAdmission admission = createAdmission(2, Long.MAX_VALUE);
        cluster.submitChange("first", "x", 1_000);

        var unused = executeCommands(admission, new Command.CancelChange(new ChangeId("first"), "author", true));
        var second = executeCommands(admission, createSubmission("second"));
        var third = executeCommands(admission, createSubmission("third"));
        var fourth = executeCommands(admission, createSubmission("fourth"));
        cluster.loop.advanceTime(100);

        assertThat(second).isCompletedWithValue(List.of(false));
        assertThat(List.of(third.getNow(null), fourth.getNow(null)))
                .containsExactlyInAnyOrder(List.of(false), List.of(true));
        assertThat(cluster.getPendingCount()).isEqualTo(2);
    }

    @Test
    void fullQueueAcknowledgesARepeatedFinalChange() {
        SubmissionAdmission admission = createAdmission(1, Long.MAX_VALUE);
        cluster.submitChange("cancelled", "x", 1_000);
        cluster.submitChange("pending", "x", 1_000);
        var unused = executeCommands(admission, new Command.CancelChange(new ChangeId("cancelled"), "author", true));
        cluster.loop.advanceTime(100);

        var result = executeCommands(admission, createSubmission("cancelled"));
        cluster.loop.advanceTime(100);

        assertThat(result).isCompletedWithValue(List.of(false));
    }

    @Test
    void repetitionOfAFinalChangeTakesNoCapacityFromANewOne() {
        SubmissionAdmission admission = createAdmission(1, Long.MAX_VALUE);
        cluster.submitChange("cancelled", "x", 1_000);
        var unused = executeCommands(admission, new Command.CancelChange(new ChangeId("cancelled"), "author", true));
        cluster.loop.advanceTime(100);

        var repetition = executeCommands(admission, createSubmission("cancelled"));
        var first = executeCommands(admission, createSubmission("first"));
        var second = executeCommands(admission, createSubmission("second"));
        cluster.loop.advanceTime(100);

        assertThat(List.of(repetition.join(), first.join(), second.join()))
                .containsExactly(List.of(false), List.of(false), List.of(true));
    }

    @Test
    void countsTheBytesOfBuilds() {
        for (int index = 0; index < VirtualCluster.BUDGET; index++) {
            cluster.submitChange("c" + index, "x", 1_000);
        }
        SubmissionAdmission admission = createAdmission(100, store.getView().estimatePendingBytes() + 4_000);
        var beforeBuilds = executeCommands(admission, createSubmission("first"));
        cluster.addWorker("worker", VirtualCluster.BUDGET);
        cluster.loop.advanceTime(10_000);

        var afterBuilds = executeCommands(admission, createSubmission("second"));
        cluster.loop.advanceTime(100);

        assertThat(beforeBuilds).isCompletedWithValue(List.of(false));
        assertThat(afterBuilds).isCompletedWithValue(List.of(true));
    }

    @Test
    void fullQueueRefusesNoChangeOfAnotherInTheSameBatch() {
        SubmissionAdmission admission = createAdmission(1, Long.MAX_VALUE);
        addQueue(admission);

        var result = executeCommands(
                admission,
                createSubmission("a"),
                createSubmission("b"),
                new Command.InQueue(TOOLS, createSubmission("c")));
        var later = executeCommands(admission, new Command.InQueue(TOOLS, createSubmission("d")));
        cluster.loop.advanceTime(100);

        assertThat(result).isCompletedWithValue(List.of(true, true, false));
        assertThat(later).isCompletedWithValue(List.of(true));
    }

    @Test
    void oneQueueLeavesBytesForTheOthers() {
        SubmissionAdmission admission = createAdmission(Integer.MAX_VALUE, 100_000);
        addQueue(admission);
        boolean isFull = false;
        for (int index = 0; !isFull; index++) {
            var result = executeCommands(admission, createSubmission("c" + index));
            cluster.loop.advanceTime(100);
            isFull = result.join().get(0);
        }

        var first = executeCommands(admission, new Command.InQueue(TOOLS, createSubmission("first")));
        var second = executeCommands(admission, new Command.InQueue(TOOLS, createSubmission("second")));
        cluster.loop.advanceTime(100);

        assertThat(List.of(first.join(), second.join())).containsOnly(List.of(false));
    }

    private void addQueue(SubmissionAdmission admission) {
        var unused = executeCommands(
                admission, new Control.SetQueue(TOOLS, QueueSettings.INITIAL.withMainline("", "tools"), "admin"));
        cluster.loop.advanceTime(100);
        assertThat(store.getView().getCluster().findQueue(TOOLS)).isNotNull();
    }

    private SubmissionAdmission createAdmission(int maxCount, long maxBytes) {
        cluster.loop.advanceTime(1_000);
        return new SubmissionAdmission(
                cluster.loop, store, new PendingLimits(maxCount, maxBytes), () -> latestProposal);
    }

    /** Returns for each command whether the queue was full. */
    private CompletableFuture<List<Boolean>> executeCommands(SubmissionAdmission admission, Command... commands) {
        return admission
                .executeCommands(
                        EncodedCommand.encodeCommands(List.of(commands)),
                        batch -> latestProposal =
                                cluster.controllers.get("a").getPeerService().executeCommands(batch))
                .thenApply(results -> results.stream()
                        .map(result -> result.map(Rejection::reason).equals(Optional.of(Rejection.Reason.QUEUE_FULL)))
                        .toList());
    }

    private static Command createSubmission(String id) {
        return VirtualCluster.createSubmission(id, "x", 1_000);
    }
}
