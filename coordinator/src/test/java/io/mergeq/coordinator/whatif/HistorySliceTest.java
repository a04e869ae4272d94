package io.mergeq.coordinator.whatif;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.reporting.TimeRange;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.whatif.RecordedChange;
import io.mergeq.simulator.whatif.RecordedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistorySliceTest {
    private static final long HOUR_MS = 3_600_000;
    private static final QueueName TOOLS = new QueueName("tools");

    private final RecordedQueues queues = new RecordedQueues();

    @Test
    void measuresThePeriodInEveryQueueAndIncludesTheChangesAroundIt() {
        queues.applyCommand(0, new Control.SetQueue(TOOLS, QueueSettings.INITIAL.withMainline("", "tools"), "admin"));
        queues.landChange(HOUR_MS, QueueName.DEFAULT, "old");
        queues.landChange(9 * HOUR_MS, QueueName.DEFAULT, "before");
        queues.landChange(10 * HOUR_MS, QueueName.DEFAULT, "first");
        queues.landChange(11 * HOUR_MS, TOOLS, "second");
        queues.landChange(12 * HOUR_MS, QueueName.DEFAULT, "after");
        queues.submitChange(13 * HOUR_MS, TOOLS, "pending");
        queues.landChange(20 * HOUR_MS, QueueName.DEFAULT, "new");
        List<RecordedChange> changes = new ArrayList<>();

        new HistorySlice(queues.service, new TimeRange(10 * HOUR_MS, 12 * HOUR_MS)).forEachChange(changes::add);

        assertThat(changes)
                .map(change -> change.queue() + " " + change.id() + (change.isMeasured() ? " measured" : ""))
                .containsExactlyInAnyOrder(
                        "default before",
                        "default first measured",
                        "tools second measured",
                        "default after",
                        "tools pending");
    }

    @Test
    void includesTheChangesOfRemovedQueues() {
        QueueName docs = new QueueName("docs");
        for (QueueName queue : List.of(TOOLS, docs)) {
            queues.applyCommand(
                    0, new Control.SetQueue(queue, QueueSettings.INITIAL.withMainline("", queue.value()), "admin"));
            queues.landChange(0, queue, "old-" + queue);
            queues.applyCommand(0, new Control.RemoveQueue(queue, "admin"));
        }
        queues.applyCommand(0, new Control.SetQueue(TOOLS, QueueSettings.INITIAL.withMainline("", "v2"), "admin"));
        queues.landChange(HOUR_MS, TOOLS, "new");
        List<RecordedChange> changes = new ArrayList<>();

        new HistorySlice(queues.service, new TimeRange(0, 2 * HOUR_MS)).forEachChange(changes::add);

        assertThat(changes)
                .map(change -> change.id().toString())
                .containsExactlyInAnyOrder("old-tools", "old-docs", "new");
    }

    @Test
    void readsTheBudgetsThePausesAndTheCancelDelay() {
        BuildId build = queues.startChange(0, QueueName.DEFAULT, "a");
        queues.applyCommand(1_000, new Command.CancelChange(new ChangeId("a"), "author", false));
        queues.applyCommand(
                8_000, new Command.FinishBuild(build, RecordedQueues.SESSION, BuildReport.of(BuildResult.CANCELLED)));
        queues.applyCommand(9_000, new Control.SetBudget(3, "admin"));
        queues.applyCommand(10_000, new Control.PauseLanding("release", "admin"));
        queues.submitChange(20_000, QueueName.DEFAULT, "b");

        RecordedCluster cluster =
                new HistorySlice(queues.service, new TimeRange(0, HOUR_MS)).readCluster(Policy.DEFAULT, 10);

        assertThat(cluster.budgetsByTimeMs()).isEqualTo(Map.of(0L, 10, 9_000L, 3));
        assertThat(cluster.workerSlotCounts()).containsExactly(4);
        assertThat(cluster.slotTimeMs()).isEqualTo(8_000);
        assertThat(cluster.cancelDelayMs()).isEqualTo(7_000);
        assertThat(cluster.controls())
                .map(control -> control.type() + " " + control.timeMs())
                .containsExactly("pause 10000", "resume 20000");
    }
}
