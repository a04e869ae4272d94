package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.cluster.ClusterPlanner;
import io.mergeq.planner.progress.PlannerListener;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These tests measure the heap that the planners retain, so they also check the estimates that are charged. */
class ModelMemoryTest {
    private static final long HEAP_BYTES = 100 << 20;
    private static final long MAX_PLANNER_BYTES = HEAP_BYTES / 4;
    private static final List<String> ALL_TARGETS = List.of(ChangeSpec.ALL_TARGETS);

    private final ModelMemory memory = new ModelMemory(HEAP_BYTES);
    private boolean createsModels = true;
    private PlannedCluster cluster = createCluster(800);
    private final List<String> ids = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void boundsWideChangesBesideChangesOnAllTargets(boolean areWideChangesFirst) {
        if (!areWideChangesFirst) {
            submitChanges("default", 150, ALL_TARGETS);
        }
        IntStream.range(0, 3).forEach(index -> submitChanges("default", 1, listTargets("wide" + index, 1_500)));
        if (areWideChangesFirst) {
            submitChanges("default", 150, ALL_TARGETS);
        }
        cluster.advanceTime(1);

        assertThat(measurePlannerBytes()).isLessThan(MAX_PLANNER_BYTES);
        assertAllChangesLand();
    }

    @Test
    void busyQueuesShareOneLimitAndLeaveRoomForAnother() {
        List<String> targets = listTargets("shared", 100);
        for (int index = 0; index < 12; index++) {
            cluster.addQueues("busy" + index);
            submitChanges("busy" + index, 120, targets);
        }
        cluster.addQueues("other");
        submitChanges("other", 5, List.of("target"));
        cluster.advanceTime(1);

        assertThat(cluster.getQueue("other").getPendingChanges())
                .allMatch(change -> !change.getRunningBuilds().isEmpty());
        assertThat(measurePlannerBytes()).isLessThan(MAX_PLANNER_BYTES);
    }

    @Test
    void boundsTheModelOfGroups() {
        cluster = createCluster(800);
        cluster.applyCommand(new Control.SetQueue(
                new QueueName("groups"), new QueueSettings("groups", "main", 1, Integer.MAX_VALUE, 32), "actor"));
        Random random = new Random(1);
        for (int index = 0; index < 6_000; index++) {
            submitChanges(
                    "groups",
                    1,
                    random.ints(3, 0, 12).mapToObj(target -> "t" + target).toList());
        }
        cluster.applyCommand(
                "groups",
                new Command.HoldChanges(ids.stream().map(ChangeId::new).toList(), HoldReason.UNVERIFIED));
        cluster.replacePlanner();
        cluster.advanceTime(PlannedCluster.BUILD_MS / 10);

        assertThat(cluster.getQueue("groups").getMainline().countHeldChanges(HoldReason.UNVERIFIED))
                .isPositive();
        assertThat(cluster.countSlots("groups")).isPositive();
        assertThat(measurePlannerBytes()).isLessThan(MAX_PLANNER_BYTES);
    }

    @Test
    void failedTestsOfAChangeOnAllTargetsTakeBoundedMemory() {
        PlannedQueue queue =
                new PlannedQueue((view, outcomes) -> Policy.DEFAULT.createPlanner(view, outcomes, memory), 400);
        IntStream.range(0, 200).forEach(index -> queue.submitChange("c" + index, ChangeSpec.ALL_TARGETS));
        long previousBytes = measureHeapBytes();

        for (int index = 0; index < 200; index++) {
            queue.finishBuild(
                    queue.fundBuild("c" + index, BuildKind.PROBE),
                    BuildResult.FAILED,
                    listTargets("failed" + index, 20).toArray(String[]::new));
        }

        assertThat(measureHeapBytes() - previousBytes).isLessThan(MAX_PLANNER_BYTES);
        assertThat(queue.getView().getPendingChanges()).hasSize(200);
    }

    private PlannedCluster createCluster(int slotCount) {
        return new PlannedCluster(4, slotCount / 4, this::createPlanner);
    }

    private Planner createPlanner(QueueView queue) {
        return createsModels
                ? ClusterPlanner.createQueuePlanner(
                        queue,
                        outcomes -> Policy.DEFAULT.createPlanner(queue, outcomes, memory),
                        List::of,
                        PlannerListener.STRICT)
                : Policy.NO_SPECULATION.createPlanner(queue, List.of());
    }

    private void submitChanges(String queue, int count, List<String> targets) {
        for (int index = 0; index < count; index++) {
            ids.add("c" + ids.size());
            cluster.submitChange(queue, ids.get(ids.size() - 1), targets, null, Priority.NORMAL);
        }
    }

    /** Replaces the planners, as a restart does. */
    private long measurePlannerBytes() {
        long usedBytes = measureHeapBytes();
        createsModels = false;
        cluster.replacePlanner();
        long plannerBytes = usedBytes - measureHeapBytes();
        createsModels = true;
        cluster.replacePlanner();
        return plannerBytes;
    }

    private void assertAllChangesLand() {
        cluster.advanceTime(ids.size() * PlannedCluster.BUILD_MS);
        assertThat(ids).allMatch(id -> cluster.findOutcome(id).isLanded());
        assertThat(memory.getUsedBytes()).isZero();
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static List<String> listTargets(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + "/" + index).toList();
    }
}
