package io.mergeq.verification.log;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Generates commands for a queue with a repository. Most fit its state. */
final class RandomMainlineCommands {
    private static final List<String> TARGETS = List.of("t0", "t0", "t0", "t1", "t1", "t2", "t3", "t4", "t5", "*");

    private final SplittableRandom random;
    private final QueueView queue;
    private int changeCount;

    RandomMainlineCommands(SplittableRandom random, QueueView queue) {
        this.random = random;
        this.queue = queue;
    }

    Command generateCommand() {
        if (random.nextInt(10) == 0) {
            return random.nextBoolean()
                    ? new Control.SetChangeUrgent(chooseChange(), random.nextBoolean(), "admin")
                    : Command.FundBuild.createProbe(chooseChange(), List.of(chooseChange()));
        }
        int draw = random.nextInt(100);
        if (draw < 8) {
            ChangeId parent = random.nextInt(3) == 0 ? chooseChange() : null;
            ChangeSpec spec = new ChangeSpec(
                    new ChangeId("c" + changeCount++), "author", "", List.of(chooseElement(TARGETS)), 1, parent);
            return new Command.SubmitChange(new Submission(spec, new Payload("git/1", "", List.of()), "author", ""));
        } else if (draw < 45) {
            return random.nextInt(4) == 0
                    ? new Command.FundBuild(chooseChange(), BuildKind.PROBE, List.of())
                    : new Command.FundBuild(chooseChange(), BuildKind.SPECULATIVE, generateList(2, this::chooseChange));
        } else if (draw < 72 && !queue.getLedger().getChargedBuilds().isEmpty()) {
            BuildSpec build =
                    chooseElement(queue.getLedger().getChargedBuilds()).getSpec();
            return new Command.FinishBuild(build.id(), build.session(), generateReport(build));
        } else if (draw < 85) {
            return new Command.FailChange(chooseChange(), null);
        }
        return switch (random.nextInt(10)) {
            case 0 -> new Command.CancelChange(chooseChange(), "author", false);
            case 1 -> new MainlineCommand.AbandonLanding("intent", "reason");
            case 2 ->
                new MainlineCommand.RejectChange(
                        chooseChange(), queue.getMainline().getCommit(), FailureReason.PUSH_REJECTED, "");
            case 3 -> new MainlineCommand.RecheckMainline();
            case 4, 5 ->
                new MainlineCommand.UpdateMainline(
                        new MainlineUpdate(
                                queue.getMainline().getCommit(),
                                generateCommit(),
                                random.nextInt(3) == 0,
                                List.of(chooseElement(TARGETS)),
                                random.nextInt(4) == 0,
                                generateList(4, () -> new LandingIntent.Member(chooseChange(), generateCommit())),
                                generateList(3, this::chooseChange)),
                        queue.getNextSequence());
            case 6, 7 -> createIntent();
            default -> createCompletion();
        };
    }

    /** Returns a direct push that affects only the broken targets, and resolves every rewrite conflict. */
    Command createFixingPush() {
        MainlineBreakage breakage = queue.getMainline().getBreakage();
        return new MainlineCommand.UpdateMainline(
                new MainlineUpdate(
                        queue.getMainline().getCommit(),
                        generateCommit(),
                        false,
                        breakage == null ? List.of() : breakage.targets(),
                        false,
                        List.of(),
                        List.of()),
                queue.getNextSequence());
    }

    Command createIntent() {
        List<LandingIntent.Member> members = VerdictRules.findLandableChanges(queue, Integer.MAX_VALUE).stream()
                .map(change -> new LandingIntent.Member(change.getId(), generateCommit()))
                .toList();
        return new MainlineCommand.BeginLanding(
                new LandingIntent("intent", queue.getMainline().getCommit(), "", 0, members));
    }

    Command createCompletion() {
        return new MainlineCommand.CompleteLanding("intent");
    }

    private BuildReport generateReport(BuildSpec build) {
        return switch (random.nextInt(12)) {
            case 0 -> BuildReport.of(BuildResult.LOST);
            case 1 ->
                new BuildReport(
                        BuildResult.FAILED,
                        List.of(),
                        "",
                        new MergeFailure(build.head(), FailureReason.MERGE_CONFLICT));
            case 2, 3, 4, 5 -> BuildReport.of(BuildResult.PASSED);
            default -> new BuildReport(BuildResult.FAILED, generateList(2, () -> "t" + random.nextInt(3)), "");
        };
    }

    /** Returns one element with probability 1 / {@code denominator}, and otherwise none. */
    private <T> List<T> generateList(int denominator, Supplier<T> generator) {
        return random.nextInt(denominator) == 0 ? List.of(generator.get()) : List.of();
    }

    private String generateCommit() {
        return Long.toHexString(random.nextLong());
    }

    private ChangeId chooseChange() {
        Collection<PendingChange> changes = queue.getPendingAndHeldChanges();
        return changes.isEmpty() ? new ChangeId("c0") : chooseElement(changes).getId();
    }

    private <T> T chooseElement(Collection<T> elements) {
        return List.copyOf(elements).get(random.nextInt(elements.size()));
    }
}
