package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.FailureDecision;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TestQuarantine;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.VerdictRules;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Any sequence of commands keeps the invariants of {@link CheckedQueue}, and every change becomes final once the faults have ended. */
class InteractionPropertyTest {
    private static final int STEP_COUNT = 300;
    private static final int MAX_DRAIN_ROUNDS = 60;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("interaction.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsItsInvariantsAndDrains(long seed) {
        runScenario(seed, new CheckedQueue(seed % 4 == 1 ? RulesVersion.V4 : RulesVersion.LATEST));
    }

    static void runScenario(long seed, CheckedQueue queue) {
        SplittableRandom random = new SplittableRandom(seed);
        RandomOperations operations = new RandomOperations(random, queue.view);
        queue.applyCommand(new Command.InitializeQueue(12));
        List.of("first", "second").forEach(name -> queue.applyCommand(RandomOperations.createSession(name)));
        if (seed % 4 != 0) {
            queue.applyCommand(operations.generateDirectPush());
        }
        int upgradeStep = queue.view.getRulesVersion() == RulesVersion.LATEST ? 0 : random.nextInt(STEP_COUNT);
        Set<TestQuarantine> endedQuarantines = new HashSet<>();
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == upgradeStep) {
                queue.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
                queue.applyCommand(
                        new Control.SetQueue(QueueName.DEFAULT, new QueueSettings("", "", 1, 100, 4), "admin"));
            }
            queue.applyCommand(operations.generateCommand());
            checkQuarantines(queue.view, endedQuarantines);
        }
        endFaults(queue);
        for (int round = 0; round < MAX_DRAIN_ROUNDS && queue.view.countPendingAndHeldChanges() > 0; round++) {
            landChanges(queue, operations);
        }
        passRuns(queue);
        assertThat(queue.view.getPendingAndHeldChanges())
                .map(change -> change + " " + change.getHoldReason() + " " + change.getPosition())
                .isEmpty();
        assertThat(queue.view.getLedger().getChargedBuilds()).isEmpty();
        assertThat(queue.view.getGroups().getGroups()).isEmpty();
    }

    /** No run reports tests, so no pass outlasts the quarantine of its build. */
    private static void checkQuarantines(QueueView view, Set<TestQuarantine> ended) {
        view.getControls().testQuarantines().entries().stream()
                .filter(entry -> !entry.isActive())
                .forEach(ended::add);
        assertThat(view.getPendingAndHeldChanges().stream()
                        .filter(change -> !view.getMainline().isLanding(change.getId()))
                        .flatMap(change -> Stream.concat(change.getConclusiveBuilds().stream(), change.groups.stream()))
                        .filter(build ->
                                build.getRecord().result() == BuildResult.PASSED && build.isEligibleForLanding()))
                .noneMatch(build -> ended.stream().anyMatch(entry -> entry.coversBuild(build.getId())));
    }

    private static void endFaults(CheckedQueue queue) {
        QueueView view = queue.view;
        queue.applyCommand(new MainlineCommand.CompleteLanding("intent"));
        queue.applyCommand(new Control.SetBudget(20, "admin"));
        queue.applyCommand(new Control.ResumeLanding("admin"));
        queue.applyCommand(new AttributionCommand.SetOutage(null));
        queue.applyCommand(RandomOperations.createSession("last"));
        queue.applyCommand(
                new Control.ConfirmChanges(RandomOperations.listIds(view.getPendingAndHeldChanges()), "admin"));
        String commit = view.getMainline().getCommit();
        if (commit != null) {
            queue.applyCommand(new MainlineCommand.SetMissingCommits(List.of()));
            queue.applyCommand(new MainlineCommand.RequireJobs(commit, List.of()));
            queue.applyCommand(new MainlineCommand.UpdateMainline(
                    new MainlineUpdate(commit, "last", false, List.of(), false, List.of(), List.of()),
                    view.getNextSequence()));
        }
        passRuns(queue);
        queue.applyCommand(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.RECOVERY,
                List.of(ChangeSpec.ALL_TARGETS),
                new ChangeId(commit == null ? "id0" : "trigger"),
                new SessionId("last")));
        BuildId check = new BuildId(view.getLastBuildId());
        passRuns(queue);
        queue.applyCommand(new AttributionCommand.VerifyMainline(check));
    }

    /** Does what a leader does when every build passes. */
    private static void landChanges(CheckedQueue queue, RandomOperations operations) {
        queue.applyCommand(new Command.ReleaseChanges(
                RandomOperations.listIds(queue.view.getMainline().getHeldChanges())));
        for (PendingChange change : List.copyOf(queue.view.getPendingAndHeldChanges())) {
            if (change.getHoldReason() == HoldReason.MAINLINE_BROKEN
                    && change.getHoldHistory().isSlowdown()) {
                queue.applyCommand(new AttributionCommand.RetryHeldChange(change.getId()));
            } else if (VerdictRules.isCheckDue(change)) {
                queue.applyCommand(new AttributionCommand.DecideOvertaking(change.getId(), true));
            } else if (change.isFailureDeferred()) {
                queue.applyCommand(new AttributionCommand.DecideFailure(
                        change.getId(),
                        change.findDeferredRejection() == null
                                ? new FailureDecision.Resume()
                                : new FailureDecision.ApplyRejection()));
            }
            if (change.getHoldReason() == null && !change.hasDependencies()) {
                queue.applyCommand(new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, List.of()));
                passRuns(queue);
            }
        }
        if (queue.view.getMainline().getCommit() != null) {
            queue.applyCommand(operations.generateIntent());
            queue.applyCommand(new MainlineCommand.CompleteLanding("intent"));
        }
    }

    private static void passRuns(CheckedQueue queue) {
        for (Run run : List.copyOf(queue.view.getLedger().getRuns())) {
            queue.applyCommand(RandomOperations.createReport(run.getSpec(), BuildReport.of(BuildResult.PASSED)));
        }
    }
}
