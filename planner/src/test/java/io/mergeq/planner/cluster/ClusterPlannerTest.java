package io.mergeq.planner.cluster;

import static io.mergeq.core.model.Priority.NORMAL;
import static io.mergeq.planner.PlannedCluster.BUILD_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.PlannedCluster;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterPlannerTest {
    @ParameterizedTest
    @EnumSource(Policy.class)
    void backlogsGetSlotsInProportionToTheirWeights(Policy policy) {
        PlannedCluster cluster = new PlannedCluster(4, 10, queue -> PlannedCluster.createPlanner(policy, queue));
        cluster.setQueue("light", 1, Integer.MAX_VALUE);
        cluster.setQueue("heavy", 3, Integer.MAX_VALUE);
        cluster.submitChanges("light", "light", 400, NORMAL);
        cluster.advanceTime(BUILD_MS);
        assertThat(cluster.countSlots("light")).isEqualTo(40);

        cluster.submitChanges("heavy", "heavy", 400, NORMAL);
        cluster.advanceTime(2 * BUILD_MS);

        assertThat(cluster.countSlots("light")).isEqualTo(10);
        assertThat(cluster.countSlots("heavy")).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void queuesTakeTurnsByWeightOnFewerSlotsThanQueues(int slotCount) {
        PlannedCluster cluster = new PlannedCluster(1, slotCount);
        cluster.addQueues("a", "b");
        cluster.setQueue("heavy", 2, Integer.MAX_VALUE);
        List.of("a", "b", "heavy").forEach(queue -> cluster.submitChanges(queue, queue, 100, NORMAL));

        cluster.advanceTime(80 * BUILD_MS / slotCount);

        assertThat(countLandings(cluster, "a")).isCloseTo(20, withinPercentage(20));
        assertThat(countLandings(cluster, "b")).isCloseTo(20, withinPercentage(20));
        assertThat(countLandings(cluster, "heavy")).isCloseTo(40, withinPercentage(20));
    }

    @Test
    void slotsBeyondMaxSlotsGoToAnotherQueue() {
        PlannedCluster cluster = new PlannedCluster(4, 10);
        cluster.setQueue("limited", 100, 5);
        cluster.addQueues("other");
        cluster.submitChanges("limited", "limited", 200, NORMAL);
        cluster.submitChanges("other", "other", 200, NORMAL);

        cluster.advanceTime(2 * BUILD_MS);

        assertThat(cluster.countSlots("limited")).isEqualTo(5);
        assertThat(cluster.countSlots("other")).isEqualTo(35);
    }

    @Test
    void queueWithoutSlotPreemptsOneBuildOfBacklog() {
        PlannedCluster cluster = new PlannedCluster(2, 4);
        cluster.addQueues("large", "small");
        cluster.submitChanges("large", "large", 200, NORMAL);
        cluster.advanceTime(BUILD_MS / 10);

        cluster.submitChanges("small", "small", 1, NORMAL);
        cluster.advanceTime(BUILD_MS / 10);

        assertThat(cluster.countSlots("small")).isEqualTo(1);
        assertThat(cluster.countSlots("large")).isEqualTo(7);
    }

    @Test
    void failureGetsItsVerdictBesideBacklog() {
        PlannedCluster cluster = new PlannedCluster(4, 4);
        cluster.addQueues("large", "small");
        cluster.setFailurePredicate(
                (queue, build) -> queue.equals("small") && build.kind() != BuildKind.MAINLINE_CHECK);
        cluster.submitChanges("large", "large", 500, NORMAL);
        cluster.advanceTime(2 * BUILD_MS);

        cluster.submitChanges("small", "defect", 1, NORMAL);
        cluster.advanceTime(4 * BUILD_MS);

        assertThat(cluster.findOutcome("defect0").verdict().state()).isEqualTo(FinalState.FAILED);
    }

    @Test
    void newPlannerContinuesEveryQueue() {
        PlannedCluster cluster = new PlannedCluster(1, 4);
        cluster.addQueues("a", "b");
        cluster.submitChanges("a", "a", 10, NORMAL);
        cluster.submitChanges("b", "b", 10, NORMAL);
        cluster.advanceTime(BUILD_MS);

        cluster.replacePlanner();
        cluster.advanceTime(20 * BUILD_MS);

        assertThat(countLandings(cluster, "a")).isEqualTo(10);
        assertThat(countLandings(cluster, "b")).isEqualTo(10);
    }

    @Test
    void queueThatIsRemovedAndAddedAgainIsPlanned() {
        PlannedCluster cluster = new PlannedCluster(1, 4);
        cluster.addQueues("a");
        cluster.submitChanges("a", "old", 1, NORMAL);
        cluster.advanceTime(4 * BUILD_MS);
        cluster.applyCommand(new Control.RemoveQueue(new QueueName("a"), "actor"));

        cluster.addQueues("a");
        cluster.submitChanges("a", "new", 1, NORMAL);
        cluster.advanceTime(4 * BUILD_MS);

        assertThat(cluster.findOutcome("new0").isLanded()).isTrue();
    }

    @Test
    void idleQueueHasNoPlannerAndNoRound() {
        List<String> createdQueues = new ArrayList<>();
        List<String> plannedQueues = new ArrayList<>();
        PlannedCluster cluster = new PlannedCluster(1, 4, queue -> {
            createdQueues.add(queue.getName().value());
            return createFixedPlanner(() -> {
                plannedQueues.add(queue.getName().value());
                return List.of();
            });
        });
        cluster.addQueues("unused", "emptied", "busy");
        cluster.submitChanges("emptied", "emptied", 1, NORMAL);
        cluster.applyCommand("emptied", new Command.CancelChange(new ChangeId("emptied0"), "submitter", false));
        cluster.advanceTime(0);
        plannedQueues.clear();

        cluster.submitChanges("busy", "busy", 1, NORMAL);
        cluster.applyCommand(new Control.SetBudget(3, "actor"));
        cluster.advanceTime(BUILD_MS);

        assertThat(createdQueues).doesNotContain("unused");
        assertThat(plannedQueues).containsOnly("busy");
    }

    @Test
    void rejectedCommandsOfOneQueueKeepNoSlotFromAnother() {
        Command invalidBuild = new Command.FundBuild(new ChangeId("unknown"), BuildKind.SPECULATIVE, List.of());
        PlannedCluster cluster = new PlannedCluster(
                1,
                2,
                queue -> queue.getName().value().equals("faulty")
                        ? createFixedPlanner(() -> List.of(invalidBuild))
                        : PlannedCluster.createPlanner(Policy.DEFAULT, queue));
        cluster.addQueues("faulty", "other");
        cluster.submitChanges("faulty", "faulty", 1, NORMAL);
        cluster.submitChanges("other", "other", 20, NORMAL);

        cluster.advanceTime(2 * BUILD_MS);

        assertThat(cluster.countSlots("other")).isEqualTo(2);
    }

    @Test
    void failuresOfOneQueueTakeNoWorkerFromAnother() {
        PlannedCluster cluster = new PlannedCluster(6, 4);
        cluster.addQueues("failing", "healthy");
        cluster.setFailurePredicate(
                (queue, build) -> queue.equals("failing") && build.workerName().equals("worker0"));
        cluster.submitChanges("failing", "failing", 30, NORMAL);
        cluster.advanceTime(8 * BUILD_MS);
        assertThat(countLandings(cluster, "failing")).isEqualTo(30);
        assertThat(cluster.getQueue("failing").getAttribution().getQuarantines())
                .containsOnlyKeys("worker0");

        cluster.submitChanges("healthy", "healthy", 200, NORMAL);
        cluster.advanceTime(BUILD_MS / 2);

        assertThat(cluster.countSlots("healthy")).isGreaterThanOrEqualTo(23);
    }

    @Test
    void workerThatFailsInTwoRepositoriesGetsNoBuildOfAThird() {
        PlannedCluster cluster = new PlannedCluster(6, 4);
        cluster.addQueues("a", "b", "third");
        cluster.setFailurePredicate((queue, build) -> build.workerName().equals("worker0"));
        cluster.submitChanges("a", "a", 30, NORMAL);
        cluster.submitChanges("b", "b", 30, NORMAL);
        cluster.advanceTime(10 * BUILD_MS);

        cluster.submitChanges("third", "third", 200, NORMAL);
        cluster.advanceTime(0);

        assertThat(cluster.getQueue("third").getLedger().getRuns())
                .hasSize(20)
                .noneMatch(run -> run.getSpec().workerName().equals("worker0"));
    }

    @Test
    void queueWithoutWorkerPreemptsNoBuild() {
        PlannedCluster cluster = new PlannedCluster(1, 8);
        cluster.addQueues("large", "stranded");
        cluster.setFailurePredicate((queue, build) -> queue.equals("stranded"));
        cluster.submitChanges("large", "large", 200, NORMAL);
        cluster.advanceTime(0);
        cluster.submitChanges("stranded", "stranded", 1, NORMAL);
        cluster.applyCommand(
                "stranded",
                new AttributionCommand.QuarantineWorker(
                        "worker0", new BuildId(1), List.of("stranded0"), new ChangeId("stranded0"), null));

        cluster.advanceTime(BUILD_MS / 2);

        assertThat(cluster.listEvents(QueueEvent.BuildCancelRequested.class)).isEmpty();
    }

    @Test
    void outageOfOneQueueLeavesAnotherItsShareAndItsVerdicts() {
        PlannedCluster cluster = new PlannedCluster(6, 4);
        cluster.addQueues("broken", "healthy");
        cluster.submitChanges("broken", "broken", 500, NORMAL);
        cluster.submitChanges("healthy", "healthy", 500, NORMAL);
        cluster.advanceTime(2 * BUILD_MS);
        long landedCount = countLandings(cluster, "healthy");

        cluster.setFailurePredicate((queue, build) -> queue.equals("broken"));
        cluster.advanceTime(10 * BUILD_MS);

        assertThat(countLandings(cluster, "healthy") - landedCount).isGreaterThanOrEqualTo(10 * 12);
        assertThat(cluster.getQueue("healthy").getFinalCount(FinalState.FAILED)).isZero();
        assertThat(cluster.getQueue("broken").getFinalCount(FinalState.FAILED)).isZero();
    }

    private static long countLandings(PlannedCluster cluster, String queue) {
        return cluster.getQueue(queue).getFinalCount(FinalState.LANDED);
    }

    private static Planner createFixedPlanner(Supplier<List<Command>> rounds) {
        return new Planner() {
            @Override
            public void observeTransition(Transition transition) {}

            @Override
            public List<Command> planRound(long nowMs) {
                return rounds.get();
            }

            @Override
            public double getLandProbability(PendingChange change) {
                return 1;
            }
        };
    }
}
