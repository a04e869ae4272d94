package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failure that has another cause counts neither against its change nor against its worker. */
class FailureCauseTest {
    private static final VirtualFarm.Result PASS =
            new VirtualFarm.Result(VirtualFarm.PASS.report(), Duration.ofSeconds(30));

    @Test
    void workersThatNeverPassedDoNotConfirmAFailure() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 3, 1);
        farm.applyCommand(new Control.SetBudget(2, "admin"));
        farm.setModel(run -> run.workerName().equals("worker-2") ? PASS : VirtualFarm.FAST_FAILURE);
        farm.submitChange("valid", "app");
        while (farm.queue.getAttribution().getRunningChecks().stream()
                .noneMatch(check -> check.workerName().equals("worker-2"))) {
            farm.runSeconds(1);
        }
        farm.applyCommand(new Control.SetWorkerDrained("worker-2", true, "admin"));
        farm.runMinutes(2);
        farm.applyCommand(new Control.SetWorkerDrained("worker-2", false, "admin"));
        farm.runMinutes(10);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("valid");
    }

    @Test
    void workerThatRestartsAfterItsCheckIsNotTrusted() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 1);
        farm.applyCommand(new Control.SetBudget(1, "admin"));
        farm.setModel(run -> run.tree().isEmpty() ? PASS : VirtualFarm.FAST_FAILURE);
        farm.submitChange("valid", "app");
        while (farm.queue.getAttribution().getRunningChecks().isEmpty()) {
            farm.runSeconds(1);
        }
        farm.applyCommand(new Control.SetBudget(0, "admin"));
        farm.runMinutes(1);
        farm.setModel(run -> VirtualFarm.FAST_FAILURE);
        List.of("worker-0", "worker-1").forEach(name -> farm.restartWorker(name, /* isShutdown= */ true));
        farm.applyCommand(new Control.SetBudget(1, "admin"));
        farm.runMinutes(2);
        farm.setModel(run -> PASS);
        farm.runMinutes(10);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("valid");
    }

    @Test
    void checksThatALapsedLeaseAbortsDoNotBreakTheMainline() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 1);
        farm.setModel(run -> new VirtualFarm.Result(BuildReport.SESSION_END, PASS.duration()));
        farm.pushDirectly();
        farm.pushDirectly("app");
        farm.runMinutes(3);

        assertThat(farm.listEvents(LogEvent.MainlineBroken.class)).isEmpty();
    }

    @Test
    void failuresOnATargetThatLeavesTheFaultAreDiscarded() {
        VirtualFarm farm = new VirtualFarm(Policy.NO_SPECULATION, 2, 4);
        farm.setModel(run -> VirtualFarm.createFailure(run.targets().toArray(String[]::new)));
        farm.pushDirectly();
        farm.pushDirectly("a", "b");
        farm.runMinutes(15);
        farm.submitChange("valid", "a");
        farm.runSeconds(1);
        farm.setModel(run -> run.targets().contains("b") ? VirtualFarm.createFailure("b") : VirtualFarm.PASS);
        farm.runMinutes(40);

        assertThat(farm.listEvents(LogEvent.FailuresDiscarded.class))
                .extracting(LogEvent.FailuresDiscarded::change)
                .contains("valid");
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("valid");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outageEndsAfterARestartOfTheLeader(boolean cancelsChanges) {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 3, 16);
        farm.submitChanges("earlier", 20, 20);
        farm.runMinutes(11);
        farm.setModel(run -> VirtualFarm.FAST_FAILURE);
        farm.submitChanges("c", 20, 20);
        while (farm.queue.getAttribution().getOutage() == null) {
            farm.runSeconds(1);
        }
        if (cancelsChanges) {
            farm.queue.getPendingAndHeldChanges().stream()
                    .toList()
                    .forEach(change -> farm.applyCommand(new Command.CancelChange(change.getId(), "author", false)));
        }
        farm.replacePlanner();
        farm.setModel(run -> VirtualFarm.PASS);
        farm.runMinutes(45);

        assertThat(farm.queue.getAttribution().getOutage()).isNull();
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(cancelsChanges ? 20 : 40);
    }

    @Test
    void changeWaitsForAPrerequisiteThatIsHeldForTheMainline() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 2);
        Function<VirtualFarm.Run, VirtualFarm.Result> healthyModel =
                run -> run.tree().contains("consumer") && !run.tree().contains("provider")
                        ? VirtualFarm.createFailure("app")
                        : VirtualFarm.PASS;
        farm.setModel(
                run -> run.targets().contains("lib") ? VirtualFarm.createFailure("lib") : healthyModel.apply(run));
        farm.pushDirectly();
        farm.submitChange("provider", "app", "lib");
        farm.submitChange("consumer", "app");
        farm.pushDirectly("lib");
        farm.runMinutes(90);
        farm.setModel(healthyModel);
        farm.runMinutes(90);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("provider", "consumer");
    }

    @Test
    void changeWithoutAFailureOfItsOwnWinsItsConflict() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 2);
        Set<String> conflict = Set.of("earlier", "later");
        farm.setModel(run -> {
            if (run.tree().contains("earlier") && !run.tree().contains("later")) {
                return new VirtualFarm.Result(PASS.report(), Duration.ofMinutes(30));
            }
            boolean fails =
                    run.tree().containsAll(conflict) || run.tree().stream().anyMatch(id -> id.startsWith("defective"));
            return fails
                    ? new VirtualFarm.Result(VirtualFarm.createFailure("app").report(), PASS.duration())
                    : PASS;
        });
        for (String id : List.of("valid-1", "defective-1", "defective-2", "valid-2", "defective-3", "defective-4")) {
            farm.submitChange(id, "app");
            farm.runMinutes(3);
        }
        farm.submitChange("earlier", "app");
        farm.submitChange("later", "app");
        farm.runMinutes(70);

        assertThat(farm.listChanges(FinalState.LANDED)).contains("earlier").doesNotContain("later");
    }

    @Test
    void workersThatLoseEveryBuildAreQuarantined() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 3, 2);
        farm.setModel(run -> run.workerName().equals("worker-2") ? PASS : VirtualFarm.INFRASTRUCTURE_ERROR);
        for (int index = 0; index < 8; index++) {
            farm.submitChange("c" + index, "t" + index);
            farm.runMinutes(2);
        }

        assertThat(farm.queue.getAttribution().getQuarantines()).containsOnlyKeys("worker-0", "worker-1");
    }

    @ParameterizedTest
    @CsvSource({"ADAPTIVE, false", "ADAPTIVE, true", "BEST_FIRST, false", "SINGLE_PATH, true"})
    void changeWithTheIdOfAChecksHeadIsAnOrdinaryChange(Policy policy, boolean isDefective) {
        String id = ChangeId.MAINLINE.value();
        VirtualFarm farm = new VirtualFarm(policy, 2, 2);
        farm.pushDirectly();
        farm.setModel(
                run -> !run.tree().contains("fix") || (isDefective && run.tree().contains(id))
                        ? VirtualFarm.FAST_FAILURE
                        : PASS);
        farm.pushDirectly("app");
        farm.submitChange(id, "app");
        farm.runMinutes(2);
        farm.submitChange("fix", "app");
        farm.runMinutes(10);

        assertThat(farm.listChanges(isDefective ? FinalState.FAILED : FinalState.LANDED))
                .contains(id);
    }

    @Test
    void changeThatArrivesWithoutCapacityNeedsThePassesOfAnIdleQueue() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 1, 16);
        farm.applyCommand(new Control.SetWorkerDrained("worker-0", true, "admin"));
        farm.submitChange("only", "app");
        farm.runSeconds(5);
        farm.applyCommand(new Control.SetWorkerDrained("worker-0", false, "admin"));
        farm.runSeconds(1);

        assertThat(farm.queue.findPendingChange(new ChangeId("only")).getRequiredPassCount())
                .isEqualTo(3);
    }
}
