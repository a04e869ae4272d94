package io.mergeq.planner.adaptive;

import static io.mergeq.core.model.BuildKind.PROBE;
import static io.mergeq.core.model.BuildKind.SPECULATIVE;
import static io.mergeq.core.model.BuildResult.FAILED;
import static io.mergeq.core.model.BuildResult.PASSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.Policy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdaptivePlannerTest {
    @Test
    void probesAHeadWhoseBestPathIsUnlikely() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);
        IntStream.range(0, 60).forEach(index -> queue.submitChange("c" + index, "t"));

        queue.runRoundsUntilIdle();

        assertThat(queue.getChange("c0").getRunningBuilds().get(0).getKind()).isEqualTo(SPECULATIVE);
        assertThat(queue.getChange("c50").getRunningBuilds())
                .extracting(Build::getKind)
                .containsExactly(PROBE);
    }

    @Test
    void doesNotRankFirstAPathThatIsKnownToFail() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);
        List.of("a", "b", "c", "witness", "head").forEach(id -> queue.submitChange(id, "t"));
        queue.finishBuild(queue.fundBuild("witness", PROBE), PASSED);
        queue.finishBuild(queue.fundBuild("head", PROBE), PASSED);
        for (int attempt = 0; attempt < 3; attempt++) {
            queue.finishBuild(queue.fundBuild("witness", SPECULATIVE), FAILED, "t");
        }
        assertThat(List.of("a", "b", "c"))
                .allMatch(id -> queue.getPlanner().getLandProbability(queue.getChange(id)) > 0.5);

        queue.runRoundsUntilIdle();

        assertThat(queue.getChange("head").getRunningBuilds())
                .filteredOn(build -> build.getKind() != PROBE)
                .isNotEmpty()
                .allMatch(build -> !build.getSpec().assumesNotLanded().isEmpty());
    }

    @Test
    void probesIncludeDifferentSubsetsOfTheDependenciesThatPassAlone() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 800);
        for (int index = 0; index < 300; index++) {
            queue.submitChange("c" + index, "t");
            queue.finishBuild(queue.fundBuild("c" + index, PROBE), PASSED);
        }
        queue.runRoundsUntilIdle();

        assertThat(queue.getChargedBuilds(BuildState.RUNNING))
                .filteredOn(build -> build.getKind() == PROBE)
                .filteredOn(build -> !build.getOmittedDependencies().isEmpty())
                .hasSizeGreaterThan(20)
                .extracting(Build::getIncludedDependencies)
                .doesNotHaveDuplicates();
    }

    @Test
    void backlogOnOneTargetDelaysNoChangeOnAnother() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 800);
        IntStream.range(0, 3_000).forEach(index -> queue.submitChange("c" + index, "busy"));
        queue.submitChange("independent", "other");
        queue.runRoundsUntilIdle();

        assertThat(queue.getChange("independent").getRunningBuilds()).isNotEmpty();
    }

    @Test
    void holdsASuspectThatKeepsAPassedChangeFromLanding() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);
        prepareBusyQueue(queue);
        queue.submitChange("slow", "t");
        queue.submitChange("suspect", "t", "u");
        queue.submitChange("waiting", "u");
        blockWaitingChange(queue);
        queue.getPlanner()
                .planRound(60_000)
                .forEach(command -> assertThat(command).isNotInstanceOf(Command.HoldSuspect.class));

        queue.advanceTime(600_000);
        queue.runRoundsUntilIdle();

        assertThat(queue.findVerdict("waiting")).isInstanceOf(Verdict.Landed.class);
        assertThat(queue.getView().getMainline().getHeldChanges())
                .singleElement()
                .hasToString("suspect");
        queue.passPlannedBuilds("slow");
        assertThat(queue.getPlanner().getLandProbability(queue.getChange("suspect")))
                .as("after its release")
                .isLessThan(0.1);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void restartedPlannerHoldsASuspectAtMostThreeTimes(int holdCount, boolean isHeld) {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);
        prepareBusyQueue(queue);
        queue.submitChange("suspect", "t", "u");
        for (int hold = 0; hold < holdCount; hold++) {
            requeueBehindSlowChange(queue, "slow-" + hold);
        }
        queue.submitChange("waiting", "u");
        queue.replacePlanner();
        blockWaitingChange(queue);

        queue.advanceTime(600_000);
        queue.runRoundsUntilIdle();

        assertThat(queue.getChange("suspect") == null).isEqualTo(isHeld);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotHoldASuspectAgainThatAFailedChangeAwaits(boolean isAwaited) {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);
        prepareBusyQueue(queue);
        queue.submitChange("suspect", "t", "u", "w");
        queue.submitChange("consumer", "w");
        requeueBehindSlowChange(queue, "slow");
        if (isAwaited) {
            while (!queue.getChange("consumer").hasDependencies()) {
                queue.runRoundsUntilIdle();
                queue.getChange("consumer").getRunningBuilds().stream()
                        .filter(build -> !queue.getChange("consumer").hasDependencies())
                        .findFirst()
                        .ifPresent(build -> queue.finishBuild(build, FAILED, "w"));
            }
            List.copyOf(queue.getChange("suspect").getRunningBuilds())
                    .forEach(build -> queue.finishBuild(build, FAILED, "t"));
        }
        queue.submitChange("waiting", "u");
        blockWaitingChange(queue);

        queue.advanceTime(600_000);
        queue.runRoundsUntilIdle();

        assertThat(queue.getChange("suspect") != null).isEqualTo(isAwaited);
    }

    /** The suspect is the prerequisite itself or its stack parent. */
    @ParameterizedTest
    @CsvSource({
        "prerequisite, false, false, true", "prerequisite, true, false, true", "prerequisite, true, true, true",
        "parent, false, false, true", "parent, true, false, true", "parent, true, true, true",
        "prerequisite, false, false, false", "prerequisite, true, false, false", "prerequisite, true, true, false",
        "parent, false, false, false", "parent, true, false, false", "parent, true, true, false"
    })
    void doesNotFailAChangeWhosePrerequisiteIsHeld(
            String suspect, boolean replacesPlanner, boolean isReleased, boolean hasEarlierPass) {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);
        queue.makeBusy();
        queue.submitChange("slow", "t");
        queue.submitChange("parent", "t");
        queue.submitStackedChange("prerequisite", "parent", "t", "u");
        queue.advanceTime(1);
        queue.submitChange("head", "u");
        if (hasEarlierPass) {
            queue.finishBuild(queue.fundBuild("head", SPECULATIVE), PASSED);
        }
        queue.applyCommand(new Command.HoldSuspect(new ChangeId(suspect)));
        if (isReleased) {
            List.of("slow", "parent").forEach(queue::passPlannedBuilds);
        }
        if (replacesPlanner) {
            queue.replacePlanner();
        }

        for (queue.runRoundsUntilIdle();
                queue.getChange("head") != null && !queue.getChange("head").hasDependencies();
                queue.runRoundsUntilIdle()) {
            queue.finishBuild(queue.getChange("head").getRunningBuilds().get(0), FAILED, "u");
        }

        assertThat(queue.findVerdict("head")).isNull();
        List.of("slow", "parent", "prerequisite", "head").forEach(queue::passPlannedBuilds);
        assertThat(queue.findVerdict("head")).isInstanceOf(Verdict.Landed.class);
    }

    @Test
    void onePassDoesNotLandAChangeThatKeepsFailingOtherBuilds() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);
        queue.makeBusy();
        queue.submitChange("dependency", "u");
        queue.submitChange("head", "t", "u");
        for (int attempt = 0; attempt < 5; attempt++) {
            queue.finishBuild(queue.fundBuild("head", SPECULATIVE), FAILED, "t");
        }
        queue.finishBuild(queue.fundBuild("head", SPECULATIVE), PASSED);
        Build dependencyBuild = queue.fundBuild("dependency", SPECULATIVE);
        queue.runRoundsUntilIdle();
        queue.finishBuild(dependencyBuild, PASSED);

        assertThat(queue.getChange("dependency")).isNull();
        assertThat(queue.getChange("head").getRequiredPassCount()).isGreaterThan(1);
        assertThat(queue.getChange("head").getRunningBuilds()).isNotEmpty();
    }

    @Test
    void moveKeepsTheBeliefsAboutOtherChanges() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100);
        List.of("cleared", "witness", "urgent").forEach(id -> queue.submitChange(id, "t"));
        queue.finishBuild(queue.fundBuild("witness", SPECULATIVE), PASSED);
        queue.applyCommand(new Command.CancelChange(new ChangeId("witness"), "admin", true));

        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("urgent"), true, "admin"));

        assertThat(queue.getPlanner().getLandProbability(queue.getChange("cleared")))
                .isGreaterThan(0.95);
    }

    @Test
    void leavesSlotsIdleSoonerThanFundNearWorthlessPaths() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 100_000);
        IntStream.range(0, 16).forEach(index -> queue.submitChange("c" + index, "t"));

        queue.runRoundsUntilIdle();

        assertThat(queue.getChargedBuilds(BuildState.RUNNING))
                .as("of 65,535 paths")
                .hasSizeBetween(16, 500);
    }

    @Test
    void fundsAndHedgesAnUrgentChangeBeforeOlderChanges() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 3);
        IntStream.range(0, 10).forEach(index -> queue.submitChange("c" + index, "t" + index));
        queue.submitChange("urgent", "t9");
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("urgent"), true, "admin"));

        queue.runRoundsUntilIdle();

        assertThat(queue.getChargedBuilds(BuildState.RUNNING))
                .extracting(build -> build.getHead().toString())
                .containsExactlyInAnyOrder("c0", "urgent", "urgent");
    }

    @Test
    void fundsTheFrontOfABacklogBeforeProbesAtItsTail() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 20);
        IntStream.range(0, 200).forEach(index -> queue.submitChange("old" + index, "t" + index));
        IntStream.range(0, 300).forEach(index -> queue.submitChange("new" + index, "busy"));

        queue.runRoundsUntilIdle();

        assertThat(queue.getChargedBuilds(BuildState.RUNNING)).hasSize(20).noneMatch(build -> build.getKind() == PROBE);
        assertThat(queue.getChange("old5").getRunningBuilds()).hasSize(1);
    }

    @Test
    void fundsAnUrgentChangeBehindABacklog() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 20);
        IntStream.range(0, 200).forEach(index -> queue.submitChange("c" + index, "busy"));
        queue.submitChange("urgent", "other");
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("urgent"), true, "admin"));

        queue.runRoundsUntilIdle();

        assertThat(queue.getChange("urgent").getRunningBuilds()).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1000, 50", "60000, 0"})
    void preemptsForEveryBetterWaitingCandidateUnlessBuildsCannotBeStopped(long cancelDelayMs, int expectedCount) {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 50);
        queue.submitChange("timed", "other");
        Build timed = queue.fundBuild("timed", SPECULATIVE);
        queue.advanceTime(60_000);
        queue.finishBuild(timed, PASSED);
        queue.submitChange("cancelled", "other");
        for (int index = 0; index < 10; index++) {
            Build build = queue.fundBuild("cancelled", SPECULATIVE);
            queue.applyCommand(new Command.PreemptBuild(build.getId()));
            queue.advanceTime(cancelDelayMs);
            queue.finishBuild(build, BuildResult.CANCELLED);
        }
        queue.applyCommand(new Command.CancelChange(new ChangeId("cancelled"), "admin", true));
        queue.submitChange(
                "sound", IntStream.range(0, 50).mapToObj(index -> "t" + index).toArray(String[]::new));
        queue.finishBuild(queue.fundBuild("sound", PROBE), PASSED);
        for (int index = 0; index < 50; index++) {
            queue.submitChange("c" + index, "t" + index);
            queue.finishBuild(queue.fundBuild("c" + index, PROBE), PASSED);
            queue.fundBuild("c" + index, SPECULATIVE, "sound");
        }

        queue.runRound();

        assertThat(queue.getChargedBuilds(BuildState.CANCELLING)).hasSize(expectedCount);
    }

    @Test
    void sweepsALongQueueOfShortBuildsLessOften() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 1);
        queue.submitChange("first", "t");
        queue.runRoundsUntilIdle();
        long shortQueueIntervalMs = queue.getPlanner().getNextRoundAtMs();

        IntStream.range(0, 2000).forEach(index -> queue.submitChange("c" + index, "t" + index));

        assertThat(queue.getPlanner().getNextRoundAtMs()).isGreaterThan(5 * shortQueueIntervalMs);
    }

    @Test
    void preemptsNothingWhileALoweredBudgetDrains() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 4);
        IntStream.range(0, 5).forEach(index -> queue.submitChange("c" + index, "t" + index));
        IntStream.range(1, 5).forEach(index -> queue.fundBuild("c" + index, SPECULATIVE));
        queue.applyCommand(new Control.SetBudget(1, "admin"));

        queue.runRoundsUntilIdle();

        assertThat(queue.getChargedBuilds(BuildState.RUNNING)).hasSize(4);
    }

    @Test
    void preemptsNothingOnADrainedWorker() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 1);
        queue.submitChange("oldest", "t");
        queue.submitChange("running", "u");
        queue.fundBuild("running", SPECULATIVE);
        queue.applyCommand(new Control.SetWorkerDrained("worker", true, "admin"));

        queue.runRoundsUntilIdle();

        assertThat(queue.getChargedBuilds(BuildState.RUNNING)).hasSize(1);
    }

    @Test
    void moveOfADeepStackTakesLittleWorkAtOnce() {
        PlannedQueue queue = new PlannedQueue(
                (view, outcomes) -> new AdaptivePlanner(view, outcomes, PlannerParameters.DEFAULT), 100);
        queue.submitChange("c0", "t");
        IntStream.range(1, 1_000).forEach(index -> queue.submitStackedChange("c" + index, "c" + (index - 1), "t"));
        AdaptivePlanner planner = (AdaptivePlanner) queue.getPlanner();
        long previousWorkCount = planner.getWorkCount();

        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("c999"), true, "admin"));

        assertThat(planner.getWorkCount() - previousWorkCount).isLessThan(50_000);
        queue.passPlannedBuilds("c0");
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 400})
    void batchOfWideChangesTakesBoundedWorkAtOnce(int changeCount) {
        PlannedQueue queue = new PlannedQueue(
                (view, outcomes) -> new AdaptivePlanner(view, outcomes, PlannerParameters.DEFAULT), 800);
        String[] targets =
                IntStream.range(0, 100).mapToObj(index -> "t" + index).toArray(String[]::new);

        IntStream.range(0, changeCount).forEach(index -> queue.submitChange("c" + index, targets));

        assertThat(((AdaptivePlanner) queue.getPlanner()).getWorkCount()).isLessThan(2_200_000);
    }

    @Test
    void preemptsTheDoomedBuildsBehindAFailureInOneRound() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 800);
        IntStream.rangeClosed(0, 200).forEach(index -> queue.submitChange("c" + index, "t"));
        queue.runRoundsUntilIdle();
        queue.advanceTime(60_000);
        queue.runRoundsUntilIdle();
        List.copyOf(queue.getChange("c5").getRunningBuilds()).forEach(build -> queue.finishBuild(build, FAILED, "t"));
        for (int count = 0; count < 2; count++) {
            queue.finishBuild(queue.fundBuild("c5", PROBE), FAILED, "t");
        }
        for (boolean isPrepared = false; !isPrepared; ) {
            isPrepared = queue.getPlanner().prepareRound(60_000);
        }
        queue.runRound();
        int cancellingCount = queue.getChargedBuilds(BuildState.CANCELLING).size();

        queue.runRoundsUntilIdle();

        assertThat(cancellingCount).isPositive();
        assertThat(queue.getChargedBuilds(BuildState.CANCELLING)).hasSize(cancellingCount);
    }

    @Test
    void lowerBudgetCancelsNoBuild() {
        PlannedQueue queue = new PlannedQueue(Policy.ADAPTIVE, 800);
        IntStream.range(0, 30).forEach(index -> queue.submitChange("first" + index, "first" + index));
        queue.runRoundsUntilIdle();
        queue.advanceTime(30_000);
        IntStream.range(0, 30).forEach(index -> queue.passPlannedBuilds("first" + index));
        queue.getChargedBuilds(BuildState.CANCELLING).forEach(build -> queue.finishBuild(build, BuildResult.CANCELLED));
        IntStream.range(0, 90).forEach(index -> queue.submitChange("c" + index, "t" + index % 2));
        queue.runRoundsUntilIdle();
        int cancellingCount = queue.getChargedBuilds(BuildState.CANCELLING).size();

        queue.applyCommand(new Control.SetBudget(2, "admin"));
        for (int second = 0; second < 10; second++) {
            queue.advanceTime(1_000);
            queue.runRoundsUntilIdle();
        }

        assertThat(queue.getChargedBuilds(BuildState.CANCELLING)).hasSize(cancellingCount);
    }

    /** Sets the mean build duration to 1 minute. */
    private static void prepareBusyQueue(PlannedQueue queue) {
        queue.makeBusy();
        queue.submitChange("timed", "v");
        Build timedBuild = queue.fundBuild("timed", SPECULATIVE);
        queue.advanceTime(60_000);
        queue.finishBuild(timedBuild, PASSED);
    }

    /** Holds {@code suspect}, which returns at once, behind a new change {@code id} that replaces its other dependencies. */
    private static void requeueBehindSlowChange(PlannedQueue queue, String id) {
        List.copyOf(queue.getChange("suspect").getDependencies())
                .forEach(change -> queue.applyCommand(new Command.CancelChange(change.getId(), "submitter", false)));
        queue.submitChange(id, "t");
        queue.applyCommand(new Command.HoldSuspect(new ChangeId("suspect")));
    }

    private static void blockWaitingChange(PlannedQueue queue) {
        for (int attempt = 0; attempt < 3; attempt++) {
            queue.finishBuild(queue.fundBuild("suspect", PROBE), FAILED, "t");
            queue.finishBuild(queue.fundBuild("suspect", SPECULATIVE), FAILED, "t");
        }
        queue.finishBuild(queue.fundBuild("waiting", SPECULATIVE, "suspect"), PASSED);
    }
}
