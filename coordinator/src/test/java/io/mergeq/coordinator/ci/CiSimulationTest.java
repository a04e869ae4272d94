package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.codehost.ci.CheckState;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiChecks;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.git.ci.BuildFence;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CiSimulationTest {
    private static final int SEED_COUNT = 100;
    private static final int GROUP_SEED_COUNT = 12;
    private static final List<SimulatedCi.Kind> KINDS = List.of(SimulatedCi.Kind.values());
    private static final Duration GITHUB_PUSH_INTERVAL = Duration.ofSeconds(22);

    /** Runs the half-open range of seeds that two arguments name. */
    public static void main(String[] arguments) {
        LongStream.range(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]))
                .parallel()
                .forEach(CiSimulationTest::runSeed);
    }

    @Test
    void promisesHoldOnTheRecordsOfTheCi() {
        LongStream.range(0, SEED_COUNT).forEach(CiSimulationTest::runSeed);
    }

    @ParameterizedTest
    @EnumSource(names = {"ADAPTIVE", "BATCH"})
    void promisesHoldForGroups(Policy policy) {
        int passedGroupCount = 0;
        for (int seed = 0; seed < GROUP_SEED_COUNT; seed++) {
            CiSimulation simulation = new CiSimulation(
                    seed, KINDS.get(seed % KINDS.size()), Duration.ofSeconds(seed % 2 * 3L), policy, 8);
            assertThatCode(() -> simulation.runRandomFaults(60))
                    .as("seed %s", seed)
                    .doesNotThrowAnyException();
            passedGroupCount += simulation.passedGroupCount;
        }

        assertThat(passedGroupCount).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void ciThatStartsNothingIsNamedAndFailsNoChange(SimulatedCi.Kind kind) {
        CiSimulation simulation = new CiSimulation(1, kind, Duration.ZERO);
        simulation.ci.startOutage(Duration.ofHours(2).toMillis());
        submitChanges(simulation, 0);

        simulation.runFor(Duration.ofHours(1));

        assertThat(simulation.findProblem().orElseThrow())
                .contains("has not started", "check linux never reported", "mergeq ci release");
        assertThat(simulation.cluster.getView().getPendingChanges()).hasSize(6);
        simulation.checkVerdicts();
        simulation.checkCleanup();
    }

    /** The lost push is in turn that of a build, a hedge, a check of the mainline and a confirmation, needed or cancelled. */
    @ParameterizedTest
    @EnumSource
    void lostPushDelaysNoVerdict(SimulatedCi.Kind kind) {
        for (int seed = 0; seed < 120; seed++) {
            CiSimulation simulation = new CiSimulation(seed, kind, Duration.ZERO);
            simulation.ci.pushesBeforeLoss = seed % 15;
            int changeCount = seed % 4 == 0 ? 1 : 6;
            for (int index = 0; index < changeCount; index++) {
                simulation.submitChange(new ChangeId("c" + index), index % 2 == 0);
                simulation.runFor(Duration.ofSeconds(seed % 7 * 10L));
            }

            simulation.runFor(Duration.ofHours(1));

            QueueView queue = simulation.cluster.getView();
            assertThat(queue.countPendingAndHeldChanges()).as("seed %s", seed).isZero();
            assertThat(queue.getLedger().getRuns()).as("seed %s", seed).hasSizeLessThanOrEqualTo(1);
            if (kind == SimulatedCi.Kind.CONFIRMING) {
                simulation.ci.pushesBeforeLoss = -1;
                simulation.submitChange(new ChangeId("later"), false);
                simulation.checkVerdicts();
                simulation.checkCleanup();
            }
        }
    }

    @Test
    void furtherLostPushIsReplacedWhileTheFirstKeepsItsSlot() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
        simulation.submitChange(new ChangeId("before"), false);
        simulation.checkVerdicts();
        // One slot is free at a time, so no hedge can stand in for the lost run.
        for (int lossCount = 1; lossCount <= 2; lossCount++) {
            ChangeId id = new ChangeId("c" + lossCount);
            simulation.setBudget(lossCount);
            simulation.ci.pushesBeforeLoss = 0;
            simulation.submitChange(id, false);
            simulation.runFor(Duration.ofMinutes(5));
            assertThat(simulation.cluster.getView().getLedger().getRuns())
                    .hasSize(lossCount)
                    .allMatch(run -> run.getSpec().isAdopted());

            simulation.setBudget(lossCount + 1);
            simulation.runFor(Duration.ofMinutes(5));
            assertThat(simulation.cluster.getView().findVerdict(id)).isInstanceOf(Verdict.Landed.class);
        }
    }

    @ParameterizedTest
    @EnumSource
    void ciThatNoticesPushesLongAfterTheStartTimeoutGivesAllVerdicts(SimulatedCi.Kind kind) {
        CiSimulation simulation = new CiSimulation(1, kind, Duration.ZERO);
        simulation.ci.noticeDelay = Duration.ofMinutes(10);
        submitChanges(simulation, 1);

        simulation.checkVerdicts();

        simulation.checkCleanup();
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILED", "CANCELLED", "SKIPPED"})
    void ciWhoseMachinesAreBrokenFailsNoChange(CheckState result) {
        for (int seed = 0; seed < 10; seed++) {
            CiSimulation simulation = new CiSimulation(seed, KINDS.get(seed % KINDS.size()), Duration.ZERO);
            submitChanges(simulation, 0);
            simulation.runFor(Duration.ofSeconds(20L * seed));
            simulation.ci.brokenResult = result;
            simulation.submitChange(new ChangeId("late"), false);
            simulation.runFor(Duration.ofMinutes(5L * seed + 3));
            simulation.ci.brokenResult = null;

            simulation.checkVerdicts();
            simulation.checkCleanup();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILED", "CANCELLED"})
    void pipelineThatStopsAtAFailedStageIsNamedAndEndsWithFailFast(CheckState defectResult) {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
        simulation.ci.hasStages = true;
        simulation.ci.defectResult = defectResult;
        simulation.reconnectWithoutTimeout(/* failsFast= */ false);
        submitChanges(simulation, 1);

        simulation.runFor(Duration.ofHours(1));

        assertThat(simulation.findProblem().orElseThrow()).contains("check windows never reported", "--ci-fail-fast");
        simulation.reconnectWithoutTimeout(/* failsFast= */ true);
        simulation.checkVerdicts();
        simulation.checkCleanup();
    }

    @Test
    void claimKeepsAllRecordedPushesAfterARestoreOfTheGitServer() {
        FenceOwner owner = new FenceOwner("lineage", 0);
        Optional<BuildFence> restored = Optional.of(new BuildFence(owner, 1, 2, "commit"));

        assertThat(BuildFence.createClaim(
                        restored, "commit", owner, 2, new CiLedger(CiLedger.Adoption.DONE, 7, 6, CiChecks.NONE, false)))
                .map(BuildFence::pushNumber)
                .hasValue(7L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsKeepTheirSlotsAfterARestoreOfTheGitServer(boolean replacesLeader) {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.CONFIRMING, Duration.ZERO);
        simulation.submitChange(new ChangeId("landed"), false);
        simulation.checkVerdicts();
        simulation.runFor(Duration.ofMinutes(1));
        Runnable restore = simulation.branches.createBackup();
        simulation.ci.startOutage(Duration.ofMinutes(1).toMillis());
        simulation.submitChange(new ChangeId("first"), false);
        simulation.runFor(Duration.ofSeconds(5));
        Set<BuildId> pushedIds = Set.copyOf(simulation.branches.getBranchIds());

        restore.run();
        if (replacesLeader) {
            simulation.startTerm();
        }
        simulation.submitChange(new ChangeId("second"), false);
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(pushedIds).isNotEmpty();
        assertThat(simulation.cluster.getView().getLedger().listCiRuns())
                .map(run -> run.getRecord().spec().id())
                .containsAll(pushedIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsOfAnUnacknowledgedPushKeepTheirSlotsIfTheRestoreLosesAnEarlierPushToo(boolean replacesLeader) {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.CONFIRMING, Duration.ZERO);
        simulation.submitChange(new ChangeId("before the backup"), false);
        simulation.checkVerdicts();
        simulation.runFor(Duration.ofMinutes(1));
        Runnable restore = simulation.branches.createBackup();
        simulation.submitChange(new ChangeId("after the backup"), false);
        simulation.checkVerdicts();
        simulation.branches.lostReplyAction = () -> {
            restore.run();
            simulation.branches.lostReplyAction = null;
            if (replacesLeader) {
                simulation.startTerm();
            }
        };
        simulation.ci.startOutage(Duration.ofMinutes(1).toMillis());
        simulation.submitChange(new ChangeId("in doubt"), false);

        simulation.checkVerdicts();

        assertThat(simulation.branches.lostReplyAction).isNull();
    }

    /** An open bug: see journal/bugs/restored-code-host.md. */
    @Test
    void runsOfAnUnacknowledgedPushKeepTheirSlotsAfterARestoreOfTheGitServer() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.CONFIRMING, Duration.ZERO);
        simulation.submitChange(new ChangeId("landed"), false);
        simulation.checkVerdicts();
        simulation.runFor(Duration.ofMinutes(1));
        simulation.branches.lostReplyAction = simulation.branches.createBackup();
        simulation.ci.startOutage(Duration.ofMinutes(1).toMillis());
        simulation.submitChange(new ChangeId("first"), false);

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(20)))
                .as("expected to fail")
                .hasMessageContaining("P3: the runs on the CI without a slot");
    }

    @Test
    void failedStageGivesAVerdictUnderDefaultSettingsAndKeepsItsSlot() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
        simulation.ci.hasStages = true;
        simulation.reconnectWithoutTimeout(/* failsFast= */ false);
        ChangeId id = new ChangeId("defective");
        simulation.submitChange(id, true);

        simulation.runFor(Duration.ofHours(1));

        QueueView queue = simulation.cluster.getView();
        assertThat(queue.findVerdict(id)).isInstanceOf(Verdict.Failed.class);
        assertThat(queue.getLedger().listCiRuns())
                .hasSizeGreaterThanOrEqualTo(2)
                .hasSameSizeAs(simulation.branches.getBranchIds());
        assertThat(simulation.findProblem().orElseThrow()).contains("keeps its slot", "--ci-fail-fast");
        simulation.reconnectWithoutTimeout(/* failsFast= */ true);
        simulation.checkVerdicts();
        simulation.checkCleanup();
    }

    /** An open bug: see journal/team-ci-stages.md. */
    @Test
    void failedStageReleasesItsSlotUnderDefaultSettings() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
        simulation.ci.hasStages = true;
        simulation.reconnectWithoutTimeout(/* failsFast= */ false);
        simulation.submitChange(new ChangeId("defective"), true);

        assertThatThrownBy(simulation::checkVerdicts)
                .as("expected to fail")
                .hasMessageContaining("P6: every slot is released");
    }

    /** Until the delay ends, this CI reports exactly what one with stages does, so no release of the slots above is safe. */
    @Test
    void checkThatWaitsUnreportedAfterAFailureKeepsItsSlot() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
        simulation.ci.hasStages = true;
        simulation.ci.delayAfterFailedStage = Duration.ofHours(1);
        simulation.reconnectWithoutTimeout(/* failsFast= */ false);
        submitChanges(simulation, 1);

        simulation.checkVerdicts();
        simulation.checkCleanup();
    }

    @Test
    void ciThatDiesDuringARunIsNamedUnderDefaultSettings() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
        simulation.reconnectWithoutTimeout(/* failsFast= */ false);
        simulation.submitChange(new ChangeId("first"), false);
        simulation.checkVerdicts();
        simulation.submitChange(new ChangeId("second"), false);
        simulation.runFor(Duration.ofSeconds(6));
        simulation.ci.startOutage(Duration.ofHours(2).toMillis());

        simulation.runFor(Duration.ofMinutes(1));
        assertThat(simulation.findProblem()).isEmpty();
        simulation.runFor(Duration.ofMinutes(15));

        assertThat(simulation.findProblem().orElseThrow())
                .contains("has reported nothing", "was last reported as running", "mergeq ci release");
    }

    @Test
    void lossOfTwoChangesRunnersAndOneFlakeFailNoChange() {
        int testedSeedCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            CiSimulation simulation = new CiSimulation(seed, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
            for (String id : List.of("first", "second")) {
                simulation.submitChange(new ChangeId(id), false);
                simulation.runFor(Duration.ofSeconds(6));
            }
            List<Run> runs = simulation.cluster.getView().getLedger().listCiRuns();
            boolean runsBothChanges =
                    runs.stream().map(run -> run.getSpec().head()).distinct().count() == 2;
            if (runsBothChanges && simulation.ci.loseRunners() == runs.size()) {
                simulation.ci.checksBeforeFlake = seed % 6 * SimulatedCi.CHECKS.size();
                assertThatCode(simulation::checkVerdicts).as("seed %s", seed).doesNotThrowAnyException();
                testedSeedCount++;
            }
        }

        assertThat(testedSeedCount).isGreaterThan(20);
    }

    /** An open bug: see journal/bugs/ci-lost-runners-count-as-failures.md. */
    @Test
    void lossOfOneChangesRunnersAndOneFlakeFailNoChange() {
        ChangeId id = new ChangeId("valid");
        boolean hasFailedChange = IntStream.range(0, 200).anyMatch(seed -> {
            CiSimulation simulation = new CiSimulation(seed, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
            simulation.submitChange(id, false);
            simulation.runFor(Duration.ofSeconds(6));
            simulation.ci.loseRunners();
            simulation.ci.checksBeforeFlake = seed % 6 * SimulatedCi.CHECKS.size();
            simulation.runFor(Duration.ofHours(1));
            return simulation.cluster.getView().findVerdict(id) instanceof Verdict.Failed;
        });

        assertThatThrownBy(() -> assertThat(hasFailedChange).isFalse())
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void treeThatTheRemoteRefusesFailsOnlyItsChange() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.CONFIRMING, Duration.ZERO);
        simulation.branches.refusesDefects = true;
        submitChanges(simulation, 1);

        simulation.checkVerdicts();
        simulation.checkCleanup();
    }

    @Test
    void refusedDeletionsAreNamedAndStopNoRun() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.CONFIRMING, GITHUB_PUSH_INTERVAL);
        simulation.branches.refusesDeletions = true;
        submitChanges(simulation, 1);

        simulation.checkVerdicts();

        assertThat(simulation.findProblem().orElseThrow()).contains("cannot be deleted", "hook declined");
        simulation.branches.refusesDeletions = false;
        simulation.checkCleanup();
    }

    @Test
    void clusterWithoutTheFenceOfLandingsSendsNothing() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.CONFIRMING, Duration.ZERO);
        simulation.isGateOpen = false;
        submitChanges(simulation, 0);

        simulation.runFor(Duration.ofMinutes(5));

        assertThat(simulation.cluster.getView().getLedger().getCi().hasOutage()).isTrue();
        assertThat(simulation.cluster.getView().getLedger().getRuns()).isEmpty();
        assertThat(simulation.environment.requestCount).isZero();
        simulation.isGateOpen = true;
        simulation.checkVerdicts();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsThatCannotBePushedHoldNoSlots(boolean replacesLeader) {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.CONFIRMING, Duration.ZERO);
        simulation.submitChange(new ChangeId("landed"), false);
        simulation.checkVerdicts();
        simulation.checkCleanup();
        simulation.environment.hostDownUntilMs =
                simulation.environment.getNowMs() + Duration.ofMinutes(10).toMillis();
        submitChanges(simulation, 1);
        simulation.runFor(Duration.ofMinutes(1));
        if (replacesLeader) {
            simulation.startTerm();
        }

        simulation.runFor(Duration.ofMinutes(1));

        assertThat(simulation.cluster.getView().getLedger().getRuns())
                .allMatch(run -> run.getRecord().ciBranch() != null);
        assertThat(simulation.cluster.getView().getLedger().getCi().hasOutage()).isTrue();
        assertThat(simulation.findProblem().orElseThrow()).contains("no run can start");
        simulation.checkVerdicts();
        simulation.checkCleanup();
    }

    @Test
    void branchesOfARemovedQueueAreDeletedButNotThoseOfAnotherCluster() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.CONFIRMING, Duration.ZERO);
        simulation.submitChange(new ChangeId("landed"), false);
        simulation.checkVerdicts();
        QueueName name = new QueueName("removed");
        simulation.cluster.applyCommand(
                new Control.SetQueue(name, QueueSettings.INITIAL.withMainline("", "stable"), "admin"));
        simulation.checkCleanup();
        simulation.branches.addForeignBranch(new BuildId(1_001), name.value(), "lineage");
        simulation.branches.addForeignBranch(new BuildId(1_002), name.value(), "other");

        simulation.cluster.applyCommand(new Control.RemoveQueue(name, "admin"));
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(simulation.branches.getBranchIds()).containsExactly(new BuildId(1_002));
    }

    @ParameterizedTest
    @ValueSource(strings = {"--ci-fail-fast", "--ci-timeout"})
    void wrongOptionIsNamedAndNoLongerTrustedOnceAReleasedRunRefutesIt(String option) {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
        if (option.equals("--ci-timeout")) {
            simulation.reconnectWithTimeout(Duration.ofSeconds(10));
        } else {
            simulation.ci.hasStages = true;
            simulation.ci.delayAfterFailedStage = Duration.ofSeconds(30);
            simulation.reconnectWithoutTimeout(/* failsFast= */ true);
        }
        simulation.environment.checksBudget = false;
        simulation.submitChange(new ChangeId("first"), true);
        simulation.runFor(Duration.ofMinutes(10));
        assertThat(simulation.findProblem().orElse("")).startsWith(option).contains("frees no further slot");

        simulation.environment.checksBudget = true;
        submitChanges(simulation, 3);

        simulation.checkVerdicts();
        simulation.startTerm();
        simulation.submitChange(new ChangeId("after a failover"), true);
        simulation.checkVerdicts();
        assertThat(simulation.findProblem().orElse("")).startsWith(option);
        simulation.reconnectWithTimeout(Duration.ofMillis(SimulatedCi.TIMEOUT_MS));
        simulation.checkCleanup();
        assertThat(simulation.cluster.getView().getLedger().getCi().refutations())
                .isEmpty();
    }

    @Test
    void ciThatPostsFailuresBeforeTheEndIsRecognizedAndStaysWithinTheBudget() {
        CiSimulation simulation = new CiSimulation(1, SimulatedCi.Kind.UNCANCELLABLE, Duration.ZERO);
        simulation.ci.postsFailuresEarly = true;
        simulation.reconnectWithoutTimeout(/* failsFast= */ false);
        simulation.environment.checksBudget = false;
        submitChanges(simulation, 6);
        simulation.checkVerdicts();
        simulation.runFor(Duration.ofMinutes(1));

        simulation.environment.checksBudget = true;
        simulation.startTerm();
        for (int index = 0; index < 6; index++) {
            simulation.submitChange(new ChangeId("later" + index), true);
        }

        simulation.checkVerdicts();
        simulation.checkCleanup();
    }

    private static void submitChanges(CiSimulation simulation, int defectCount) {
        for (int index = 0; index < 6; index++) {
            simulation.submitChange(new ChangeId("c" + index), index < defectCount);
        }
    }

    private static void runSeed(long seed) {
        try {
            new CiSimulation(seed, KINDS.get((int) (seed % KINDS.size())), Duration.ofSeconds(seed % 2 * 3))
                    .runRandomFaults(20);
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "seed " + seed + " failed: "
                            + String.valueOf(e.getMessage()).replaceAll("\\s+", " ") + " (reproduce with the arguments "
                            + seed + " " + (seed + 1) + ")",
                    e);
        }
    }
}
