package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.ci.CiClient;
import io.mergeq.coordinator.WriteGate;
import io.mergeq.coordinator.lease.RunInputs;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.loop.EventLoop;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Runs real {@link CiDriver}s in virtual time under seeded faults, and checks the promises against the simulated CI's own records. After the
 * faults, every change must get its right verdict, and the driver must become idle.
 */
final class CiSimulation {
    private static final long FAULT_DURATION_MS = 900_000;
    private static final long RECOVERY_TIMEOUT_MS = 14_400_000;

    final CiEnvironment environment;
    final SimulatedCi ci;
    final SimulatedBranches branches;
    final SimulatedCiCluster cluster;
    private CiSettings settings = createSettings(OptionalLong.of(SimulatedCi.TIMEOUT_MS), false);
    boolean isGateOpen = true;
    int passedGroupCount;
    private final Duration pushInterval;
    private int budget;
    private final boolean allowsRestores;
    private final Map<ChangeId, Command> submissions = new LinkedHashMap<>();
    private final Set<ChangeId> defectiveIds = new HashSet<>();
    private final int initialLogLength;
    private CiDriver driver;
    private long term;
    private long epochTerm;

    /** Thrown to a driver that has no quorum, or whose term has ended. */
    private static final class UnavailableException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    CiSimulation(long seed, SimulatedCi.Kind kind, Duration pushInterval) {
        this(seed, kind, pushInterval, Policy.DEFAULT, 1);
    }

    CiSimulation(long seed, SimulatedCi.Kind kind, Duration pushInterval, Policy policy, int maxGroupSize) {
        this.environment = new CiEnvironment(seed);
        this.ci = new SimulatedCi(environment, kind);
        this.pushInterval = pushInterval;
        this.branches = new SimulatedBranches(
                environment,
                ci,
                request -> request.changes().stream().anyMatch(change -> defectiveIds.contains(change.id())));
        this.cluster = new SimulatedCiCluster(environment, policy, this::observeEvent);
        this.budget = environment.random.nextInt(2, 9);
        // A restore finds runs only by their branches, so it cannot be combined with their deletion by a user.
        this.allowsRestores = environment.random.nextBoolean();
        startTerm();
        ci.setWebhookReceiver(commit -> driver.observeWebhook(commit));
        cluster.applyCommand(new Command.InitializeQueue(budget));
        cluster.applyCommand(new Command.InitializeGroupSize(maxGroupSize));
        cluster.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "c0", false, List.of(), false, List.of(), List.of()), 0));
        cluster.applyCommand(new MainlineCommand.RequireJobs(
                "c0", List.of(new RequiredJob("ci", "", List.of(), List.of(), SimulatedCi.CHECKS))));
        this.initialLogLength = cluster.getLogLength();
    }

    void runRandomFaults(int changeCount) {
        environment.hasFaults = true;
        for (int index = 0; index < changeCount; index++) {
            ChangeId id = new ChangeId("c" + index);
            environment.loop.scheduleTask(
                    environment.drawDelayMs(FAULT_DURATION_MS / 2),
                    () -> submitChange(id, environment.random.nextInt(6) == 0));
        }
        for (long timeMs = 0; timeMs < FAULT_DURATION_MS; timeMs += environment.drawDelayMs(40_000)) {
            environment.loop.scheduleTask(timeMs, this::injectFault);
        }
        runUntil(FAULT_DURATION_MS, () -> false);
        environment.hasFaults = false;
        checkVerdicts();
        checkCleanup();
    }

    /** Restarts the leader without a timeout of the CI, as {@code mergeq connect} does. */
    void reconnectWithoutTimeout(boolean failsFast) {
        settings = createSettings(OptionalLong.empty(), failsFast);
        startTerm();
    }

    void reconnectWithTimeout(Duration timeout) {
        settings = createSettings(OptionalLong.of(timeout.toMillis()), /* failsFast= */ false);
        startTerm();
    }

    private static CiSettings createSettings(OptionalLong timeoutMs, boolean failsFast) {
        return new CiSettings(timeoutMs, 40_000, failsFast, 10_000, 0, 4);
    }

    void setBudget(int newBudget) {
        budget = newBudget;
        cluster.applyCommand(new Control.SetBudget(newBudget, "admin"));
    }

    Optional<String> findProblem() {
        return driver.findProblem();
    }

    void runFor(Duration duration) {
        runUntil(environment.getNowMs() + duration.toMillis(), () -> false);
    }

    /** Runs until the queue is empty. */
    void checkVerdicts() {
        runUntil(
                environment.getNowMs() + RECOVERY_TIMEOUT_MS,
                () -> cluster.getView().countPendingAndHeldChanges() == 0
                        && cluster.getView().getLedger().getRuns().isEmpty());

        assertThat(cluster.getView().getLedger().getRuns())
                .map(Run::getRecord)
                .as("P6: every slot is released")
                .isEmpty();
        for (ChangeId id : submissions.keySet()) {
            assertThat(cluster.getView().findVerdict(id))
                    .as("P1: the verdict of %s", id)
                    .isInstanceOf(defectiveIds.contains(id) ? Verdict.Failed.class : Verdict.Landed.class);
        }
    }

    void checkCleanup() {
        runFor(Duration.ofMinutes(10));
        assertThat(branches.getBranchIds()).as("cleanup: no branch is left").isEmpty();
        assertThat(driver.findProblem()).as("cleanup: no problem remains").isEmpty();
        environment.requestCount = 0;
        runFor(Duration.ofHours(1));
        assertThat(environment.requestCount)
                .as("cleanup: the requests of an idle queue")
                .isZero();
    }

    private void runUntil(long endMs, BooleanSupplier condition) {
        while (environment.getNowMs() < endMs && !condition.getAsBoolean()) {
            environment.loop.advanceTime(
                    Math.max(0, Math.min(endMs, environment.loop.getNextTaskAtMs()) - environment.getNowMs()));
            checkBudget();
        }
    }

    /** Every run that the CI can still execute holds a slot, unless a restore blocks all funding. */
    private void checkBudget() {
        if (!environment.checksBudget) {
            return;
        }
        SlotLedger ledger = cluster.getView().getLedger();
        Set<String> openCommits = ci.listOpenCommits();
        assertThat(openCommits.size()).as("P3: the runs on the CI").isLessThanOrEqualTo(budget);
        if (ledger.getCi().adoption() != CiLedger.Adoption.BLOCKING) {
            ledger.getRuns().stream()
                    .flatMap(run -> Stream.ofNullable(run.getRecord().ciBranch()))
                    .forEach(branch -> openCommits.remove(branch.commit()));
            assertThat(openCommits).as("P3: the runs on the CI without a slot").isEmpty();
        }
    }

    private void observeEvent(QueueEvent event) {
        driver.observeQueue();
        if (event instanceof QueueEvent.BuildFinished finished
                && finished.build().members().size() > 1
                && finished.report().result() == BuildResult.PASSED) {
            passedGroupCount++;
        }
        if (event instanceof QueueEvent.JobUpdated updated && updated.run().result() != null) {
            CiBranch branch = updated.run().ciBranch();
            String commit = branch == null ? "" : branch.commit();
            assertThat(updated.run().result() != BuildResult.PASSED || ci.hasPassed(commit))
                    .as("P2: %s has passed on the CI", updated.run())
                    .isTrue();
            assertThat(updated.run().result() != BuildResult.FAILED || ci.hasCauseOfFailure(commit))
                    .as("P2: %s has failed by itself", updated.run())
                    .isTrue();
        }
    }

    void submitChange(ChangeId id, boolean isDefective) {
        if (isDefective) {
            defectiveIds.add(id);
        }
        ChangeSpec spec = new ChangeSpec(id, "author", "title", List.of("t" + environment.random.nextInt(4)), 1, null);
        submissions.put(
                id,
                new Command.SubmitChange(
                        new Submission(spec, new Payload("test/1", "", List.of()), "author", id.value())));
        cluster.applyCommand(submissions.get(id));
    }

    private void injectFault() {
        switch (environment.random.nextInt(10)) {
            case 0 -> ci.startOutage(environment.drawDelayMs(3 * SimulatedCi.TIMEOUT_MS));
            case 1 -> environment.hostDownUntilMs = environment.getNowMs() + environment.drawDelayMs(60_000);
            case 2, 3 -> {
                if (allowsRestores) {
                    restoreBackup();
                } else {
                    branches.deleteNewestBranch();
                }
            }
            default -> startTerm();
        }
    }

    /** The previous cluster's drivers keep their access to the remote and the CI. Clients repeat their submissions. */
    private void restoreBackup() {
        epochTerm = term + 1;
        startTerm();
        cluster.restoreLog(Math.max(initialLogLength, cluster.getLogLength() - environment.random.nextInt(80)));
        submissions.values().forEach(cluster::applyCommand);
    }

    void startTerm() {
        long ownTerm = ++term;
        CiQueue queue = new CiQueue() {
            @Override
            public <T> T readState(BiFunction<QueueView, RunInputs, T> reader) {
                environment.delayCaller();
                requireQuorum(ownTerm == term);
                T result = reader.apply(cluster.getView(), cluster);
                environment.delayCaller();
                return result;
            }

            /** A former leader forwards its commands to the current one. */
            @Override
            public boolean executeCommands(List<Command> commands) {
                environment.delayCaller();
                requireQuorum(ownTerm >= epochTerm);
                boolean isAccepted =
                        !commands.stream().map(cluster::applyCommand).toList().contains(false);
                environment.delayCaller();
                requireQuorum(true);
                return isAccepted;
            }
        };
        driver = new CiDriver(
                queue,
                branches.openRemote(ownTerm),
                new CiClient(ci, SimulatedCi.REPORTER, ci),
                new WriteGate() {
                    @Override
                    public boolean isOpen() {
                        return isGateOpen;
                    }

                    @Override
                    public Optional<String> findProblem() {
                        return Optional.empty();
                    }
                },
                new PushLimit(pushInterval),
                settings,
                environment::getNowMs,
                step -> new Scheduler(step, ownTerm));
        driver.observeQueue();
    }

    private void requireQuorum(boolean isReachable) {
        if (!isReachable || environment.injectFault(100)) {
            throw new UnavailableException();
        }
    }

    /** Runs the steps of one state machine without overlap. */
    private final class Scheduler implements CiDriver.StepScheduler {
        private static final int MAX_CONSECUTIVE_STEPS = 1_000;

        private final CiStep step;
        private final long ownTerm;
        private EventLoop.Timer timer = () -> {};
        private boolean isRunning;
        private boolean isRequested;
        private int consecutiveStepCount;

        Scheduler(CiStep step, long ownTerm) {
            this.step = step;
            this.ownTerm = ownTerm;
        }

        @Override
        public void requestStep() {
            if (!isRequested && !isRunning) {
                scheduleStep(1);
            }
            isRequested = true;
        }

        private void scheduleStep(long delayMs) {
            timer.cancel();
            timer = environment.loop.scheduleTask(delayMs, this::runStep);
        }

        private void runStep() {
            if (ownTerm != term) {
                return;
            }
            isRequested = false;
            isRunning = true;
            long delayMs = 1_000;
            try {
                delayMs = step.runStep();
            } catch (UnavailableException e) {
                // The step is repeated.
            }
            isRunning = false;
            checkBudget();
            consecutiveStepCount = delayMs == 0 || isRequested ? consecutiveStepCount + 1 : 0;
            assertThat(consecutiveStepCount)
                    .as("the steps of %s without a delay", step)
                    .isLessThan(MAX_CONSECUTIVE_STEPS);
            if (isRequested || delayMs != CiStep.IDLE) {
                scheduleStep(isRequested ? 1 : Math.max(1, delayMs));
            }
        }
    }
}
