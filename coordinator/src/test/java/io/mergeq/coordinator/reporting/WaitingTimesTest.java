package io.mergeq.coordinator.reporting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.math.Stats;
import com.google.common.reflect.Reflection;
import io.mergeq.api.QueueStatistics.WaitCause;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.Page;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Compares the time that the waits attribute to the budget with what more slots really save in the simulator. */
class WaitingTimesTest {
    /** Means over the landed changes of one run. */
    private record Account(double latencyMs, double budgetCostMs) {}

    @Test
    void budgetCostFallsByWhatMoreSlotsSave() {
        Workload workload = WorkloadGenerator.generateWorkload(
                Profile.PEAK.getDescription().withValues(Map.of(LoadParameter.HOURS, 1.0)), 1);

        Account ample = computeAccount(workload.withBudget(1_600));
        for (int budget : List.of(400, 800)) {
            Account scarce = computeAccount(workload.withBudget(budget));

            assertThat(scarce.budgetCostMs() - ample.budgetCostMs())
                    .as("the saving from a budget of %d", budget)
                    .isCloseTo(scarce.latencyMs() - ample.latencyMs(), withinPercentage(35));
        }
    }

    private static Account computeAccount(Workload workload) {
        List<FinalChange> changes = new ArrayList<>();
        Map<Long, ChangeId> idsBySequence = new HashMap<>();
        Simulator.runWorkload(workload, queue -> Policy.DEFAULT.createPlanner(queue, List.of()), transition -> {
            for (QueueEvent event : transition.events()) {
                if (event instanceof QueueEvent.ChangeAccepted accepted) {
                    idsBySequence.put(accepted.sequence(), accepted.spec().id());
                } else if (event instanceof MainlineEvent.ChangeReleased released) {
                    idsBySequence.put(released.sequence(), released.change());
                } else if (event instanceof QueueEvent.ChangeResolved resolved) {
                    changes.add(new FinalChange(
                            resolved.outcome(), new Payload("test", "", List.of()), "", "", QueueName.DEFAULT));
                }
            }
        });
        List<FinalChangeSummary> summaries = Streams.mapWithIndex(changes.stream(), WaitingTimesTest::createSummary)
                .toList();
        Map<ChangeId, FinalChange> changesById =
                Maps.uniqueIndex(changes, change -> change.outcome().spec().id());
        HistoryReader history = Reflection.newProxy(HistoryReader.class, (proxy, method, arguments) -> {
            if (method.getName().equals("findChange")) {
                return changesById.get((ChangeId) arguments[0]);
            }
            if (method.getName().equals("listChangeEvents")) {
                return List.of();
            }
            if (method.getName().equals("getChangeId")) {
                return idsBySequence.get((Long) arguments[0]);
            }
            int end = Math.toIntExact((Long) arguments[1]);
            return new Page<>(Lists.reverse(summaries.subList(Math.max(0, end - (Integer) arguments[2]), end)), null);
        });
        WaitingTimes waits = new WaitingTimes(history);
        List<Long> latenciesMs = new ArrayList<>();
        List<Long> costsMs = new ArrayList<>();
        for (FinalChangeSummary summary : summaries) {
            if (summary.state() == FinalState.LANDED) {
                Map<WaitCause, Long> timesMs = waits.computeTimesMs(
                        summary.index(), changesById.get(summary.id()).outcome());
                assertThat(sumValues(timesMs)).isEqualTo(summary.getLatencyMs());
                latenciesMs.add(summary.getLatencyMs());
                costsMs.add(sumValues(Maps.filterKeys(timesMs, WaitCause::isBudgetCost)));
            }
        }
        return new Account(Stats.meanOf(latenciesMs), Stats.meanOf(costsMs));
    }

    private static long sumValues(Map<WaitCause, Long> timesMs) {
        return timesMs.values().stream().mapToLong(Long::longValue).sum();
    }

    private static FinalChangeSummary createSummary(FinalChange change, long index) {
        ChangeOutcome outcome = change.outcome();
        return new FinalChangeSummary(
                index,
                change.queue(),
                index,
                outcome.spec().id(),
                outcome.verdict().state(),
                outcome.sequence(),
                "",
                "",
                outcome.acceptedAtMs(),
                outcome.resolvedAtMs(),
                1,
                0);
    }
}
