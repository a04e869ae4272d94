package io.mergeq.core;

import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.Freezes;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.MoveLimit;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.model.WeeklySchedule;
import io.mergeq.core.model.ZoneOffsets;
import io.mergeq.core.state.QueueView;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timed pauses and freeze windows. Every time is an hour after the epoch. */
class FreezeTest {
    private static final long HOUR_MS = 3_600_000;
    private static final QueueName PATTERN = new QueueName("release");
    private static final QueueSettings PATTERN_SETTINGS = new QueueSettings("", "release/*", 1, 10, 1);
    private static final Control RESUME = new Control.ResumeLanding("ada");

    private TestQueue queue = new TestQueue();

    @Test
    void timedPauseEndsWithAnEventBeforeTheLanding() {
        queue.applyCommand(createPause("ada", 2));
        passChange("a");

        assertThat(advanceTo(1)).isEmpty();
        List<QueueEvent> events = advanceTo(2);

        assertThat(events.get(0))
                .isEqualTo(new QueueEvent.ControlApplied(new Control.ResumeLanding(LandingPause.SCHEDULE_ACTOR)));
        assertLanded("a");
    }

    @Test
    void manualPauseSurvivesAnOlderTimedPauseAndAWindow() {
        queue.applyCommand(createWindow("night", 1, 3));
        queue.applyCommand(createPause("ada", 2));
        advanceTo(1);
        queue.applyCommand(new Control.PauseLanding("incident", "bob"));
        passChange("a");

        assertThat(advanceTo(2)).isEmpty();
        assertThat(advanceTo(3)).isEmpty();

        assertThat(queue.findVerdict("a")).isNull();
        assertThat(findOpenTimeMs(false)).isNull();
    }

    @Test
    void timedPauseNeedsAFutureEndAndCannotShortenThePauseOfAnotherUser() {
        queue.assertRejected(createPause("ada", 0), INVALID_ARGUMENT);
        queue.applyCommand(new Control.PauseLanding("incident", "bob"));
        queue.assertRejected(createPause("ada", 2), INVALID_ARGUMENT);

        queue.applyCommand(createPause("bob", 2));
        queue.assertRejected(createPause("ada", 1), INVALID_ARGUMENT);
        queue.applyCommand(createPause("ada", 3));
    }

    @Test
    void earlierRulesRefuseAnEndTimeAndAWindow() {
        TestQueue oldQueue = TestQueue.createWithRules(RulesVersion.V4);

        oldQueue.assertRejected(createPause("ada", 2), INVALID_ARGUMENT);
        oldQueue.assertRejected(createWindow("night", 1, 3), INVALID_ARGUMENT);
    }

    @Test
    void windowStopsALandingAlthoughNoTimerHasFired() {
        queue.applyCommand(createWindow("night", 1, 3));
        queue.submitChange("a", "x");
        BuildSpec build = queue.fundPath("a");
        // A day later, so the stored update is that of an earlier occurrence.
        skipTo(26);

        queue.finishBuild(build, BuildResult.PASSED);
        assertThat(queue.findVerdict("a")).isNull();

        advanceTo(27);
        assertLanded("a");
    }

    @Test
    void intentIsRefusedFromShortlyBeforeTheStart() {
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "c0", false, List.of(), false, List.of(), List.of()), 0));
        queue.applyCommand(createWindow("night", 1, 3));
        passChange("a");
        Command begin = new MainlineCommand.BeginLanding(
                new LandingIntent("intent", "c0", "", 0, List.of(new LandingIntent.Member(new ChangeId("a"), "c1"))));

        assertThat(queue.replicas
                        .applyCommand(HOUR_MS - FreezeWindow.START_MARGIN_MS, begin)
                        .rejection())
                .isNotNull();

        advanceTo(3);
        queue.applyCommand(begin);
    }

    @Test
    void resumeLeavesTheFreezeAndALiftEndsOnlyItsOccurrence() {
        queue.applyCommand(createWindow("night", 1, 3));
        queue.assertRejected(new Control.LiftFreeze(false, "ada"), INVALID_ARGUMENT);
        advanceTo(1);
        passChange("a");

        assertThat(queue.applyCommand(RESUME))
                .last()
                .isEqualTo(new QueueEvent.ControlApplied(new Control.PauseLanding(
                        "freeze window night", LandingPause.SCHEDULE_ACTOR, false, false, 3 * HOUR_MS)));
        assertThat(queue.findVerdict("a")).isNull();

        queue.applyCommand(new Control.LiftFreeze(false, "ada"));
        assertLanded("a");
        advanceTo(25);
        assertThat(findOpenTimeMs(false)).isEqualTo(27 * HOUR_MS);
    }

    @Test
    void urgentChangeLandsOnlyAfterALiftForUrgentChanges() {
        queue.applyCommand(createWindow("night", 0, 3));
        passChange("ordinary");
        passChange("urgent");
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("urgent"), true, "ada"));
        assertThat(queue.findVerdict("urgent")).isNull();

        queue.applyCommand(new Control.LiftFreeze(true, "ada"));

        assertLanded("urgent");
        assertThat(queue.findVerdict("ordinary")).isNull();
        assertThat(findOpenTimeMs(true)).isEqualTo(queue.getView().getTimeMs());
        assertThat(findOpenTimeMs(false)).isEqualTo(3 * HOUR_MS);
    }

    @Test
    void adjoiningPausesAndWindowsLeaveNoGap() {
        queue.applyCommand(createPause("ada", 2));
        queue.applyCommand(createWindow("first", 2, 4));
        queue.applyCommand(createWindow("second", 4, 5));
        passChange("a");
        assertThat(findOpenTimeMs(false)).isEqualTo(5 * HOUR_MS);

        advanceTo(2);
        advanceTo(4);
        assertThat(queue.findVerdict("a")).isNull();

        advanceTo(5);
        assertLanded("a");
    }

    @Test
    void windowsWithoutAGapHaveNoEndUntilOneIsRemoved() {
        queue.applyCommand(createWindow("morning", 0, 12));
        queue.applyCommand(createWindow("evening", 12, 24));
        passChange("a");
        assertThat(findOpenTimeMs(false)).isNull();

        queue.assertRejected(new Control.RemoveFreezeWindow("noon", "ada"), INVALID_ARGUMENT);
        queue.applyCommand(new Control.RemoveFreezeWindow("morning", "ada"));

        assertLanded("a");
    }

    @Test
    void windowsAreValidatedAndLimited() {
        queue.assertRejected(createWindow("empty", 1, 1), INVALID_ARGUMENT);
        for (int index = 0; index < Freezes.MAX_WINDOW_COUNT; index++) {
            queue.applyCommand(createWindow("window" + index, 1, 2));
        }

        queue.assertRejected(createWindow("another", 1, 2), INVALID_ARGUMENT);
        queue.applyCommand(createWindow("window0", 1, 3));
    }

    @Test
    void windowAndLiftOfAPatternCoverItsCurrentAndLaterQueues() {
        queue.applyCommand(new Control.SetQueue(PATTERN, PATTERN_SETTINGS, "ada"));
        QueueView first = addChild("release/1");
        queue.applyCommand(new Command.InQueue(PATTERN, createWindow("night", 0, 3)));
        QueueView second = addChild("release/2");
        assertThat(List.of(first, second)).allMatch(child -> child.getLandingPause() != null);
        assertThat(queue.getView().getLandingPause()).isNull();
        queue.assertRejected(
                new Command.InQueue(first.getName(), new Control.RemoveFreezeWindow("night", "ada")), INVALID_ARGUMENT);

        queue.applyCommand(new Command.InQueue(second.getName(), createWindow("own", 0, 2)));
        queue.applyCommand(new Command.InQueue(PATTERN, new Control.LiftFreeze(false, "ada")));

        assertThat(first.getLandingPause()).isNull();
        assertThat(second.getLandingPause().freezeWindow()).isEqualTo("own");
        assertThat(addChild("release/3").getLandingPause()).isNull();
        queue.assertRejected(new Control.RemoveQueue(second.getName(), "ada", true), INVALID_ARGUMENT);
    }

    @Test
    void timerOfAPatternLeavesThePausesOfItsQueues() {
        queue.applyCommand(new Control.SetQueue(PATTERN, PATTERN_SETTINGS, "ada"));
        QueueView child = addChild("release/1");
        queue.applyCommand(new Command.InQueue(PATTERN, createWindow("night", 1, 2)));
        queue.applyCommand(
                new Command.InQueue(child.getName(), new Control.PauseLanding("recovered", "recover", false, true)));

        for (int hour = 1; hour <= 2; hour++) {
            queue.replicas.applyCommand(hour * HOUR_MS, new Command.InQueue(PATTERN, new Command.AdvanceTime()));
        }

        assertThat(child.getControls().pauses().allQueues()).isNotNull();
    }

    @Test
    void ownWindowAndPatternWindowOfOneNameBothApplyAndAreLiftedSeparately() {
        queue.applyCommand(new Control.SetQueue(PATTERN, PATTERN_SETTINGS, "ada"));
        QueueView child = addChild("release/1");
        queue.applyCommand(new Command.InQueue(child.getName(), createWindow("night", 5, 6)));
        queue.applyCommand(new Command.InQueue(PATTERN, createWindow("night", 0, 8)));
        assertThat(child.getLandingPause().freezeWindow()).isEqualTo("release/night");

        queue.applyCommand(new Command.InQueue(PATTERN, new Control.LiftFreeze(false, "ada")));
        assertThat(child.getLandingPause()).isNull();
        skipTo(5);
        assertThat(child.getLandingPause().freezeWindow()).isEqualTo("night");

        queue.applyCommand(new Command.InQueue(child.getName(), new Control.RemoveFreezeWindow("night", "ada")));
        assertThat(child.getLandingPause()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void upgradeAppliesAHiddenWindowOfThePatternWithItsLift(boolean isLifted) {
        queue = TestQueue.createWithRules(RulesVersion.V5);
        queue.applyCommand(new Control.SetQueue(PATTERN, PATTERN_SETTINGS, "ada"));
        QueueView child = addChild("release/1");
        queue.applyCommand(new Command.InQueue(child.getName(), createWindow("night", 5, 6)));
        queue.applyCommand(new Command.InQueue(PATTERN, createWindow("night", 0, 8)));
        assertThat(child.getLandingPause()).isNull();

        if (isLifted) {
            queue.applyCommand(new Command.InQueue(PATTERN, new Control.LiftFreeze(false, "ada")));
        }

        queue.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V6));

        assertThat(child.getLandingPause() == null).isEqualTo(isLifted);
    }

    @Test
    void updateOfZoneDataKeepsTheLifts() {
        queue.applyCommand(new Control.SetQueue(PATTERN, PATTERN_SETTINGS, "ada"));
        QueueView child = addChild("release/1");
        Control.SetFreezeWindow set = createWindow("night", 0, 3);
        queue.applyCommand(new Command.InQueue(PATTERN, set));
        queue.applyCommand(new Command.InQueue(PATTERN, new Control.LiftFreeze(false, "ada")));

        FreezeWindow updated = set.window().withZone(new ZoneOffsets("UTC", "2027a", 0, List.of()));
        queue.applyCommand(
                new Command.InQueue(PATTERN, new Control.SetFreezeWindow(updated, LandingPause.SCHEDULE_ACTOR)));

        assertThat(List.of(child, addChild("release/2"))).allMatch(other -> other.getLandingPause() == null);
    }

    @Test
    void restoredReplicaAlsoLeavesAnUrgentChangeBehindAtTheStartOfAFreeze() {
        queue.applyCommand(createWindow("night", 1, 2));
        queue.submitChange("first", "target");
        for (String id : List.of("a", "b", "c", "d")) {
            queue.submitChange(id, "target");
            queue.applyCommand(new Control.SetChangeUrgent(new ChangeId(id), true, "ada"));
            queue.advanceTime(MoveLimit.ROUND_DURATION_MS);
        }

        skipTo(1);
        queue.cancelChange("a");

        queue.replicas.assertSameState();
    }

    private static Control createPause(String actor, int endHour) {
        return new Control.PauseLanding("release", actor, false, false, endHour * HOUR_MS);
    }

    private static Control.SetFreezeWindow createWindow(String name, int startHour, int endHour) {
        WeeklySchedule daily =
                new WeeklySchedule(List.of(1, 2, 3, 4, 5, 6, 7), startHour * 60, (endHour - startHour) * 60);
        return new Control.SetFreezeWindow(
                new FreezeWindow(name, daily, new ZoneOffsets("UTC", "2026a", 0, List.of()), "", false), "ada");
    }

    private QueueView addChild(String branch) {
        QueueName name = new QueueName(branch);
        queue.applyCommand(new Control.SetQueue(
                name, PATTERN_SETTINGS.withMainline("", branch).withOrigin(false, PATTERN), "ada"));
        return queue.getView().getCluster().findQueue(name);
    }

    private void passChange(String id) {
        queue.submitChange(id, id);
        queue.finishBuild(queue.fundPath(id), BuildResult.PASSED);
    }

    private List<QueueEvent> advanceTo(int hour) {
        queue.replicas.restoreReplica();
        return queue.replicas
                .applyCommand(hour * HOUR_MS, new Command.AdvanceTime())
                .events();
    }

    /** Advances the cluster's time with a command that does not update the pauses. */
    private void skipTo(int hour) {
        queue.replicas.restoreReplica();
        queue.replicas.applyCommand(hour * HOUR_MS, new Command.InitializeQueue(1));
    }

    private Long findOpenTimeMs(boolean isUrgent) {
        return queue.getView()
                .getLandingSchedule()
                .findOpenTimeMs(queue.getView().getTimeMs(), isUrgent);
    }

    private void assertLanded(String id) {
        assertThat(queue.findVerdict(id)).isInstanceOf(Verdict.Landed.class);
    }
}
