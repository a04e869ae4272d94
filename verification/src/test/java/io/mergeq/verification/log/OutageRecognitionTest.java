package io.mergeq.verification.log;

import static io.mergeq.verification.log.VirtualFarm.PASS;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage is an interval of funding times, however late and however many of its builds fail. */
class OutageRecognitionTest {
    private static final BuildReport NO_TARGET = BuildReport.of(BuildResult.FAILED);
    private static final int CHANGES_PER_MINUTE = 4;

    private VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 8, 16);
    private int changeCount;

    /** A failure after 30 minutes is a timeout, which a hedge would hide. Each outage has ended before its first build fails. */
    @ParameterizedTest
    @CsvSource({"ADAPTIVE, 8, false", "ADAPTIVE, 8, true", "SINGLE_PATH, 30, false", "SINGLE_PATH, 30, true"})
    void discardsTheFailuresOfAnOutageThatHasEnded(Policy policy, int failureMinutes, boolean replacesPlanner) {
        farm = new VirtualFarm(policy, 8, 16);
        submitForMinutes(12);
        farm.setModel(run -> new VirtualFarm.Result(NO_TARGET, Duration.ofMinutes(failureMinutes)));
        submitForMinutes(6);
        farm.setModel(run -> PASS);
        if (replacesPlanner) {
            farm.replacePlanner();
        }
        submitForMinutes(6);
        farm.runMinutes(failureMinutes + 20);

        assertAllChangesLanded();
        assertThat(farm.listEvents(LogEvent.FailuresDiscarded.class)).hasSizeGreaterThan(10);
        assertThat(farm.listEvents(LogEvent.ChangeHeld.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void survivesAnOutageThatFailsHalfOfTheBuilds(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        submitForMinutes(12);
        VirtualFarm.Result failure = new VirtualFarm.Result(NO_TARGET, Duration.ofMinutes(2));
        farm.setModel(run -> random.nextBoolean() ? failure : PASS);
        submitForMinutes(20);
        farm.setModel(run -> PASS);
        farm.runMinutes(40);

        assertAllChangesLanded();
        assertThat(farm.listEvents(LogEvent.FailuresDiscarded.class)).hasSizeGreaterThan(10);
    }

    @Test
    void decidesABacklogThatWasSubmittedDuringAnOutage() {
        submitForMinutes(12);
        farm.setModel(run -> new VirtualFarm.Result(NO_TARGET, Duration.ofMinutes(8)));
        farm.runMinutes(3);
        // A quarter of these changes are defective, which is no outage although their builds fail together.
        farm.submitChanges("resubmitted", 60, 60);
        farm.runMinutes(12);
        List<String> defectiveIds = IntStream.range(0, 15)
                .mapToObj(index -> "resubmitted" + 4 * index)
                .toList();
        farm.setModel(run -> Collections.disjoint(run.tree(), defectiveIds)
                ? PASS
                : VirtualFarm.createFailure(run.targets().get(0)));
        farm.runMinutes(45);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactlyInAnyOrderElementsOf(defectiveIds);
        assertThat(farm.queue.getPendingAndHeldChanges()).isEmpty();
    }

    @Test
    void oneDefectThatFailsManyBuildsIsNoOutage() {
        submitForMinutes(12);
        farm.setModel(run -> run.tree().contains("wide") ? VirtualFarm.FAST_FAILURE : PASS);
        farm.submitChange("wide", ChangeSpec.ALL_TARGETS);
        farm.submitChanges("dependent", 40, 40);
        farm.runMinutes(35);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("wide");
        assertThat(farm.listEvents(LogEvent.FailuresDiscarded.class)).isEmpty();
    }

    /** The checks fail only for the broken target, so they say nothing about the defects on the other targets. */
    @Test
    void brokenTargetAmongManyDefectsIsNoOutage() {
        submitForMinutes(12);
        farm.setModel(run -> run.targets().stream()
                .filter(target -> target.equals("broken")
                        || (target.startsWith("defective") && run.tree().contains(target)))
                .findFirst()
                .map(VirtualFarm::createFailure)
                .orElse(PASS));
        for (int index = 0; index < 40; index++) {
            farm.submitChange("defective" + index, "defective" + index);
            farm.submitChange("valid" + index, index % 10 == 0 ? "broken" : "valid" + index);
            farm.runSeconds(30);
        }
        farm.runMinutes(70);

        assertThat(farm.queue.getAttribution().hasMainlineFaultOn(List.of("broken")))
                .isTrue();
        assertThat(farm.listEvents(LogEvent.OutageBegan.class)).isEmpty();
        assertThat(farm.listChanges(FinalState.FAILED)).hasSize(40).allMatch(id -> id.startsWith("defective"));
    }

    @Test
    void manyDefectsAreNoOutageWhereBuildsNeverNameATarget() {
        farm.setModel(run -> run.tree().stream().anyMatch(id -> id.startsWith("defective"))
                ? new VirtualFarm.Result(NO_TARGET, Duration.ofMinutes(8))
                : PASS);
        for (int index = 0; index < 12; index++) {
            farm.submitChange("defectiveEarlier" + index, "earlier" + index);
            submitForMinutes(10);
        }
        farm.submitChanges("defective", 40, 40);
        farm.runMinutes(90);

        assertThat(farm.listChanges(FinalState.FAILED)).hasSize(52);
        assertThat(farm.listEvents(LogEvent.OutageBegan.class)).isEmpty();
    }

    /** Six failures are too few for an outage. The next build of {@code flaky} fails too. */
    @Test
    void discardsFailuresThatEndTogetherAfterDifferentStarts() {
        submitForMinutes(12);
        farm.runMinutes(15);
        List<String> ids = List.of("flaky", "a", "b", "c", "d", "defective");
        long crashAtMs = farm.getNowMs() + Duration.ofMinutes(3).toMillis();
        farm.setModel(run -> new VirtualFarm.Result(NO_TARGET, Duration.ofMillis(crashAtMs - farm.getNowMs())));
        for (String id : ids) {
            farm.submitChange(id, id);
            farm.runSeconds(15);
        }
        farm.runSeconds(89);
        VirtualFarm.Result failure = new VirtualFarm.Result(NO_TARGET, VirtualFarm.BUILD_DURATION);
        AtomicBoolean hasFlaked = new AtomicBoolean();
        farm.setModel(run -> (run.tree().contains("defective") && run.targets().contains("defective"))
                        || (run.tree().contains("flaky") && !hasFlaked.getAndSet(true))
                ? failure
                : PASS);
        farm.runMinutes(60);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(changeCount + ids.size() - 1);
        assertThat(farm.listEvents(LogEvent.FailuresDiscarded.class)).hasSizeGreaterThanOrEqualTo(ids.size());
    }

    /** Each build ends at the next multiple of five minutes, as with a CI that reports its results in batches. */
    @Test
    void failsDefectsWhoseBuildsAlwaysEndTogether() {
        long periodMs = Duration.ofMinutes(5).toMillis();
        farm.setModel(run -> run.tree().stream().anyMatch(id -> id.startsWith("defective"))
                ? new VirtualFarm.Result(
                        VirtualFarm.createFailure(run.targets().get(0)).report(),
                        Duration.ofMillis(periodMs - farm.getNowMs() % periodMs))
                : PASS);
        for (int index = 0; index < 8; index++) {
            farm.submitChange("defective" + index, "target" + index);
            farm.runSeconds(15);
        }
        farm.runMinutes(90);

        assertThat(farm.listChanges(FinalState.FAILED)).hasSize(8);
    }

    private void submitForMinutes(int minuteCount) {
        for (int index = 0; index < minuteCount * CHANGES_PER_MINUTE; index++) {
            farm.submitChange("c" + changeCount, "own" + changeCount++);
            farm.runSeconds(60 / CHANGES_PER_MINUTE);
        }
    }

    private void assertAllChangesLanded() {
        assertThat(farm.listChanges(FinalState.FAILED)).isEmpty();
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(changeCount);
        assertThat(farm.queue.getAttribution().getOutage()).isNull();
    }
}
