package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.planner.Policy;
import io.mergeq.planner.prior.DurationPrior;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SkippingSimulationTest {
    private static final double FIXED_COST_SHARE = 0.6;

    @Test
    void shortBuildsKeepThePromisesAndTeachTheirSavingWithoutLoweringTheMean() {
        Workload workload = WorkloadGenerator.generateWorkload(
                Profile.PEAK
                        .getDescription()
                        .withValue(LoadParameter.HOURS, 1)
                        .withValue(LoadParameter.TEST_REPORTS, 1)
                        .withValue(LoadParameter.FIXED_COST_SHARE, FIXED_COST_SHARE),
                1);
        HistoryChecker checker = HistoryChecker.forSimulation(workload);
        TransitionConverter converter = new TransitionConverter();
        List<ChangeOutcome> outcomes = new ArrayList<>();

        Simulator.runWorkload(workload, queue -> Policy.DEFAULT.createPlanner(queue, List.of()), transition -> {
            converter.convertTransition(transition).forEach(checker::checkEntry);
            for (QueueEvent event : transition.events()) {
                if (event instanceof QueueEvent.ChangeResolved resolved
                        && resolved.outcome().builds().stream()
                                .anyMatch(build -> build.spec().skipsTargets())) {
                    outcomes.add(resolved.outcome());
                }
            }
        });

        assertThat(checker.finishCheck().violation()).isNull();
        assertThat(outcomes).hasSizeGreaterThan(30);
        DurationPrior durations = new DurationPrior();
        outcomes.forEach(durations::learnOutcome);
        assertThat(durations.predictDurationRatio(1)).isCloseTo(FIXED_COST_SHARE, within(0.08));
        assertThat(durations.getMeanMs() / 1000)
                .isCloseTo(
                        workload.changes().stream()
                                .mapToDouble(change -> change.simulation().durationS())
                                .average()
                                .orElseThrow(),
                        within(100.0));
    }
}
