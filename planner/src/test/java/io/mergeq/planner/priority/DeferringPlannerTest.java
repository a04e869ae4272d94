package io.mergeq.planner.priority;

import static io.mergeq.core.model.Priority.LOW;
import static io.mergeq.core.model.Priority.NORMAL;
import static io.mergeq.planner.PlannedCluster.BUILD_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.PlannedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeferringPlannerTest {
    private static final String QUEUE = "queue";
    private static final int BURST_SIZE = 200;

    private final PlannedCluster cluster = new PlannedCluster(2, 10);

    @BeforeEach
    void addQueues() {
        cluster.addQueues(QUEUE, "other");
    }

    @Test
    void changeOnIdleClusterIsNotHeld() {
        cluster.submitChanges(QUEUE, "low", 1, LOW);

        cluster.advanceTime(2 * BUILD_MS);

        assertThat(cluster.findOutcome("low0").isLanded()).isTrue();
        assertThat(cluster.listEvents(MainlineEvent.ChangeHeld.class)).isEmpty();
    }

    @Test
    void burstUsesIdleSlotsAndLandsCompletely() {
        submitBurst();
        assertThat(cluster.countSlots(QUEUE)).isEqualTo(20);

        cluster.advanceTime(14 * BUILD_MS);

        assertThat(cluster.getQueue(QUEUE).getFinalCount(FinalState.LANDED)).isEqualTo(BURST_SIZE);
    }

    @Test
    void laterChangeOvertakesConflictingDeferredChange() {
        submitBurst();

        cluster.submitChange(QUEUE, "normal", "low199", null, NORMAL);
        cluster.advanceTime(2 * BUILD_MS);

        assertThat(cluster.findOutcome("normal").isLanded()).isTrue();
        assertThat(getHoldReason("low199")).isEqualTo(HoldReason.DEFERRED);
    }

    @Test
    void backlogOfAnotherQueueLeavesOnlyTheMinimumShare() {
        cluster.submitChanges("other", "normal", 1_000, NORMAL);
        submitBurst();

        cluster.advanceTime(20 * BUILD_MS);

        assertThat(cluster.getQueue(QUEUE).getFinalCount(FinalState.LANDED)).isBetween(10L, 45L);
    }

    @Test
    void constantBacklogOfTheSameQueueDoesNotStarveIt() {
        cluster.submitChanges(QUEUE, "normal", 100, NORMAL);
        submitBurst();

        for (int step = 0; step < 30; step++) {
            cluster.submitChanges(QUEUE, "step" + step + "-", 20, NORMAL);
            cluster.advanceTime(BUILD_MS);
        }

        assertThat(IntStream.range(0, BURST_SIZE).filter(index -> cluster.findOutcome("low" + index) != null))
                .hasSizeBetween(15, 60);
    }

    @Test
    void stackChildOfNormalPriorityAdmitsItsAncestors() {
        submitBurst();
        cluster.submitChange(QUEUE, "middle", "low199", "low199", LOW);
        cluster.advanceTime(0);

        cluster.submitChange(QUEUE, "top", "low199", "middle", NORMAL);
        cluster.advanceTime(3 * BUILD_MS);

        assertThat(cluster.findOutcome("top").isLanded()).isTrue();
        assertThat(getHoldReason("low198")).isEqualTo(HoldReason.DEFERRED);
    }

    @Test
    void failingChangeExpeditesTheDeferredChangeThatItMayNeed() {
        cluster.submitChanges("other", "normal", 1_000, NORMAL);
        submitBurst();
        cluster.setFailurePredicate(
                (queue, build) -> build.head().value().equals("defective") && build.kind() != BuildKind.MAINLINE_CHECK);
        cluster.submitChange(QUEUE, "defective", "low199", null, NORMAL);

        cluster.advanceTime(10 * BUILD_MS);

        assertThat(cluster.findOutcome("low199").isLanded()).isTrue();
        assertThat(cluster.findOutcome("defective").isLanded()).isFalse();
        assertThat(getHoldReason("low198")).isEqualTo(HoldReason.DEFERRED);
    }

    @Test
    void stackChildOfLowPriorityDoesNotDelayItsParent() {
        submitBurst();
        cluster.submitChange(QUEUE, "parent", "stack", null, NORMAL);
        cluster.submitChange(QUEUE, "child", "stack", "parent", LOW);

        cluster.advanceTime(2 * BUILD_MS);

        assertThat(cluster.findOutcome("parent").isLanded()).isTrue();
        assertThat(getHoldReason("child")).isEqualTo(HoldReason.DEFERRED);
    }

    @Test
    void urgencyEndsTheHoldAlsoForNewPlanner() {
        submitBurst();
        cluster.applyCommand(QUEUE, new Control.SetChangeUrgent(new ChangeId("low199"), true, "actor"));
        cluster.replacePlanner();
        cluster.applyCommand(QUEUE, new Control.SetChangeUrgent(new ChangeId("low198"), true, "actor"));

        cluster.advanceTime(2 * BUILD_MS);

        assertThat(cluster.findOutcome("low199").isLanded()).isTrue();
        assertThat(cluster.findOutcome("low198").isLanded()).isTrue();
        assertThat(getHoldReason("low197")).isEqualTo(HoldReason.DEFERRED);
    }

    @Test
    void newPlannerKeepsRunningBuildsAndReleasesTheRest() {
        submitBurst();

        cluster.replacePlanner();
        cluster.advanceTime(0);
        assertThat(cluster.getQueue(QUEUE).getPendingChanges()).hasSizeBetween(20, 22);
        assertThat(getChange("low5").getRunningBuilds()).isNotEmpty();

        cluster.advanceTime(14 * BUILD_MS);
        assertThat(cluster.getQueue(QUEUE).getFinalCount(FinalState.LANDED)).isEqualTo(BURST_SIZE);
    }

    @Test
    void changesAreDeferredAgainAfterTheConfirmationOfRestore() {
        submitBurst();
        cluster.applyCommand(QUEUE, new Control.RequireConfirmation("actor"));
        cluster.replacePlanner();
        cluster.advanceTime(BUILD_MS);
        assertThat(cluster.countSlots(QUEUE)).isZero();

        List<ChangeId> ids = cluster.getQueue(QUEUE).getPendingAndHeldChanges().stream()
                .map(PendingChange::getId)
                .toList();
        cluster.applyCommand(QUEUE, new Control.ConfirmChanges(ids, "actor"));
        cluster.advanceTime(0);

        assertThat(cluster.countSlots(QUEUE)).isEqualTo(20);
        assertThat(getHoldReason("low199")).isEqualTo(HoldReason.DEFERRED);
    }

    @Test
    void pauseDoesNotMoveTheBurstIntoTheGraph() {
        cluster.applyCommand(QUEUE, new Control.PauseLanding("reason", "actor", false));
        submitBurst();

        cluster.advanceTime(20 * BUILD_MS);

        assertThat(cluster.getQueue(QUEUE).getPendingChanges()).hasSizeLessThanOrEqualTo(20);
    }

    @Test
    void burstOnOneTargetLeavesIdleSlotsToAnotherTarget() {
        PlannedCluster large = new PlannedCluster(1, 400);
        large.addQueues(QUEUE);
        IntStream.range(0, 300).forEach(index -> large.submitChange(QUEUE, "hot" + index, "hot", null, LOW));
        large.submitChange(QUEUE, "cold", "cold", null, LOW);

        large.advanceTime(0);

        assertThat(large.getQueue(QUEUE).getTargetQueue("hot")).hasSize(128);
        assertThat(large.getQueue(QUEUE).getTargetQueue("cold")).hasSize(1);
    }

    private void submitBurst() {
        cluster.submitChanges(QUEUE, "low", BURST_SIZE, LOW);
        cluster.advanceTime(0);
    }

    private PendingChange getChange(String id) {
        return cluster.getQueue(QUEUE).findUndecidedChange(new ChangeId(id));
    }

    private HoldReason getHoldReason(String id) {
        return getChange(id).getHoldReason();
    }
}
