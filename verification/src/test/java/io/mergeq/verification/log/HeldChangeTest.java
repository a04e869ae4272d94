package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.SessionId;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change that is held for the mainline keeps its order, and decides no verdict of another change. */
class HeldChangeTest {
    private static final VirtualFarm.Result PASS =
            new VirtualFarm.Result(VirtualFarm.PASS.report(), Duration.ofSeconds(10));
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final VirtualFarm.Result TIMED_OUT =
            VirtualFarm.limitDuration(PASS.report(), Duration.ofDays(1), TIMEOUT);

    private VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 4);
    private boolean isBroken = true;
    private boolean isSeparable = true;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryThatRunsAtTheRepairFollowsTheEarlierHeldChange(boolean hasRepository) {
        if (hasRepository) {
            farm.pushDirectly();
        }
        farm.setModel(
                run -> isBroken || run.tree().containsAll(Set.of("first", "second")) ? createFailure("lib") : PASS);
        farm.submitChange("first", "lib");
        farm.runMinutes(40);
        farm.submitChange("second", "lib");
        waitUntilHeld("second");
        farm.setModel(run -> {
            isBroken &= !run.tree().contains("second");
            return isBroken || run.tree().containsAll(Set.of("first", "second")) ? createFailure("lib") : PASS;
        });
        farm.runMinutes(10);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("first");
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("second");
    }

    @ParameterizedTest
    @CsvSource({"ADAPTIVE, 1, 1", "ADAPTIVE, 20, 1", "ADAPTIVE, 2, 2", "BEST_FIRST, 2, 1", "SINGLE_PATH, 3, 2"})
    void defectiveChangeFailsWhileEarlierOnesAreHeld(Policy policy, int workerCount, int heldCount) {
        farm = new VirtualFarm(policy, workerCount, 2);
        holdProviders(heldCount, tree -> tree.contains("consumer"));

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("consumer");
    }

    @Test
    void defectiveChangeFailsWhileThreeEarlierOnesAreHeld() {
        holdProviders(3, tree -> tree.contains("consumer"));

        assertThatThrownBy(() -> assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("consumer"))
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @EnumSource
    void changeThatNeedsOneHeldChangeAndFailsWithAnotherLands(Policy policy) {
        farm = new VirtualFarm(policy, 2, 4);
        holdProviders(
                2, tree -> tree.contains("provider-1") || (tree.contains("consumer") && !tree.contains("provider-0")));
        isBroken = false;
        farm.runMinutes(10);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("provider-0", "consumer");
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 6", "true, 6"})
    void mergeConflictOnABrokenTargetCountsOnlyIfNoHeldChangeResolvesIt(boolean needsProvider, int otherCount) {
        MergeFailure failure = new MergeFailure(new ChangeId("consumer"), FailureReason.MERGE_CONFLICT);
        VirtualFarm.Result conflict = new VirtualFarm.Result(
                new BuildReport(BuildResult.FAILED, List.of(), "", failure), Duration.ofSeconds(1));
        farm.pushDirectly();
        farm.setModel(run -> {
            if (run.tree().contains("consumer") && !(needsProvider && run.tree().contains("provider"))) {
                return conflict;
            }
            return isBroken ? createFailure("lib") : PASS;
        });
        for (int index = 0; index < otherCount; index++) {
            farm.submitChange("other-" + index, "lib");
        }
        farm.submitChange("provider", "lib");
        waitUntilHeld("provider");
        farm.submitChange("consumer", "lib");
        farm.runMinutes(20);
        assertThat(farm.listChanges(FinalState.FAILED)).hasSize(needsProvider ? 0 : 1);

        isBroken = false;
        farm.runMinutes(5);
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(otherCount + (needsProvider ? 2 : 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 26})
    void changeWhoseTargetsOnceFitIntoTheTimeoutIsHeldDuringASlowdown(int hourCount) {
        farm.setModel(run -> PASS);
        farm.submitChange("earlier-a", "a");
        farm.submitChange("earlier-b", "b");
        farm.runMinutes(1);
        farm.setModel(run -> VirtualFarm.limitDuration(
                PASS.report(), Duration.ofSeconds(20L * run.targets().size()), TIMEOUT));
        farm.submitChange("wide", "a", "b");
        farm.submitChange("narrow", "a");
        farm.runMinutes(60 * hourCount);
        assertThat(farm.listChanges(FinalState.LANDED)).contains("narrow");

        farm.setModel(run -> PASS);
        farm.runMinutes(65);
        assertThat(farm.listChanges(hourCount < 24 ? FinalState.LANDED : FinalState.FAILED))
                .contains("wide");
        assertThat(farm.listEvents(LogEvent.MainlineBroken.class)).isEmpty();
    }

    @Test
    void slowdownAfterARestartOfTheLeaderFailsNoChange() {
        farm.setModel(run -> PASS);
        farm.submitChange("earlier", "a", "b");
        farm.runMinutes(1);
        farm.replacePlanner();
        submitDuringSlowdown();

        assertThat(farm.listChanges(FinalState.LANDED)).contains("wide");
    }

    /** An open bug: see journal/bugs/verdict-split-check-fails-valid-change.md. */
    @Test
    void slowdownOfTargetsThatWereNeverBuiltFailsNoChange() {
        submitDuringSlowdown();

        assertThatThrownBy(() -> assertThat(farm.listChanges(FinalState.LANDED)).contains("wide"))
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    /** The checks of a push have passed in over half of the timeout, so the limit on the targets of a check stays at 1. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void changeThatHangsFailsAlthoughChecksAreSplit(int workerCount) {
        farm = new VirtualFarm(Policy.DEFAULT, workerCount, 4);
        farm.pushDirectly();
        farm.setModel(run -> {
            int durationS = run.targets().contains("a") || run.targets().contains("b")
                    ? 20
                    : 20 * run.targets().size();
            return run.tree().contains("endless")
                    ? TIMED_OUT
                    : VirtualFarm.limitDuration(PASS.report(), Duration.ofSeconds(durationS), TIMEOUT);
        });
        farm.submitChange("earlier", "a", "b");
        farm.runMinutes(1);
        farm.pushDirectly("x", "y");
        farm.runMinutes(2);
        farm.submitChange("endless", "a", "b");
        farm.runMinutes(4);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("endless");
        assertThat(farm.listEvents(LogEvent.ChangeHeld.class)).isEmpty();
    }

    @Test
    void changeThatHangsFailsAlthoughOtherChecksCoverSomeOfItsTargets() {
        farm = new VirtualFarm(Policy.DEFAULT, 2, 16);
        farm.setModel(run -> run.tree().contains("endless") ? TIMED_OUT : PASS);
        farm.submitChange("earlier", "a", "b");
        farm.runMinutes(1);
        farm.submitChange("endless", "a", "b");
        for (int second = 0; second < 120; second++) {
            farm.applyCommand(new AttributionCommand.FundCheck(
                    Purpose.PERIODIC, List.of("a"), new ChangeId("earlier"), new SessionId("worker-0"), null));
            farm.runSeconds(1);
        }

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("endless");
    }

    @ParameterizedTest
    @ValueSource(strings = {"app", "lib"})
    void checkFromBeforeAForcePushEndsNoHold(String checkedTarget) {
        farm.pushDirectly();
        farm.setModel(run -> PASS);
        farm.pushDirectly(checkedTarget);
        farm.submitChange("change", "app");
        farm.runSeconds(2);
        MainlineUpdate rewrite = new MainlineUpdate(
                farm.queue.getMainline().getCommit(), "rewritten", true, List.of("app"), false, List.of(), List.of());
        farm.applyCommand(new MainlineCommand.UpdateMainline(rewrite, farm.queue.getNextSequence()));
        farm.runSeconds(15);
        assertThat(farm.listEvents(LogEvent.ChangeReleased.class)).isEmpty();

        farm.runSeconds(45);
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("change");
    }

    @Test
    void failedCheckThatNamesOnlyTheFirstBrokenTargetReleasesNothing() {
        farm.pushDirectly();
        farm.setModel(run -> isBroken ? createFailure("lib") : PASS);
        farm.pushDirectly("app", "lib");
        farm.runMinutes(1);
        farm.submitChange("dependent", "app");
        waitUntilHeld("dependent");
        farm.runMinutes(5);
        assertThat(farm.listEvents(LogEvent.ChangeReleased.class)).hasSizeLessThan(3);

        isBroken = false;
        farm.runMinutes(2);
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("dependent");
    }

    @Test
    void timeoutOfAllTargetsConcernsOnlyTheChangesThatAffectAll() {
        farm.pushDirectly();
        farm.setModel(run -> {
            if (run.targets().contains(ChangeSpec.ALL_TARGETS)) {
                return TIMED_OUT;
            }
            return run.tree().contains("defective") ? createFailure("app") : PASS;
        });
        farm.submitChange("wide", ChangeSpec.ALL_TARGETS);
        waitUntilHeld("wide");
        farm.submitChange("defective", "app");
        farm.submitChange("valid", "lib");
        farm.runMinutes(10);
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("valid");

        farm.applyCommand(new Command.CancelChange(new ChangeId("wide"), "author", false));
        farm.runMinutes(3);
        assertThat(farm.queue.getMainline().getBreakage()).isNull();
    }

    @ParameterizedTest
    @EnumSource
    void changeThatAddsABrokenDependencyIsHeldAndItsTargetStaysHealthy(Policy policy) {
        farm = new VirtualFarm(policy, 2, 4);
        farm.pushDirectly();
        farm.setModel(run -> {
            if (run.tree().contains("edge") && (isBroken || run.tree().contains("defective"))) {
                return new VirtualFarm.Result(
                        createFailure("web").report().withAddedDependencies(List.of("lib")), PASS.duration());
            } else if (run.tree().contains("defective")) {
                return createFailure("web");
            }
            return isBroken && run.targets().contains("lib") ? createFailure("lib") : PASS;
        });
        farm.submitChange("defective", "web");
        farm.submitChange("edge", "web");
        farm.submitChange("valid", "web");
        farm.runMinutes(20);
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("valid");
        assertThat(farm.queue.getMainline().getBreakage())
                .extracting(MainlineBreakage::targets)
                .isEqualTo(List.of("lib"));
        assertThat(farm.listEvents(LogEvent.ChangeReleased.class)).hasSizeLessThan(5);

        isBroken = false;
        farm.runMinutes(2);
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("valid", "edge");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void defectiveChangeFailsAlthoughItsAddedDependenciesExceedTheTimeout(boolean namesTarget) {
        BuildReport failure = new BuildReport(BuildResult.FAILED, namesTarget ? List.of("suite") : List.of(), "")
                .withAddedDependencies(List.of("a", "b", "c"));
        farm.pushDirectly();
        farm.setModel(run -> run.tree().contains("defective")
                ? new VirtualFarm.Result(failure, PASS.duration())
                : VirtualFarm.limitDuration(
                        PASS.report(), Duration.ofSeconds(20L * run.targets().size()), TIMEOUT));
        farm.submitChange("defective", "suite");
        farm.runMinutes(10);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");
        assertThat(farm.listEvents(LogEvent.MainlineBroken.class)).isEmpty();
    }

    @Test
    void pushesToAnotherTargetDoNotProlongTheHoldOfAForcePush() {
        farm.pushDirectly();
        farm.setModel(
                run -> run.targets().contains("app") && !run.tree().contains("fix") ? createFailure("app") : PASS);
        farm.submitChange("fix", "app");
        MainlineUpdate rewrite = new MainlineUpdate(
                farm.queue.getMainline().getCommit(), "rewritten", true, List.of("app"), false, List.of(), List.of());
        farm.applyCommand(new MainlineCommand.UpdateMainline(rewrite, farm.queue.getNextSequence()));
        for (int index = 0; index < 30; index++) {
            farm.runSeconds(4);
            farm.pushDirectly("lib");
        }

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("fix");
    }

    @ParameterizedTest
    @CsvSource({"ADAPTIVE, false", "ADAPTIVE, true", "BEST_FIRST, true", "SINGLE_PATH, false", "NO_SPECULATION, true"})
    void fixLandsAlthoughAHeldChangeContainsIt(Policy policy, boolean isSubmittedBeforeHold) {
        farm = new VirtualFarm(policy, 2, 4);
        farm.pushDirectly();
        farm.setModel(run -> run.tree().contains("fix") && !run.tree().contains("whole") ? PASS : createFailure("app"));
        farm.submitChange("whole", "app");
        if (!isSubmittedBeforeHold) {
            waitUntilHeld("whole");
        }
        submitBranch("fix", null, List.of("whole"), List.of());
        farm.runMinutes(5);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("fix");
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("whole");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "5, false", "5, true", "15, false", "300, false", "300, true"})
    void containedChangeThatIsNoFixStaysBehindOnlyAnEarlierContainer(int repairDelayS, boolean isSuperseded) {
        farm.pushDirectly();
        farm.setModel(run -> isBroken ? createFailure("app") : PASS);
        farm.submitChange("whole", "app");
        submitBranch("part", null, List.of("whole"), List.of());
        waitUntilHeld("whole");
        farm.runSeconds(repairDelayS);
        if (isSuperseded) {
            submitBranch("successor", "whole", List.of(), List.of("part"));
        }
        isBroken = false;
        farm.runMinutes(3);

        assertThat(farm.listChanges(FinalState.LANDED))
                .isEqualTo(isSuperseded ? List.of("part", "successor") : List.of("whole"));
        assertThat(farm.listChanges(FinalState.FAILED)).isEqualTo(isSuperseded ? List.of() : List.of("part"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeWaitsForAContainedPrerequisiteWhoseContainerIsLater(boolean doesContainerNeedIt) {
        farm.pushDirectly();
        farm.setModel(run -> {
            boolean lacksLibrary =
                    !run.tree().contains("library") && !run.tree().contains("successor");
            boolean fails = run.tree().contains("caller")
                    ? lacksLibrary
                    : doesContainerNeedIt && run.tree().contains("successor");
            return fails ? createFailure("app") : PASS;
        });
        farm.submitChange("whole", "app");
        submitBranch("library", null, List.of("whole"), List.of());
        farm.submitChange("caller", "app");
        submitBranch("successor", "whole", List.of(), List.of("library"));
        farm.runMinutes(5);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("library", "caller", "successor");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, Integer.MAX_VALUE})
    void jobsThatNeverPassFailAChangeOnlyAfterFiveFailures(int failureCount) {
        farm = new VirtualFarm(Policy.DEFAULT, 1, 1);
        farm.enableOneBuildWorkers();
        farm.setModel(run -> PASS);
        farm.submitChange("earlier", "app");
        farm.runMinutes(1);
        AtomicInteger buildCount = new AtomicInteger();
        farm.setModel(run -> run.tree().contains("change") && buildCount.getAndIncrement() < failureCount
                ? createFailure("app")
                : PASS);
        farm.submitChange("change", "app");
        farm.runMinutes(5);

        assertThat(farm.listChanges(failureCount == 4 ? FinalState.LANDED : FinalState.FAILED))
                .contains("change");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobInARepositoryConfirmsAFailureOnlyIfItPassesTheCheckItself(boolean hasPassedCheck) {
        farm = new VirtualFarm(Policy.DEFAULT, 1, 1);
        farm.pushDirectly();
        farm.enableOneBuildWorkers();
        farm.submitChange("earlier", "app");
        farm.setModel(run -> PASS);
        farm.runMinutes(1);
        VirtualFarm.Result failure = createFailure("app");
        AtomicInteger buildCount = new AtomicInteger();
        farm.setModel(run -> run.tree().contains("change") && buildCount.getAndIncrement() < (hasPassedCheck ? 3 : 7)
                ? new VirtualFarm.Result(failure.report().withPassedCheck(hasPassedCheck), failure.duration())
                : PASS);
        farm.submitChange("change", "app");
        farm.runMinutes(10);

        assertThat(farm.listChanges(hasPassedCheck ? FinalState.FAILED : FinalState.LANDED))
                .contains("change");
    }

    @Test
    void containedFixLandsWithItsParentOnAHealthyTarget() {
        farm.pushDirectly();
        farm.setModel(run -> run.targets().contains("app")
                        && (!run.tree().contains("fix") || run.tree().contains("whole"))
                ? createFailure("app")
                : PASS);
        farm.submitChange("whole", "app", "lib");
        ChangeId base = new ChangeId("base");
        submitBranch(new ChangeSpec(base, "author", "", List.of("lib"), 1, null), null, List.of("whole"), List.of());
        submitBranch(
                new ChangeSpec(new ChangeId("fix"), "author", "", List.of("app"), 1, base),
                null,
                List.of("whole"),
                List.of());
        farm.runMinutes(5);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("base", "fix");
    }

    @Test
    void containedFixLandsAlthoughItsHeldContainerEditsItsFilesAgain() {
        isSeparable = false;
        farm.pushDirectly();
        farm.setModel(run -> run.tree().contains("fix") ? PASS : createFailure("app"));
        farm.submitChange("whole", "app");
        submitBranch("fix", null, List.of("whole"), List.of());
        farm.runMinutes(5);

        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("fix", "whole");
    }

    private void submitBranch(String id, String supersededId, List<String> containers, List<String> containedChanges) {
        submitBranch(
                new ChangeSpec(new ChangeId(id), "author", "", List.of("app"), 1, null),
                supersededId,
                containers,
                containedChanges);
    }

    private void submitBranch(
            ChangeSpec spec, String supersededId, List<String> containers, List<String> containedChanges) {
        farm.submitBranch(spec, supersededId, containers, containedChanges, isSeparable);
    }

    /** Holds changes of {@code lib} and {@code app} for the broken {@code lib}, and then submits a change of {@code app}. */
    private void holdProviders(int count, Predicate<Set<String>> failsApp) {
        farm.pushDirectly();
        farm.setModel(run -> {
            if (isBroken && run.targets().contains("lib")) {
                return new VirtualFarm.Result(createFailure("lib").report(), Duration.ofSeconds(1));
            }
            return failsApp.test(run.tree()) ? createFailure("app") : PASS;
        });
        for (int index = 0; index < count; index++) {
            farm.submitChange("provider-" + index, "app", "lib");
            waitUntilHeld("provider-" + index);
        }
        farm.submitChange("consumer", "app");
        farm.runMinutes(10);
    }

    private void submitDuringSlowdown() {
        farm.setModel(run -> VirtualFarm.limitDuration(
                PASS.report(), Duration.ofSeconds(20L * run.targets().size()), TIMEOUT));
        farm.submitChange("wide", "a", "b");
        farm.runMinutes(10);
        farm.setModel(run -> PASS);
        farm.runMinutes(15);
    }

    private void waitUntilHeld(String id) {
        for (int second = 0; farm.queue.findPendingChange(new ChangeId(id)) != null; second++) {
            assertThat(second).isLessThan(600);
            farm.runSeconds(1);
        }
    }

    private static VirtualFarm.Result createFailure(String target) {
        return new VirtualFarm.Result(VirtualFarm.createFailure(target).report(), PASS.duration());
    }
}
