package io.mergeq.verification.log;

import static io.mergeq.verification.log.VirtualFarm.FAST_FAILURE;
import static io.mergeq.verification.log.VirtualFarm.INFRASTRUCTURE_ERROR;
import static io.mergeq.verification.log.VirtualFarm.PASS;
import static io.mergeq.verification.log.VirtualFarm.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change fails for its own defect, and never for a worker, an outage or the mainline. */
class FailureAttributionTest {
    @ParameterizedTest
    @CsvSource({
        "ADAPTIVE,1,1,1,1",
        "ADAPTIVE,1,1,3,4",
        "ADAPTIVE,5,5,3,4",
        "ADAPTIVE,5,1,3,4",
        "BEST_FIRST,5,2,2,2",
        "SINGLE_PATH,5,2,2,2",
        "NO_SPECULATION,5,2,2,2"
    })
    void holdsValidChangesWhileEveryBuildFails(
            Policy policy, int changeCount, int targetCount, int workerCount, int slotCount) {
        VirtualFarm farm = new VirtualFarm(policy, workerCount, slotCount);
        farm.setModel(run -> FAST_FAILURE);
        farm.submitChanges("c", changeCount, targetCount);
        farm.runMinutes(30);

        assertThat(farm.queue.getMainline().getBreakage()).isNotNull();
        assertThat(farm.queue.getMainline().getHeldChanges()).hasSize(changeCount);
        assertThat(farm.queue.getLastBuildId()).isLessThan(250);

        farm.setModel(run -> PASS);
        farm.runMinutes(12);
        assertThat(farm.queue.getMainline().getBreakage()).isNull();
        assertThat(farm.queue.getMainline().getHeldChanges()).isEmpty();
        farm.runMinutes(35);
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(changeCount);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "5,1", "5,5"})
    void survivesAnOutageThatEndsBeforeItsFirstFailure(int changeCount, int targetCount) {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 3, 8);
        farm.setModel(run -> createFailure());
        farm.submitChanges("c", changeCount, targetCount);
        farm.runMinutes(8);
        farm.setModel(run -> PASS);
        farm.runMinutes(90);

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(changeCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 25})
    void quietQueueFailsADefectiveChangeAsSoonAsOneCheckHasPassed(int checkMinutes) {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 1, 100);
        farm.submitChanges("first", 4, 4);
        farm.runMinutes(11);
        VirtualFarm.Result check = new VirtualFarm.Result(PASS.report(), Duration.ofMinutes(checkMinutes));
        farm.setModel(run -> run.tree().contains("defective") ? createFailure("t0") : check);
        farm.submitChange("defective", "t0");
        farm.runMinutes(Math.max(checkMinutes, 20) + 1);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");
    }

    @Test
    void pausesFundingAndKeepsTheOrderAndThePassesInAnOutage() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 4, 10);
        farm.submitChange("first", "t0");
        farm.runMinutes(11);
        farm.submitChange("running", "other");
        farm.runMinutes(1);
        farm.setModel(run -> FAST_FAILURE);
        farm.submitChanges("c", 20, 20);
        farm.runMinutes(2);
        long lastBuildId = farm.queue.getLastBuildId();
        farm.runMinutes(10);

        assertThat(farm.queue.getAttribution().getOutage()).isNotNull();
        assertThat(farm.queue.getAttribution().getQuarantines()).isEmpty();
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("first", "running");
        assertThat(farm.listEvents(LogEvent.BuildFunded.class).stream().skip(lastBuildId))
                .extracting(LogEvent.BuildFunded::kind)
                .containsOnly("mainline_check");

        farm.setModel(run -> PASS);
        farm.runMinutes(13);
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(22);
        assertThat(farm.listEvents(LogEvent.ChangeHeld.class)).isEmpty();
    }

    @Test
    void buildsAFixInAnOutageThatDoesNotEnd() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 4, 10);
        farm.submitChange("first", "t0");
        farm.runMinutes(11);
        farm.setModel(run -> run.tree().contains("fix") ? PASS : FAST_FAILURE);
        farm.submitChanges("c", 20, 20);
        farm.runMinutes(5);
        farm.submitChange("fix", ChangeSpec.ALL_TARGETS);
        farm.runMinutes(70);

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(22).startsWith("first", "fix");
    }

    @Test
    void decidesOtherTargetsAndLandsAFixWhileOneTargetIsBroken() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 3, 8);
        farm.setModel(run -> {
            if (run.targets().contains("t0") && !run.tree().contains("fix")) {
                return createFailure("t0");
            }
            return run.tree().contains("defective") ? createFailure("t1") : PASS;
        });
        farm.submitChanges("c", 3, 1);
        farm.submitChange("defective", "t1");
        farm.submitChange("valid", "t2");
        farm.runMinutes(90);

        assertThat(farm.queue.getMainline().getBreakage().targets()).containsExactly("t0");
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");

        farm.submitChange("fix", "t0");
        farm.runMinutes(60);
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("valid", "fix", "c0", "c1", "c2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void quarantinesAFailingWorkerUntilItPasses(int targetCount) {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 3, 4);
        farm.setModel(run -> run.workerName().equals("worker-0") ? FAST_FAILURE : PASS);
        farm.submitChanges("c", 20, targetCount);
        farm.runMinutes(150);

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(20);
        assertThat(farm.queue.getAttribution().getQuarantines()).containsOnlyKeys("worker-0");

        farm.setModel(run -> PASS);
        farm.runMinutes(12);
        assertThat(farm.queue.getLedger().getFreeSlotCount()).isEqualTo(12);
    }

    @Test
    void doesNotTakeFailingWorkersForAnOutage() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 9, 4);
        farm.setModel(run -> run.workerName().compareTo("worker-3") < 0 ? FAST_FAILURE : PASS);
        farm.submitChange("first", "other");
        farm.runMinutes(1);
        farm.submitChanges("c", 40, 40);
        farm.runMinutes(40);

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(41);
        assertThat(farm.listEvents(LogEvent.OutageBegan.class)).isEmpty();
        assertThat(farm.listEvents(LogEvent.WorkerQuarantined.class)).hasSize(3);
    }

    @Test
    void survivesAMajorityOfFailingWorkers() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 5, 2);
        farm.setModel(run -> run.workerName().equals("worker-4") ? PASS : FAST_FAILURE);
        farm.submitChanges("c", 3, 3);
        farm.runMinutes(120);

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(3);
    }

    @Test
    void survivesAWorkerThatFailsOnlyOneTarget() {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 8);
        farm.setModel(run ->
                run.workerName().equals("worker-0") && run.targets().contains("t0") ? createFailure("t0") : PASS);
        farm.submitChanges("c", 20, 4);
        farm.runMinutes(400);

        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void infrastructureErrorsFailNoChange(int workerCount) {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, workerCount, 4);
        farm.setModel(run -> INFRASTRUCTURE_ERROR);
        farm.submitChanges("c", 3, 3);
        farm.runMinutes(30);
        assertThat(farm.queue.getLastBuildId()).isLessThan(250);

        farm.setModel(run -> PASS);
        farm.runMinutes(25);
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({
        "ADAPTIVE,1,1,false",
        "ADAPTIVE,3,1,false",
        "ADAPTIVE,3,4,false",
        "ADAPTIVE,3,1,true",
        "BEST_FIRST,2,2,false",
        "SINGLE_PATH,2,2,false",
        "NO_SPECULATION,2,2,false"
    })
    void failsADefectiveChange(Policy policy, int workerCount, int slotCount, boolean oneBuildWorkers) {
        VirtualFarm farm = new VirtualFarm(policy, workerCount, slotCount);
        if (oneBuildWorkers) {
            farm.enableOneBuildWorkers();
        }
        farm.setModel(run -> run.tree().contains("c0") ? FAST_FAILURE : PASS);
        farm.submitChanges("c", 2, 1);
        farm.runMinutes(workerCount * slotCount == 1 ? 21 : 11);
        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("c0");

        farm.runMinutes(11);
        assertThat(farm.listChanges(FinalState.LANDED)).containsExactly("c1");
        assertThat(farm.listEvents(LogEvent.WorkerQuarantined.class)).isEmpty();
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("attribution.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void failsExactlyTheDefectiveChangesUnderARandomFault(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, random.nextInt(2, 6), random.nextInt(3, 12));
        boolean namesTargets = random.nextBoolean();
        int targetCount = random.nextInt(2, 30);
        List<String> defectiveIds = List.of("c3", "c11", "c17", "c24");
        Function<VirtualFarm.Run, VirtualFarm.Result> fail =
                run -> namesTargets ? createFailure(run.targets().get(0)) : createFailure();
        Function<VirtualFarm.Run, VirtualFarm.Result> healthyModel =
                run -> Collections.disjoint(run.tree(), defectiveIds) ? PASS : fail.apply(run);
        List<Predicate<VirtualFarm.Run>> faults = List.of(
                run -> true,
                run -> run.targets().contains("t0"),
                run -> run.workerName().equals("worker-1"));
        Predicate<VirtualFarm.Run> fault = faults.get(random.nextInt(faults.size()));
        Function<VirtualFarm.Run, VirtualFarm.Result> symptom =
                List.of(fail, run -> FAST_FAILURE, run -> INFRASTRUCTURE_ERROR).get(random.nextInt(3));
        int startIndex = random.nextInt(15);
        int endIndex = random.nextInt(startIndex + 3, 30);

        for (int index = 0; index < 30; index++) {
            boolean isFaultActive = startIndex <= index && index < endIndex;
            farm.setModel(run -> (isFaultActive && fault.test(run) ? symptom : healthyModel).apply(run));
            farm.submitChange("c" + index, "t" + random.nextInt(targetCount));
            farm.runMinutes(1);
        }
        farm.runMinutes(300);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactlyInAnyOrderElementsOf(defectiveIds);
        assertThat(farm.queue.getPendingAndHeldChanges()).isEmpty();
        assertThat(farm.queue.getLedger().getChargedBuilds()).isEmpty();
        assertThat(farm.queue.getAttribution().getQuarantines()).isEmpty();
    }
}
