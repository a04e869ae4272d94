package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.MoveLimit;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MoveTest {
    private final TestQueue queue = new TestQueue();

    MoveTest() {
        Stream.of("a", "b", "fix").forEach(id -> queue.submitChange(id, "t"));
    }

    @Test
    void urgentChangeLandsFirstAndRefutesTheBuildsThatLackIt() {
        BuildSpec overtakenBuild = queue.fundPath("a");
        queue.finishBuild(queue.fundPath("b"), BuildResult.PASSED);
        BuildSpec oldPath = queue.fundPath("fix");

        assertThat(setUrgent("fix", true)).contains(new QueueEvent.ChangeMoved(new ChangeId("fix"), new ChangeId("a")));
        assertThat(queue.getDependencies("b")).containsExactly("fix", "a");
        assertThat(queue.findCancelReason(oldPath)).isEqualTo(CancelReason.REFUTED);
        assertThat(queue.findCancelReason(overtakenBuild)).isNull();
        queue.assertRejected(
                TestQueue.createFunding("a", BuildKind.SPECULATIVE, "fix"), Rejection.Reason.DUPLICATE_BUILD);
        assertThat(queue.createBuildRequest(queue.fundPath("b")).changes())
                .map(BuildRequest.TreeChange::id)
                .isEqualTo(TestQueue.createIds("fix", "a", "b"));

        queue.landChange("fix");
        assertThat(queue.findCancelReason(overtakenBuild)).isEqualTo(CancelReason.REFUTED);
        queue.landChange("a");
        assertThat(queue.findVerdict("b")).isNull();
    }

    @Test
    void moveRefutesOnlyTheBuildsWhoseTreeItReorders() {
        queue.submitChange("last", "t");
        BuildSpec reorderedBuild = queue.fundPath("last");
        BuildSpec unaffectedBuild = queue.fundPath("last", "a", "b");

        setUrgent("fix", true);

        assertThat(queue.findCancelReason(reorderedBuild)).isEqualTo(CancelReason.REFUTED);
        assertThat(queue.findCancelReason(unaffectedBuild)).isNull();
    }

    @Test
    void requestNamesTheLandedChangeThatReferencesItsHead() {
        setUrgent("fix", true);
        queue.landChange("fix");

        assertThat(queue.createBuildRequest(queue.fundPath("a")).landedReferrers())
                .map(BuildRequest.TreeChange::id)
                .isEqualTo(TestQueue.createIds("fix"));
    }

    @Test
    void ancestorsMoveWithTheChangeAndReturnWithIt() {
        queue.submitStackedChange("child", "fix", "t");

        setUrgent("child", true);
        assertThat(queue.getView().getPendingChanges()).hasToString("[fix, child, a, b]");
        queue.cancelChange("child");
        assertThat(queue.getView().getPendingChanges()).hasToString("[a, b, fix]");
    }

    @Test
    void clearingTheUrgencyLandsTheOvertakenChangeFromItsEarlierBuild() {
        BuildSpec build = queue.fundPath("a");
        setUrgent("fix", true);
        queue.finishBuild(build, BuildResult.PASSED);
        assertThat(queue.findVerdict("a")).isNull();

        setUrgent("fix", false);

        assertThat(queue.findVerdict("a")).isInstanceOf(Verdict.Landed.class);
    }

    @Test
    void failingUrgentChangeMovesBackBecauseItMayNeedAnOvertakenChange() {
        setUrgent("fix", true);
        queue.runFailingBuilds("fix", 2, "t");

        queue.failChange("fix");

        assertThat(queue.getView().getPendingChanges())
                .hasToString("[a, b, fix]")
                .noneMatch(PendingChange::isUrgent);
        Stream.of("a", "b", "fix").forEach(queue::landChange);
    }

    @Test
    void pauseCanLetOnlyUrgentChangesLand() {
        queue.applyCommand(new Control.PauseLanding("incident", "admin"));
        setUrgent("fix", true);
        Stream.of("fix", "a").forEach(id -> queue.finishBuild(queue.fundPath(id), BuildResult.PASSED));
        assertThat(queue.findVerdict("fix")).isNull();

        queue.applyCommand(new Control.PauseLanding("incident", "admin", true));
        assertThat(queue.getView().getPendingChanges()).hasToString("[a, b]");
        setUrgent("a", true);
        assertThat(queue.getView().getPendingChanges()).hasToString("[b]");
    }

    @Test
    void changeIsPassedInAtMostTwoRoundsUnlessLandingIsPaused() {
        for (String id : List.of("first", "second")) {
            queue.advanceTime(MoveLimit.ROUND_DURATION_MS);
            for (String suffix : List.of("-1", "-2")) {
                queue.submitChange(id + suffix, "t");
                setUrgent(id + suffix, true);
            }
            queue.landChange(id + "-1");
            queue.landChange(id + "-2");
        }
        queue.advanceTime(MoveLimit.ROUND_DURATION_MS);
        Stream.of("later", "third").forEach(id -> queue.submitChange(id, "t"));

        setUrgent("third", true);
        assertThat(queue.getView().getPendingChanges()).hasToString("[a, b, fix, third, later]");
        queue.applyCommand(new Control.PauseLanding("incident", "admin", true));
        queue.landChange("third");
    }

    @Test
    void landingOfAnUrgentChangeEndsItsRound() {
        for (String id : List.of("first", "second")) {
            queue.submitChange(id, "t");
            setUrgent(id, true);
            queue.landChange(id);
        }
        queue.submitChange("third", "t");

        setUrgent("third", true);

        assertThat(queue.getView().getPendingChanges()).hasToString("[a, b, fix, third]");
    }

    private List<QueueEvent> setUrgent(String id, boolean urgent) {
        return queue.applyCommand(new Control.SetChangeUrgent(new ChangeId(id), urgent, "admin"));
    }

    @Test
    void changeThatArrivesDuringARoundIsPassedInOnlyTwoRounds() {
        long roundMs = MoveLimit.ROUND_DURATION_MS;
        MoveLimit limit = MoveLimit.EMPTY.withMove(0, 2).withMove(1, 4).withMove(roundMs, 5);

        assertThat(limit.computeBarrier(2 * roundMs)).isEqualTo(4);
    }
}
