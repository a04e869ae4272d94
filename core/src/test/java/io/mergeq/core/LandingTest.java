package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LandingTest {
    private final TestQueue queue = new TestQueue();

    @BeforeEach
    void submitConflictingChanges() {
        queue.submitChange("a", "x");
        queue.submitChange("b", "x");
    }

    @Test
    void changeWaitsForItsDependencyEvenIfEveryPathPassed() {
        BuildSpec matchingBuild = queue.fundPath("b");
        queue.finishBuild(queue.fundPath("b", "a"), BuildResult.PASSED);
        queue.finishBuild(matchingBuild, BuildResult.PASSED);
        assertThat(List.of("a", "b")).map(queue::findVerdict).containsOnlyNulls();

        queue.landChange("a");
        assertThat(queue.findVerdict("b")).isEqualTo(new Verdict.Landed(matchingBuild.id(), 1));
    }

    @Test
    void outcomeRefutesOnlyBuildsThatAssumedTheOpposite() {
        BuildSpec including = queue.fundPath("b");
        BuildSpec excluding = queue.fundPath("b", "a");
        BuildSpec probe = queue.fundBuild("b", BuildKind.PROBE);
        queue.landChange("a");

        assertThat(List.of(including, excluding, probe))
                .map(queue::findCancelReason)
                .containsExactly(null, CancelReason.REFUTED, null);
    }

    @Test
    void failureCancelsTheBuildsOf200DependentsInOneTransition() {
        List<BuildSpec> builds = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            queue.submitChange("d" + index, "x");
            builds.add(queue.fundPath("d" + index));
        }
        queue.runFailingBuilds("a", 2, "x");
        List<QueueEvent> events = queue.failChange("a");

        assertThat(events.get(0)).isInstanceOf(AttributionEvent.FailureConfirmed.class);
        assertThat(events.get(1)).isInstanceOf(QueueEvent.ChangeResolved.class);
        assertThat(events.subList(2, events.size()))
                .isEqualTo(builds.stream()
                        .map(build -> new QueueEvent.BuildCancelRequested(build, CancelReason.REFUTED))
                        .toList());
        assertThat(countSlotsWithoutBuildsOfChanges()).isEqualTo(800);
        builds.forEach(build -> queue.finishBuild(build, BuildResult.CANCELLED));
        assertThat(countSlotsWithoutBuildsOfChanges()).isEqualTo(1_000);
    }

    private int countSlotsWithoutBuildsOfChanges() {
        return queue.getLedger().getFreeSlotCount()
                + queue.getLedger().getCluster().countRuns(BuildKind.MAINLINE_CHECK, BuildState.RUNNING)
                + queue.getLedger().getCluster().countRuns(BuildKind.MAINLINE_CHECK, BuildState.CANCELLING);
    }

    @Test
    void passOfRefutedBuildDoesNotLand() {
        BuildSpec build = queue.fundPath("b");
        queue.cancelChange("a");
        queue.finishBuild(build, BuildResult.PASSED);
        assertThat(queue.findVerdict("b")).isNull();
    }

    @Test
    void passOfProbeDoesNotLand() {
        queue.finishBuild(queue.fundBuild("a", BuildKind.PROBE), BuildResult.PASSED);
        assertThat(queue.findVerdict("a")).isNull();
    }

    @Test
    void stalePathThatOmitsALandedChangeIsRejected() {
        queue.landChange("a");
        queue.assertRejected(TestQueue.createFunding("b", BuildKind.SPECULATIVE, "a"), Rejection.Reason.INVALID_PATH);
    }

    @Test
    void hedgeNeedsARunningPathAndCanLand() {
        queue.assertRejected(TestQueue.createFunding("a", BuildKind.HEDGE), Rejection.Reason.INVALID_PATH);
        BuildSpec original = queue.fundPath("a");
        BuildSpec hedge = queue.fundBuild("a", BuildKind.HEDGE);
        queue.finishBuild(hedge, BuildResult.PASSED);

        assertThat(queue.findVerdict("a")).isEqualTo(new Verdict.Landed(hedge.id(), 0));
        assertThat(queue.findCancelReason(original)).isEqualTo(CancelReason.HEAD_RESOLVED);
    }

    @Test
    void pathRunsAtMostOneSpeculativeBuildAndOneProbe() {
        for (BuildKind kind : List.of(BuildKind.SPECULATIVE, BuildKind.PROBE)) {
            queue.fundBuild("a", kind);
            queue.assertRejected(TestQueue.createFunding("a", kind), Rejection.Reason.DUPLICATE_BUILD);
        }
    }

    @Test
    void pauseDefersLandingUntilResume() {
        queue.applyCommand(new Control.PauseLanding("release", "admin"));
        queue.finishBuild(queue.fundPath("b"), BuildResult.PASSED);
        queue.finishBuild(queue.fundPath("a"), BuildResult.PASSED);
        assertThat(queue.getView().getFinalCount(FinalState.LANDED)).isZero();

        queue.applyCommand(new Control.ResumeLanding("admin"));
        assertThat(queue.getView().getFinalCount(FinalState.LANDED)).isEqualTo(2);
    }
}
