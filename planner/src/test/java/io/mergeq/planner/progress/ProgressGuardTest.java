package io.mergeq.planner.progress;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.PlannedCluster;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.planner.cluster.ClusterPlanner;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ProgressGuardTest implements PlannerListener {
    private static final String QUEUE = QueueName.DEFAULT.value();
    private static final long TIMEOUT_MS = 2L * ProgressTimer.TIMEOUT_BUILD_COUNT * PlannedCluster.BUILD_MS;

    private final List<String> activations = new ArrayList<>();
    private final Set<String> problems = new HashSet<>();
    private @Nullable String currentProblem;

    private enum Defect {
        PROPOSES_NOTHING,
        HOLDS_EVERYTHING,
        SUSPECTS_EVERYTHING,
        PREEMPTS_EVERYTHING,
        ONLY_PROBES,
        THROWS_IN_ROUNDS,
        THROWS_ERROR_IN_OBSERVATIONS,
        THROWS_IN_CONSTRUCTOR
    }

    static Stream<Arguments> listDefectsAndBudgets() {
        return Stream.of(Defect.values()).flatMap(defect -> Stream.of(1, 3).map(count -> Arguments.of(defect, count)));
    }

    @ParameterizedTest
    @MethodSource("listDefectsAndBudgets")
    void everyChangeGetsItsVerdictUnderADefectivePolicy(Defect defect, int budget) {
        PlannedCluster cluster = createCluster(budget, queue -> new DefectivePolicy(queue, defect));
        cluster.setFailurePredicate((queue, build) -> build.head().value().equals("defective")
                || build.assumesLanded().listIds(cluster.getQueue(queue)).contains(new ChangeId("defective")));
        cluster.submitChange(QUEUE, "parent", "a", null, Priority.NORMAL);
        cluster.submitChange(QUEUE, "child", "a", "parent", Priority.NORMAL);
        cluster.submitChange(QUEUE, "defective", "a", null, Priority.NORMAL);
        cluster.submitChange(QUEUE, "low", "a", null, Priority.LOW);
        cluster.submitChange(QUEUE, "other", "b", null, Priority.NORMAL);

        for (int step = 0; step < 80 && cluster.getQueue(QUEUE).countPendingAndHeldChanges() > 0; step++) {
            cluster.advanceTime(TIMEOUT_MS / 10);
        }

        assertThat(cluster.getQueue(QUEUE).getPendingAndHeldChanges()).isEmpty();
        assertThat(List.of("parent", "child", "low", "other"))
                .allMatch(id -> cluster.findOutcome(id).isLanded());
        assertThat(cluster.findOutcome("defective").verdict().state()).isEqualTo(FinalState.FAILED);
        assertThat(activations).hasSizeBetween(1, 5).first().asString().startsWith("change parent is overdue");
        assertThat(problems)
                .anyMatch(problem -> problem.contains(
                        defect.name().startsWith("THROWS") ? "injected failure" : "the planner has not built it"));
    }

    @Test
    void problemEndsWithTheVerdict() {
        PlannedCluster cluster = createCluster(1, queue -> new DefectivePolicy(queue, Defect.PROPOSES_NOTHING));
        cluster.submitChanges(QUEUE, "c", 1, Priority.NORMAL);

        cluster.advanceTime(ProgressTimer.MIN_TIMEOUT_MS - 1);
        assertThat(currentProblem).isNull();
        cluster.advanceTime(2);
        assertThat(currentProblem).startsWith("change c0 is overdue");
        cluster.advanceTime(2 * PlannedCluster.BUILD_MS);

        assertThat(cluster.findOutcome("c0").isLanded()).isTrue();
        assertThat(currentProblem).isNull();
    }

    @Test
    void soundPolicyIsNotOverruledInABacklogOrAPause() {
        PlannedCluster cluster = createCluster(1, queue -> Policy.DEFAULT.createPlanner(queue, List.of()));
        cluster.submitChanges(QUEUE, "low", 3, Priority.LOW);
        cluster.submitChanges(QUEUE, "c", 60, Priority.NORMAL);
        cluster.applyCommand(new Control.PauseLanding("reason", "actor"));
        cluster.advanceTime(3 * TIMEOUT_MS);
        cluster.applyCommand(new Control.ResumeLanding("actor"));
        cluster.advanceTime(TIMEOUT_MS);

        assertThat(cluster.getQueue(QUEUE).getPendingAndHeldChanges()).isEmpty();
        assertThat(activations).isEmpty();
        assertThat(problems).isEmpty();
    }

    @Test
    void slowBuildMakesNoChangeOverdue() {
        PlannedCluster cluster = createCluster(1, queue -> Policy.DEFAULT.createPlanner(queue, List.of()));
        cluster.submitChanges(QUEUE, "fast", 1, Priority.NORMAL);
        cluster.advanceTime(2 * PlannedCluster.BUILD_MS);
        cluster.setDurationFactor(build -> build.head().value().equals("slow0") ? 200 : 1);
        cluster.submitChanges(QUEUE, "slow", 1, Priority.NORMAL);
        cluster.advanceTime(TIMEOUT_MS);

        cluster.submitChanges(QUEUE, "urgent", 1, Priority.NORMAL);
        cluster.applyCommand(new Control.SetChangeUrgent(new ChangeId("urgent0"), true, "actor"));
        cluster.advanceTime(300 * PlannedCluster.BUILD_MS);

        assertThat(cluster.getQueue(QUEUE).getPendingAndHeldChanges()).isEmpty();
        assertThat(activations).isEmpty();
        assertThat(problems).isEmpty();
    }

    @Test
    void urgentChangeIsServedFirst() {
        PlannedCluster cluster = createCluster(1, queue -> new DefectivePolicy(queue, Defect.THROWS_IN_ROUNDS));
        cluster.submitChanges(QUEUE, "c", 3, Priority.NORMAL);
        cluster.applyCommand(new Control.SetChangeUrgent(new ChangeId("c2"), true, "actor"));

        cluster.advanceTime(3 * PlannedCluster.BUILD_MS / 2);

        assertThat(cluster.findOutcome("c2")).isNotNull();
    }

    @Override
    public void observeFailure(QueueName queue, Throwable cause) {
        assertThat(cause).hasMessage("injected failure");
    }

    @Override
    public void observeActivation(QueueName queue, String message) {
        activations.add(message);
    }

    @Override
    public void setProblem(QueueName queue, @Nullable String message) {
        currentProblem = message;
        Stream.ofNullable(message).forEach(problems::add);
    }

    private PlannedCluster createCluster(int budget, Function<QueueView, Planner> policyFactory) {
        return new PlannedCluster(
                budget,
                1,
                queue -> ClusterPlanner.createQueuePlanner(
                        queue, outcomes -> policyFactory.apply(queue), List::of, this));
    }

    private static final class DefectivePolicy implements Planner {
        private static final long ROUND_INTERVAL_MS = 60_000;

        private final QueueView queue;
        private final Defect defect;
        private long nextRoundAtMs;

        DefectivePolicy(QueueView queue, Defect defect) {
            this.queue = queue;
            this.defect = defect;
            if (defect == Defect.THROWS_IN_CONSTRUCTOR) {
                throw new IllegalStateException("injected failure");
            }
        }

        @Override
        public void observeTransition(Transition transition) {
            if (defect == Defect.THROWS_ERROR_IN_OBSERVATIONS) {
                throw new StackOverflowError("injected failure");
            }
        }

        @Override
        public List<Command> planRound(long nowMs) {
            List<ChangeId> ids =
                    queue.getPendingChanges().stream().map(PendingChange::getId).toList();
            // A suspect may be released at once, so holding it in every round would stop the virtual time.
            boolean isPeriodicRound = nowMs >= nextRoundAtMs;
            nextRoundAtMs = isPeriodicRound ? nowMs + ROUND_INTERVAL_MS : nextRoundAtMs;
            Stream<Command> probes = ids.stream().map(id -> Command.FundBuild.createProbe(id, List.of()));
            return switch (defect) {
                case HOLDS_EVERYTHING ->
                    ids.isEmpty() ? List.of() : List.of(new Command.HoldChanges(ids, HoldReason.UNVERIFIED));
                case SUSPECTS_EVERYTHING ->
                    ids.stream()
                            .filter(id -> isPeriodicRound)
                            .<Command>map(Command.HoldSuspect::new)
                            .toList();
                case PREEMPTS_EVERYTHING ->
                    Stream.concat(
                                    probes.filter(probe -> isPeriodicRound),
                                    queue.getLedger().getChargedBuilds().stream()
                                            .map(build -> new Command.PreemptBuild(build.getId())))
                            .toList();
                case ONLY_PROBES -> probes.toList();
                case THROWS_IN_ROUNDS -> throw new IllegalStateException("injected failure");
                case THROWS_ERROR_IN_OBSERVATIONS -> List.of(new Command.AdvanceTime());
                default -> List.of();
            };
        }

        @Override
        public long getNextRoundAtMs() {
            return defect == Defect.PROPOSES_NOTHING ? Long.MAX_VALUE : nextRoundAtMs;
        }

        @Override
        public boolean verifiesChanges() {
            return true;
        }

        @Override
        public double getLandProbability(PendingChange change) {
            return 1;
        }
    }
}
