package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change becomes urgent while the group planner has it in the queue for its verdict, behind earlier changes. */
class UrgentSuspectTest {
    private static final ChangeId SUSPECT = new ChangeId("c5");
    private static final List<String> IDS =
            IntStream.range(0, 60).mapToObj(index -> "c" + index).toList();
    private static final int MAX_ROUND_COUNT = 100;

    private final PlannedQueue queue = new PlannedQueue(Policy.DEFAULT, 8);
    private boolean isSuspectDefective = true;

    @BeforeEach
    void makeSuspectUrgent() {
        queue.applyCommand(new Command.InitializeGroupSize(32));
        IDS.forEach(id -> queue.submitChange(id, "x"));
        List<ChangeId> heldIds = IDS.stream().skip(5).map(ChangeId::new).toList();
        queue.applyCommand(new Command.HoldChanges(heldIds, HoldReason.UNVERIFIED));
        queue.applyCommand(new Command.ReleaseChanges(List.of(SUSPECT)));
        queue.applyCommand(Command.FundBuild.createProbe(SUSPECT, List.of()));
        // A new planner takes a released change with a probe of its own for such a suspect.
        queue.replacePlanner();
        queue.runRoundsUntilIdle();
        assertThat(queue.getChange(SUSPECT.value()).getRequiredPassCount()).isEqualTo(VerdictRules.MAX_REQUIRED_PASSES);
        queue.applyCommand(new Control.SetChangeUrgent(SUSPECT, true, "admin"));
    }

    @Test
    void defectiveSuspectFailsAndTheOthersLand() {
        drainQueue();

        assertThat(IDS)
                .filteredOn(id -> !(queue.findVerdict(id) instanceof Verdict.Landed))
                .containsExactly(SUSPECT.value());
        assertThat(queue.findVerdict(SUSPECT.value())).isInstanceOf(Verdict.Failed.class);
    }

    @Test
    void suspectWhoseBuildsNowPassGetsAVerdict() {
        isSuspectDefective = false;

        drainQueue();

        assertThat(IDS).map(queue::findVerdict).doesNotContainNull();
    }

    private void drainQueue() {
        for (int round = 0; round < MAX_ROUND_COUNT; round++) {
            finishBuilds();
        }
    }

    private void finishBuilds() {
        queue.advanceTime(600_000);
        for (Build build : queue.getChargedBuilds(BuildState.RUNNING)) {
            if (!queue.getChargedBuilds(BuildState.RUNNING).contains(build)) {
                continue;
            }
            if (isSuspectDefective && includesSuspect(build)) {
                queue.finishBuild(build, BuildResult.FAILED, "x");
            } else {
                queue.finishBuild(build, BuildResult.PASSED);
            }
        }
        queue.getChargedBuilds(BuildState.CANCELLING).forEach(build -> queue.finishBuild(build, BuildResult.CANCELLED));
        queue.runRoundsUntilIdle();
    }

    private static boolean includesSuspect(Build build) {
        return !build.isCheck()
                && Stream.concat(build.getMembers().stream(), build.getIncludedDependencies().stream())
                        .anyMatch(change -> change.getId().equals(SUSPECT));
    }
}
