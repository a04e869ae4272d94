package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each state in which a change waits has an exit that does not depend on that change. */
class WaitExitTest {
    private static final VirtualFarm.Result FAILURE =
            new VirtualFarm.Result(VirtualFarm.createFailure("app").report(), Duration.ofSeconds(5));
    private static final VirtualFarm.Result PASS =
            new VirtualFarm.Result(VirtualFarm.PASS.report(), Duration.ofSeconds(30));

    private VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 8);

    @Test
    void pushAfterTheBreakageDoesNotHoldTheFix() {
        breakMainline(/* followsPush= */ false);
        farm.submitChange("fix", "app");
        farm.runSeconds(2);
        farm.pushDirectly("app");

        assertFixLandsWithoutHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pushesToAnotherTargetDoNotKeepTheFixBehindAFailingChange(boolean namesTargets) {
        farm.pushDirectly();
        farm.setModel(run -> {
            String[] failedTargets = namesTargets ? run.targets().toArray(String[]::new) : new String[0];
            return run.tree().contains("fix") && !run.targets().contains("web")
                    ? PASS
                    : new VirtualFarm.Result(
                            VirtualFarm.createFailure(failedTargets).report(), PASS.duration());
        });
        farm.pushDirectly(namesTargets ? new String[] {"app", "web"} : new String[] {ChangeSpec.ALL_TARGETS});
        farm.submitChange("earlier", "app");
        farm.submitChange("fix", "app");
        for (int index = 0; index < 30; index++) {
            farm.runSeconds(10);
            farm.pushDirectly("web");
        }

        assertThat(farm.listChanges(FinalState.LANDED)).startsWith("fix");
    }

    @Test
    void lostBuildsDoNotHoldTheFix() {
        breakMainline(/* followsPush= */ true);
        farm.submitChange("fix", "app");
        farm.runSeconds(2);
        List.of("worker-0", "worker-1").forEach(name -> farm.restartWorker(name, /* isShutdown= */ true));

        assertFixLandsWithoutHold();
    }

    @Test
    void failuresOnOneWorkerDoNotHoldTheFix() {
        breakMainline(/* followsPush= */ true);
        farm.setModel(run -> run.tree().contains("fix") && run.workerName().equals("worker-0") ? PASS : FAILURE);
        farm.submitChange("fix", "app");

        assertFixLandsWithoutHold();
    }

    @Test
    void fixThatWasHeldIsRetried() {
        breakMainline(/* followsPush= */ true);
        farm.setModel(run -> FAILURE);
        farm.submitChange("fix", "app");
        farm.runMinutes(2);
        assertThat(listHeldIds()).contains("fix");

        farm.setModel(run -> run.tree().contains("fix") ? PASS : FAILURE);
        farm.replacePlanner();
        farm.runMinutes(15);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("fix", "feature");
    }

    @Test
    void fixReturnsOnceTheTargetOnWhichItFailedIsRepaired() {
        farm.pushDirectly();
        farm.setModel(run -> {
            String[] failedTargets = run.targets().stream()
                    .filter(target -> !run.tree().contains("fix-" + target))
                    .toArray(String[]::new);
            return failedTargets.length == 0 ? VirtualFarm.PASS : VirtualFarm.createFailure(failedTargets);
        });
        farm.pushDirectly("app", "web");
        farm.submitChange("fix-app", "app", "web");
        farm.runMinutes(25);
        farm.submitChange("fix-web", "web");
        farm.runMinutes(50);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("fix-web", "fix-app");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkThatExceedsTheTimeoutIsSplit(boolean isOneChange) {
        String[] targets = {"a", "b", "c", "d", "e", "f"};
        farm.pushDirectly();
        farm.setModel(run -> VirtualFarm.limitDuration(
                run.tree().isEmpty() ? PASS.report() : VirtualFarm.FAST_FAILURE.report(),
                Duration.ofSeconds(5L * run.targets().size()),
                Duration.ofSeconds(12)));
        farm.pushDirectly(targets);
        if (isOneChange) {
            farm.submitChange("wide", targets);
        } else {
            Arrays.stream(targets).forEach(target -> farm.submitChange("break-" + target, target));
        }
        farm.runMinutes(3);

        assertThat(farm.listChanges(FinalState.FAILED)).hasSize(isOneChange ? 1 : targets.length);
        assertThat(farm.queue.getMainline().isVerified()).isTrue();
        assertThat(farm.listEvents(LogEvent.MainlineBroken.class)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 4", "2, 1", "2, 4"})
    void changeThatLosesEveryBuildFails(int workerCount, int budget) {
        farm = new VirtualFarm(Policy.DEFAULT, workerCount, 4);
        farm.applyCommand(new Control.SetBudget(budget, "admin"));
        farm.setModel(run -> run.tree().contains("lost") ? VirtualFarm.INFRASTRUCTURE_ERROR : VirtualFarm.PASS);
        farm.submitChange("lost", "app");
        farm.submitChange("dependent", "app");
        farm.runMinutes(45);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("lost");
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("dependent");
        assertThat(farm.queue.getLastBuildId()).isLessThan(50);
    }

    @Test
    void recoveryChecksVisitEveryWorker() {
        farm = new VirtualFarm(Policy.DEFAULT, 3, 8);
        breakMainline(/* followsPush= */ true);
        farm.addWorker("bad-0", 100);
        farm.addWorker("bad-1", 100);
        farm.setModel(run -> run.workerName().startsWith("bad") ? FAILURE : PASS);
        farm.runMinutes(3);

        assertThat(farm.queue.getMainline().getBreakage()).isNull();
    }

    @Test
    void testsOfQuarantinedWorkersLeaveTheOnlySlotToChanges() {
        farm = new VirtualFarm(Policy.DEFAULT, 3, 1);
        farm.applyCommand(new Control.SetBudget(1, "admin"));
        farm.setModel(run -> run.workerName().equals("worker-0")
                ? PASS
                : new VirtualFarm.Result(FAILURE.report(), Duration.ofSeconds(65)));
        farm.submitChange("first", "app");
        for (String name : List.of("worker-1", "worker-2")) {
            farm.applyCommand(new AttributionCommand.QuarantineWorker(
                    name, new BuildId(1), List.of("app"), new ChangeId("first"), null));
        }
        farm.runMinutes(2);
        farm.submitChange("second", "app");
        farm.runMinutes(3);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("first", "second");
    }

    @ParameterizedTest
    @EnumSource
    void everyPolicyFundsThePassesThatAnotherHasRequired(Policy policy) {
        farm.setModel(run -> PASS);
        farm.submitChange("change", "app");
        farm.applyCommand(new Command.RequirePasses(new ChangeId("change"), 3));
        farm.switchPolicy(policy);
        farm.runMinutes(2);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("change");
    }

    @Test
    void defectsThatNameNoTargetAreNoLastingOutage() {
        farm = new VirtualFarm(Policy.DEFAULT, 1, 4);
        farm.setModel(run -> run.tree().stream().anyMatch(id -> id.startsWith("defective"))
                ? VirtualFarm.FAST_FAILURE
                : VirtualFarm.PASS);
        farm.submitChange("valid", "t0");
        farm.runMinutes(11);
        farm.submitChanges("defective", 12, 12);
        farm.runMinutes(40);

        assertThat(farm.listChanges(FinalState.FAILED)).hasSize(12);
        assertThat(farm.queue.getLastBuildId()).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timeoutThatTheMainlineHasTooCountsOnlyIfItLasts(boolean isLasting) {
        farm.setModel(run -> VirtualFarm.limitDuration(
                PASS.report(), Duration.ofSeconds(4L * run.targets().size()), Duration.ofSeconds(6)));
        farm.submitChange("wide", "a", "b");
        farm.runMinutes(1);
        if (!isLasting) {
            farm.setModel(run -> PASS);
        }
        farm.runMinutes(10);

        assertThat(farm.listChanges(isLasting ? FinalState.FAILED : FinalState.LANDED))
                .containsExactly("wide");
    }

    @Test
    void changeThatHangsIsHeldAsASuspectAtMostOnce() {
        farm.setModel(run -> VirtualFarm.limitDuration(
                PASS.report(),
                run.tree().contains("endless") ? Duration.ofDays(1) : Duration.ofSeconds(2),
                Duration.ofSeconds(60)));
        farm.submitChanges("earlier", 10, 10);
        farm.runSeconds(10);
        farm.submitChange("endless", "app");
        for (int index = 0; index < 20; index++) {
            farm.submitChange("later-" + index, "app");
            farm.runSeconds(10);
        }

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("endless");
        assertThat(farm.listEvents(LogEvent.ChangeHeld.class)).hasSizeLessThan(2);
    }

    @Test
    void buildFromBeforeTheCheckDoesNotDelayTheVerdictOnAHang() {
        farm = new VirtualFarm(Policy.NO_SPECULATION, 1, 4);
        farm.setModel(run -> VirtualFarm.limitDuration(
                PASS.report(),
                run.tree().isEmpty() ? Duration.ofSeconds(2) : Duration.ofDays(1),
                Duration.ofSeconds(60)));
        ChangeId id = new ChangeId("endless");
        farm.submitChange("endless", "app");
        farm.applyCommand(new Command.FundBuild(id, BuildKind.SPECULATIVE, List.of()));
        farm.applyCommand(new Command.FundBuild(id, BuildKind.HEDGE, List.of()));
        farm.runSeconds(60);
        farm.applyCommand(new Command.FundBuild(id, BuildKind.SPECULATIVE, List.of()));
        farm.runSeconds(70);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("endless");
    }

    @Test
    void checkOfAllTargetsIsRepeatedAfterATimeout() {
        farm.pushDirectly();
        farm.setModel(run -> VirtualFarm.limitDuration(PASS.report(), PASS.duration(), Duration.ofSeconds(6)));
        farm.pushDirectly(ChangeSpec.ALL_TARGETS);
        farm.runSeconds(1);
        farm.setModel(run -> PASS);
        farm.runMinutes(1);

        assertThat(farm.queue.getMainline().isVerified()).isTrue();
    }

    @Test
    void rejectedFixFailsAlthoughAnEarlierChangeIsHeld() {
        breakMainline(/* followsPush= */ true);
        farm.applyCommand(new Control.PauseLanding("admin", "test", false));
        farm.submitChange("fix", "app");
        farm.runSeconds(45);

        farm.applyCommand(new MainlineCommand.RejectChange(
                new ChangeId("fix"), farm.queue.getMainline().getCommit(), FailureReason.PUSH_REJECTED, "declined"));
        farm.runSeconds(1);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("fix");
    }

    @Test
    void retryDoesNotOvertakeAnEarlierHeldChange() {
        breakMainline(/* followsPush= */ true);
        farm.submitChange("later", "app");
        farm.runSeconds(20);
        farm.setModel(run ->
                run.tree().contains("fix") ? new VirtualFarm.Result(PASS.report(), Duration.ofSeconds(25)) : FAILURE);
        farm.submitChange("fix", "app");
        farm.runMinutes(5);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("fix", "feature", "later");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void mainlineThatHangsIsBrokenAfterTwoTimeouts(int workerCount) {
        farm = new VirtualFarm(Policy.DEFAULT, workerCount, 8);
        farm.pushDirectly();
        farm.setModel(run -> VirtualFarm.limitDuration(PASS.report(), Duration.ofDays(1), Duration.ofMinutes(1)));
        farm.pushDirectly(IntStream.range(0, 64).mapToObj(index -> "t" + index).toArray(String[]::new));
        farm.runSeconds(2 * 60 + 10);

        assertThat(farm.queue.getMainline().getBreakage()).isNotNull();
    }

    @Test
    void workerThatHangsDoesNotBreakTheMainline() {
        farm = new VirtualFarm(Policy.DEFAULT, 1, 8);
        farm.addWorker("hanging", 100);
        farm.pushDirectly();
        farm.setModel(run -> VirtualFarm.limitDuration(
                PASS.report(),
                Duration.ofSeconds(run.workerName().equals("hanging") ? 100 : 1),
                Duration.ofMinutes(1)));
        farm.pushDirectly("a", "b", "c", "d");
        farm.runMinutes(5);

        assertThat(farm.queue.getMainline().isVerified()).isTrue();
        assertThat(farm.listEvents(LogEvent.MainlineBroken.class)).isEmpty();
    }

    @Test
    void rewriteConflictDelaysNoLaterVerdictAndEndsAfterADay() {
        farm.pushDirectly();
        farm.submitChange("unmergeable", "app");
        MainlineUpdate rewrite = new MainlineUpdate(
                farm.queue.getMainline().getCommit(),
                "rewritten",
                true,
                List.of("app"),
                false,
                List.of(),
                List.of(new ChangeId("unmergeable")));
        farm.applyCommand(new MainlineCommand.UpdateMainline(rewrite, farm.queue.getNextSequence()));
        farm.setModel(run -> run.tree().isEmpty() ? PASS : FAILURE);
        farm.runMinutes(1);
        farm.applyCommand(new AttributionCommand.RetryHeldChange(new ChangeId("unmergeable")));
        farm.submitChange("defective", "app");
        farm.runMinutes(5);
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");

        farm.runMinutes(24 * 60);
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective", "unmergeable");
    }

    private void breakMainline(boolean followsPush) {
        farm.pushDirectly();
        farm.setModel(run -> run.tree().contains("fix") ? PASS : FAILURE);
        if (followsPush) {
            farm.pushDirectly("app");
        }
        farm.submitChange("feature", "app");
        farm.runMinutes(2);
        assertThat(listHeldIds()).containsExactly("feature");
    }

    private void assertFixLandsWithoutHold() {
        farm.runMinutes(5);
        assertThat(farm.listChanges(FinalState.LANDED)).startsWith("fix");
        assertThat(farm.listEvents(LogEvent.ChangeHeld.class))
                .extracting(LogEvent.ChangeHeld::change)
                .doesNotContain("fix");
    }

    private List<String> listHeldIds() {
        return farm.queue.getMainline().getHeldChanges().stream()
                .map(PendingChange::toString)
                .toList();
    }
}
