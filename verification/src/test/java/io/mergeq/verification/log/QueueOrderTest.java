package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of two conflicting changes the earlier lands, whatever has displaced it through no fault of its own. */
class QueueOrderTest {
    private static final int RULES_VERSION = Integer.getInteger("order.rulesVersion", RulesVersion.LATEST);
    private static final int MAX_MINUTES = 60;
    private static final Duration BUILD_DURATION = Duration.ofSeconds(10);
    private static final VirtualFarm.Result PASS = new VirtualFarm.Result(VirtualFarm.PASS.report(), BUILD_DURATION);
    private static final VirtualFarm.Result FAILURE =
            new VirtualFarm.Result(BuildReport.of(BuildResult.FAILED), BUILD_DURATION);
    private static final VirtualFarm.Result LOSS =
            new VirtualFarm.Result(BuildReport.of(BuildResult.LOST), Duration.ofSeconds(1));

    private VirtualFarm farm = createFarm(RULES_VERSION);
    private boolean hasOutage;

    static LongStream listSeeds() {
        return LongStream.range(Long.getLong("order.firstSeed", 0), Long.getLong("order.endSeed", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void changeFailsOnlyForAConflictWithAnEarlierOne(long seed) {
        RandomDisplacements schedule = new RandomDisplacements(seed, RULES_VERSION);
        farm = schedule.farm;
        if (schedule.runSchedule()) {
            List<String> earlierSuspectIds = listSuspects();
            farm.runSeconds(2 * (int) BUILD_DURATION.toSeconds());
            assertThat(listSuspects())
                    .as("suspects of seed %d that only a stall has made late", seed)
                    .isEqualTo(earlierSuspectIds);
        }
        runUntilEmpty();

        List<String> landedIds = farm.listChanges(FinalState.LANDED);
        List<String> suspectIds = listSuspects();
        assertThat(farm.listEvents(LogEvent.ChangeFailed.class))
                .filteredOn(failure -> !suspectIds.contains(failure.change()))
                .as("failures of seed %d", seed)
                .allMatch(failure -> switch (failure.reason()) {
                    case "empty_diff", "parent_not_landed" -> true;
                    default ->
                        landedIds.contains(
                                schedule.changes.get(failure.change()).conflictsWith());
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierChangeLandsAfterAnOutageThatHeldOnlyIt(boolean hasRepository) {
        if (hasRepository) {
            farm.pushDirectly();
        }
        holdEarlierChangeInAnOutage();
        hasOutage = false;

        assertEarlierChangeWins();
    }

    @Test
    void changeThatWasHeldUnderTheFormerRulesReturnsAfterAnUpgrade() {
        farm = createFarm(RulesVersion.V4);
        holdEarlierChangeInAnOutage();
        farm.applyCommand(new Command.RaiseRulesVersion(RULES_VERSION));
        hasOutage = false;

        assertEarlierChangeWins();
    }

    @Test
    void laterChangeThatPassesBeforeTheCheckWaitsForIt() {
        holdEarlierChangeInAnOutage();
        VirtualFarm.Result slowPass = new VirtualFarm.Result(PASS.report(), BUILD_DURATION.multipliedBy(6));
        farm.setModel(run -> run.tree().equals(Set.of("warm-up")) ? slowPass : computeResult(run));
        hasOutage = false;

        assertEarlierChangeWins();
    }

    @Test
    void passFromBeforeAnOutageDoesNotLandAheadOfAHeldChange() {
        farm.switchPolicy(Policy.BEST_FIRST);
        farm.submitChange("earlier", "app");
        farm.submitChange("later", "app");
        farm.applyCommand(
                new Command.FundBuild(new ChangeId("later"), BuildKind.SPECULATIVE, List.of(new ChangeId("earlier"))));
        hasOutage = true;
        farm.runMinutes(3);
        hasOutage = false;

        assertEarlierChangeWins();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void containedChangeKeepsItsIndexIfItsContainerLeaves(boolean isSuperseded, boolean hasLaterPassed) {
        farm.pushDirectly();
        submitBranch("whole", null, List.of(), List.of());
        submitBranch("earlier", null, List.of("whole"), List.of());
        farm.submitChange("later", "app");
        if (hasLaterPassed) {
            farm.switchPolicy(Policy.BEST_FIRST);
            farm.setModel(run ->
                    run.tree().contains("whole") ? new VirtualFarm.Result(PASS.report(), Duration.ofHours(1)) : PASS);
            farm.applyCommand(new Command.FundBuild(
                    new ChangeId("later"), BuildKind.SPECULATIVE, List.of(new ChangeId("whole"))));
            farm.runSeconds(11);
            farm.setModel(this::computeResult);
        }
        if (isSuperseded) {
            submitBranch("successor", "whole", List.of(), List.of("earlier"));
        } else {
            farm.applyCommand(new Command.CancelChange(new ChangeId("whole"), "author", false));
        }

        assertEarlierChangeWins();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 120})
    void heldChangeOfALongQueueReturnsAheadOfOnlyTheChangesOnTheBrokenTarget(int otherCount) {
        farm.disableSnapshots();
        farm.setModel(run -> hasOutage && run.targets().contains("lib") ? FAILURE : PASS);
        farm.applyCommand(new Control.PauseLanding("reason", "admin"));
        hasOutage = true;
        farm.submitChange("earlier", "app", "lib");
        waitUntilHeld("earlier");
        farm.submitChange("spared", "app");
        farm.submitChanges("other-", otherCount, otherCount);
        farm.applyCommand(new Command.CancelChange(new ChangeId("other-9"), "author", false));
        farm.runMinutes(1);
        farm.submitChange("later", "lib");
        hasOutage = false;
        farm.runMinutes(3);

        assertThat(farm.queue.getPendingChanges().stream()
                        .map(Object::toString)
                        .filter(id -> !id.startsWith("other-"))
                        .toList())
                .isEqualTo(
                        otherCount < 100
                                ? List.of("earlier", "spared", "later")
                                : List.of("spared", "earlier", "later"));
    }

    @Test
    void longQueueHoldsChangesOnlyOnceTheBreakageHasLastedThreeBuilds() {
        farm.disableSnapshots();
        farm.submitChange("warm-up", "app");
        runUntilEmpty();
        farm.applyCommand(new Control.PauseLanding("reason", "admin"));
        farm.submitChanges("other-", 120, 120);
        farm.runMinutes(5);
        farm.setModel(run -> run.targets().contains("lib") ? LOSS : PASS);
        farm.submitChange("affected", "lib");
        waitUntilHeld("affected");

        assertThat(farm.queue.getTimeMs()
                        - farm.queue.getAttribution().getMainlineFault().sinceMs())
                .isBetween(3 * BUILD_DURATION.toMillis(), 6 * BUILD_DURATION.toMillis());
    }

    @Test
    void urgentContainedChangeLandsInAPauseAndItsContainerAfterIt() {
        farm.pushDirectly();
        farm.applyCommand(new Control.PauseLanding("incident", "admin", true));
        submitBranch("feature", null, List.of(), List.of());
        submitBranch("fix", null, List.of("feature"), List.of());
        farm.applyCommand(new Control.SetChangeUrgent(new ChangeId("fix"), true, "admin"));
        farm.runSeconds(15);
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("fix");

        farm.applyCommand(new Control.ResumeLanding("admin"));
        runUntilEmpty();
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("fix", "feature");
    }

    @Test
    void containedChangeWaitsForItsContainerAgainOnceItIsNoLongerUrgent() {
        farm.pushDirectly();
        farm.applyCommand(new Control.PauseLanding("incident", "admin"));
        submitBranch("feature", null, List.of(), List.of());
        submitBranch("fix", null, List.of("feature"), List.of());
        farm.applyCommand(new Control.SetChangeUrgent(new ChangeId("fix"), true, "admin"));
        farm.runSeconds(2);
        assertThat(findHoldReason("fix")).isNull();

        farm.applyCommand(new Control.SetChangeUrgent(new ChangeId("fix"), false, "admin"));
        assertThat(findHoldReason("fix")).isEqualTo(HoldReason.CONTAINED);
    }

    private VirtualFarm createFarm(int rulesVersion) {
        VirtualFarm newFarm = new VirtualFarm(Policy.DEFAULT, 3, 8, rulesVersion);
        newFarm.setModel(this::computeResult);
        return newFarm;
    }

    private VirtualFarm.Result computeResult(VirtualFarm.Run run) {
        if (hasOutage) {
            return LOSS;
        }
        return run.tree().containsAll(Set.of("earlier", "later")) ? FAILURE : PASS;
    }

    private void holdEarlierChangeInAnOutage() {
        farm.submitChange("warm-up", "app");
        runUntilEmpty();
        hasOutage = true;
        farm.submitChange("earlier", "app");
        waitUntilHeld("earlier");
        farm.submitChange("later", "app");
    }

    private void waitUntilHeld(String id) {
        for (int second = 0; findHoldReason(id) == null; second++) {
            assertThat(second).isLessThan(600);
            farm.runSeconds(1);
        }
    }

    private void submitBranch(String id, String supersededId, List<String> containers, List<String> containedChanges) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of("app"), 1, null);
        farm.submitBranch(spec, supersededId, containers, containedChanges, /* isSeparable= */ true);
    }

    private List<String> listSuspects() {
        return farm.listEvents(LogEvent.ChangeHeld.class).stream()
                .filter(held -> held.reason().equals("suspected"))
                .map(LogEvent.ChangeHeld::change)
                .toList();
    }

    private HoldReason findHoldReason(String id) {
        return farm.queue.findUndecidedChange(new ChangeId(id)).getHoldReason();
    }

    private void assertEarlierChangeWins() {
        runUntilEmpty();
        assertThat(farm.listChanges(FinalState.LANDED)).contains("earlier");
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("later");
    }

    private void runUntilEmpty() {
        for (int step = 0; step < 6 * MAX_MINUTES && farm.queue.countPendingAndHeldChanges() > 0; step++) {
            farm.runSeconds(10);
        }
        assertThat(farm.queue.getPendingAndHeldChanges()).isEmpty();
    }
}
