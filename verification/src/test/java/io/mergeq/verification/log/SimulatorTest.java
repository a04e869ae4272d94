package io.mergeq.verification.log;

import static io.mergeq.simulator.TestWorkloads.createChange;
import static io.mergeq.simulator.TestWorkloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.QueueStalledException;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulatorTest {
    /** Proposes the same commands in every round. */
    private record FixedPlanner(List<Command> commands, LongConsumer roundListener, LongSupplier nextRoundAtMs)
            implements Planner {
        @Override
        public void observeTransition(Transition transition) {}

        @Override
        public List<Command> planRound(long nowMs) {
            roundListener.accept(nowMs);
            return commands;
        }

        @Override
        public long getNextRoundAtMs() {
            return nextRoundAtMs.getAsLong();
        }

        @Override
        public double getLandProbability(PendingChange change) {
            return 1;
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyPolicyHasATestOfItsPromises(Policy policy) throws ClassNotFoundException {
        assertThat(Class.forName(getClass().getPackageName() + "." + AbstractPolicyPromisesTest.getClassName(policy)))
                .hasSuperclass(AbstractPolicyPromisesTest.class);
    }

    @Test
    void measuresFailureAndRebuild() {
        Workload workload = createWorkload(createChange("a", 0, Defect.of("t")), createChange("b", 60));

        // The check after the first failure of change a ends at 1,210 s, and the only build of change b at 1,310 s.
        assertThat(runPolicy(workload, Policy.NO_SPECULATION, new ArrayList<>()))
                .isEqualTo(
                        new Metrics(2, 1, 1, 0, 20.83, 20.83, 20.83, null, 20.83, 20.83, 20.17, 0, 0, 2, 11.75, 2, 0));
        assertThat(Oracle.runWorkload(workload))
                .isEqualTo(new Metrics(2, 1, 1, 0, 1.67, 1.67, 1.67, null, 1.67, 1.67, 1.67, 0, 0, 1, 1.67, 2, 0));
    }

    @Test
    void oracleWaitsForDependenciesAndFailsStacks() {
        SimulationSpec shortBuild = SimulationSpec.of(1, 1, List.of());
        Metrics metrics = Oracle.runWorkload(createWorkload(
                createChange("a", 0, Defect.of("t")),
                new WorkloadChange("stacked", 1, "author", List.of("t"), 1, "a", null, shortBuild),
                new WorkloadChange("cancelled", 2, "author", List.of("t"), 1, null, 50.0, shortBuild),
                new WorkloadChange("waiting", 40, "author", List.of("t"), 1, null, null, shortBuild)));

        assertThat(metrics)
                .extracting(
                        Metrics::landed, Metrics::failed, Metrics::cancelled, Metrics::p99Min, Metrics::falseRejections)
                .containsExactly(1, 2, 1, 1.0, 0);
    }

    @Test
    void leavesSlotsOfAnExcessiveBudgetFree() {
        Workload workload = WorkloadGenerator.generateWorkload(
                Profile.PEAK
                        .getDescription()
                        .withValue(LoadParameter.HOURS, 0.75)
                        .withValue(LoadParameter.BUDGET, 8_000),
                1);

        assertThat(Simulator.runWorkload(workload, queue -> Policy.DEFAULT.createPlanner(queue, List.of()))
                        .maxActiveBuilds())
                .isBetween(800, 7_000);
    }

    @Test
    void toleratesLongIdlePeriods() {
        Workload workload = createWorkload(createChange("a", 0), createChange("b", 1_000_000));

        assertThat(runPolicy(workload, Policy.DEFAULT, new ArrayList<>()).landed())
                .isEqualTo(2);
    }

    @Test
    void reportsStalledQueue() {
        Workload workload = createWorkload(createChange("a", 0));
        AtomicLong lastRoundAtMs = new AtomicLong();
        Command probe = new Command.FundBuild(new ChangeId("a"), BuildKind.PROBE, List.of());

        assertThatThrownBy(() -> runUnguarded(workload, new FixedPlanner(List.of(), nowMs -> {}, () -> Long.MAX_VALUE)))
                .isInstanceOf(QueueStalledException.class)
                .hasMessageContaining("(oldest: a): no build is running");
        assertThatThrownBy(() -> runUnguarded(
                        workload, new FixedPlanner(List.of(), lastRoundAtMs::set, () -> lastRoundAtMs.get() + 1000)))
                .hasMessageContaining("no change became final");
        assertThatThrownBy(() ->
                        runUnguarded(workload, new FixedPlanner(List.of(probe), nowMs -> {}, () -> Long.MAX_VALUE)))
                .hasMessageContaining("no change became final");
    }

    @Test
    void countsActivationsOfTheProgressGuard() {
        Metrics metrics = Simulator.runWorkload(
                createWorkload(createChange("a", 0)),
                queue -> new FixedPlanner(List.of(), nowMs -> {}, () -> Long.MAX_VALUE));

        assertThat(metrics.landed()).isEqualTo(1);
        assertThat(metrics.guardActivations()).isEqualTo(1);
    }

    /** Replaces the whole planner, with its progress guard. */
    private static void runUnguarded(Workload workload, Planner planner) {
        Simulator.runDecoratedPlanner(workload, queue -> planner, guarded -> planner);
    }

    static Metrics runPolicy(Workload workload, Policy policy, List<LogEntry> log) {
        TransitionConverter converter = new TransitionConverter();
        return Simulator.runWorkload(
                workload,
                queue -> policy.createPlanner(queue, List.of()),
                transition -> log.addAll(converter.convertTransition(transition)));
    }
}
