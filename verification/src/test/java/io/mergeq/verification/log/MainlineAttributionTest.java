package io.mergeq.verification.log;

import static io.mergeq.verification.log.VirtualFarm.PASS;
import static io.mergeq.verification.log.VirtualFarm.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Direct pushes, checks and flakes neither decide a verdict nor stop the queue. */
class MainlineAttributionTest {
    @ParameterizedTest
    @EnumSource
    void landsTheFixBehindADefectiveChangeThatAlsoNamesTheBrokenTarget(Policy policy) {
        VirtualFarm farm = new VirtualFarm(policy, 2, 8);
        farm.pushDirectly();
        farm.setModel(run -> {
            boolean isBroken = run.targets().contains("x") && !run.tree().contains("fix");
            if (run.tree().contains("defective")) {
                return isBroken ? createFailure("a", "x") : createFailure("a");
            }
            return isBroken ? createFailure("x") : PASS;
        });
        farm.pushDirectly("x");
        farm.submitChange("defective", "a", "x");
        farm.submitChange("fix", "x");
        farm.runMinutes(90);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("fix");
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");
        assertThat(farm.queue.getMainline().isVerified()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkOfAllTargetsBreaksOnlyTheTargetThatItNames(boolean followsPush) {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 8);
        farm.setModel(run -> {
            if (run.targets().contains("x") || run.targets().contains(ChangeSpec.ALL_TARGETS)) {
                return createFailure("x");
            }
            return run.tree().contains("defective") ? createFailure("z") : PASS;
        });
        if (followsPush) {
            farm.pushDirectly(ChangeSpec.ALL_TARGETS);
        }
        farm.submitChange("wide", ChangeSpec.ALL_TARGETS);
        farm.runMinutes(35);
        farm.submitChange("valid", "y");
        farm.submitChange("defective", "z");
        farm.runMinutes(35);

        assertThat(farm.queue.getMainline().getBreakage().targets()).containsExactly("x");
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("valid");
        // It may need the wide change, so it is built with that change too.
        farm.runMinutes(45);
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");
    }

    @Test
    void onlyTheCheckThatEndsABreakageReportsARecovery() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 8);
        farm.pushDirectly();
        farm.setModel(run -> run.targets().contains("x") ? createFailure("x") : PASS);
        farm.pushDirectly("x");
        farm.runMinutes(60);
        farm.pushDirectly("y");
        farm.runMinutes(60);

        assertThat(farm.queue.getMainline().getBreakage()).isNotNull();
        assertThat(farm.listEvents(LogEvent.MainlineVerified.class))
                .isNotEmpty()
                .allMatch(event -> event.recovered() == null);

        farm.setModel(run -> PASS);
        farm.pushDirectly("x");
        farm.runMinutes(60);

        assertThat(farm.listEvents(LogEvent.MainlineVerified.class))
                .filteredOn(event -> event.recovered() != null)
                .hasSize(1);
    }

    @Test
    void oneFlakeDoesNotQuarantineAWorker() {
        VirtualFarm farm = new VirtualFarm(Policy.NO_SPECULATION, 1, 1);
        farm.setModel(run -> run.workerName().equals("worker-0") ? VirtualFarm.FAST_FAILURE : PASS);
        farm.submitChange("c", "t");
        ChangeId id = new ChangeId("c");
        farm.applyCommand(new Command.RequirePasses(id, 4));
        farm.applyCommand(new Command.FundBuild(id, BuildKind.SPECULATIVE, List.of()));
        // The worker gets no further build, so no pass ends its streak.
        farm.applyCommand(new Control.SetWorkerDrained("worker-0", true, "admin"));
        farm.applyCommand(new Control.SetBudget(8, "admin"));
        farm.addWorker("other", 8);
        farm.runMinutes(1);
        for (int count = 0; count < 3; count++) {
            farm.applyCommand(new Command.FundBuild(id, BuildKind.HEDGE, List.of()));
        }
        farm.runMinutes(15);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("c");
        assertThat(farm.listEvents(LogEvent.WorkerQuarantined.class)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void urgentChangeThatFailsDuringAPushStopsNoFunding(Policy policy) {
        VirtualFarm farm = new VirtualFarm(policy, 2, 8);
        farm.pushDirectly();
        farm.setModel(run ->
                run.tree().contains("urgent") && !run.tree().contains("prerequisite") ? createFailure("t") : PASS);
        farm.setCompletesPushes(false);
        farm.submitChange("pushed", "p");
        farm.submitChange("prerequisite", "t");
        farm.submitChange("urgent", "t");
        farm.applyCommand(new Control.SetChangeUrgent(new ChangeId("urgent"), true, "admin"));
        farm.runMinutes(45);
        farm.submitChange("later", "other");
        farm.runMinutes(11);

        assertThat(farm.queue.findPendingChange(new ChangeId("urgent")).isUrgent())
                .isFalse();
        assertThat(VerdictRules.findEligiblePass(farm.queue.findPendingChange(new ChangeId("later"))))
                .isNotNull();

        farm.setCompletesPushes(true);
        farm.runMinutes(25);
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(4).containsSubsequence("prerequisite", "urgent");
    }

    @Test
    void healthyQueueStopsCheckingInAdvance() {
        VirtualFarm farm = new VirtualFarm(Policy.SINGLE_PATH, 1, 100);
        farm.submitChanges("first", 50, 50);
        farm.runMinutes(11);
        long lastBuildId = farm.queue.getLastBuildId();
        for (int index = 0; index < 5; index++) {
            farm.submitChange("c" + index, "t");
            farm.runMinutes(11);
        }

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(55);
        assertThat(farm.queue.getLastBuildId()).isEqualTo(lastBuildId + 5);
    }

    @Test
    void buildsThatAreLostWithTheirSessionsGetNoChecks() {
        VirtualFarm farm = new VirtualFarm(Policy.SINGLE_PATH, 1, 1);
        farm.applyCommand(new Control.SetBudget(20, "admin"));
        farm.submitChanges("c", 6, 6);
        for (int index = 0; index < 65; index++) {
            farm.addWorker("job-" + index, 10);
            farm.runMinutes(1);
            farm.applyCommand(new Command.CloseSession(new SessionId("job-" + index), 0L));
            farm.runSeconds(1);
        }
        farm.runMinutes(11);

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(6);
        assertThat(farm.listEvents(LogEvent.BuildFunded.class))
                .extracting(LogEvent.BuildFunded::kind)
                .doesNotContain("mainline_check");
    }
}
