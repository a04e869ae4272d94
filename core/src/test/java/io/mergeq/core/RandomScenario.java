package io.mergeq.core;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Applies {@link RandomCommands}, and sequences that reach the states which independent commands rarely do: many builds of
 * one change, deferred failures, landings in queue order, and holds after direct pushes.
 */
final class RandomScenario {
    private final SplittableRandom random;
    private final QueueView queue;
    private final ReplicaPair replicas;
    private final RandomCommands commands;

    RandomScenario(SplittableRandom random, ReplicaPair replicas) {
        this.random = random;
        this.queue = replicas.getView();
        this.replicas = replicas;
        this.commands = new RandomCommands(random, queue);
    }

    void openQueue(boolean hasRepository) {
        replicas.applyCommand(new Command.InitializeQueue(20));
        for (String name : List.of("first", "second")) {
            replicas.applyCommand(new Command.OpenSession(new SessionId(name), name, 10));
        }
        if (hasRepository) {
            pushDirectly();
        }
    }

    void runStep() {
        replicas.applyCommand(commands.generateCommand());
        List<PendingChange> changes = List.copyOf(queue.getPendingChanges());
        int draw = changes.isEmpty() ? -1 : random.nextInt(60);
        if (draw == 0 && queue.getMainline().getMode() == QueueMode.GIT) {
            pushDirectly();
        } else if (draw >= 1 && draw <= 10) {
            changes.stream()
                    .filter(change -> !change.hasDependencies() && change.getRequiredPassCount() == 1)
                    .findFirst()
                    .ifPresent(change -> landChange(change.getId()));
        } else if (draw >= 11 && draw <= 16) {
            repeatBuild(changes.get(changes.size() - 1));
        } else if (draw >= 17 && draw <= 24) {
            changes.stream()
                    .filter(change -> !change.getConclusiveBuilds().isEmpty() && !change.isFailureDeferred())
                    .findFirst()
                    .ifPresent(change -> replicas.applyCommand(new Command.CancelChange(change.getId(), "", true)));
        } else if (draw == 41) {
            replicas.applyCommand(new Command.HoldSuspect(
                    changes.get(random.nextInt(changes.size())).getId()));
        } else if (draw >= 25 && draw <= 40) {
            submitChange("t0", "u" + random.nextInt(50));
        }
    }

    private ChangeId submitChange(String... targets) {
        String id = "extra" + queue.getTimeMs();
        replicas.applyCommand(TestQueue.createSubmission(id, null, targets));
        return new ChangeId(id);
    }

    /** Builds {@code head} many times, and proposes its failure. A build of a dependent may be what confirms that failure. */
    private void repeatBuild(PendingChange head) {
        List<String> targets = head.getSpec().targets();
        String target = targets.get(targets.size() - 1);
        BuildReport failure = new BuildReport(BuildResult.FAILED, List.of(target), "");
        BuildReport report = random.nextBoolean() ? BuildReport.of(BuildResult.PASSED) : failure;
        replicas.applyCommand(new Command.RequirePasses(head.getId(), VerdictRules.MAX_REQUIRED_PASSES));
        runBuild(head.getId(), BuildKind.PROBE, failure);
        for (int count = random.nextInt(6, 9); count > 0; count--) {
            runBuild(head.getId(), BuildKind.SPECULATIVE, report);
        }
        runBuild(submitChange(target), BuildKind.SPECULATIVE, failure);
        replicas.applyCommand(new Command.FailChange(head.getId(), null));
    }

    private void landChange(ChangeId id) {
        runBuild(id, BuildKind.SPECULATIVE, BuildReport.of(BuildResult.PASSED));
        String commit = queue.getMainline().getCommit();
        if (commit != null) {
            replicas.applyCommand(new MainlineCommand.BeginLanding(
                    new LandingIntent("intent", commit, "", 0, List.of(new LandingIntent.Member(id, "commit-" + id)))));
            replicas.applyCommand(commands.generateCommand());
            replicas.applyCommand(new MainlineCommand.CompleteLanding("intent"));
        }
    }

    private void runBuild(ChangeId head, BuildKind kind, BuildReport report) {
        List<QueueEvent> events = replicas.applyCommand(new Command.FundBuild(head, kind, List.of()))
                .events();
        if (!events.isEmpty() && events.get(0) instanceof QueueEvent.BuildFunded funded) {
            replicas.applyCommand(
                    new Command.FinishBuild(funded.build().id(), funded.build().session(), report));
        }
    }

    private void pushDirectly() {
        MainlineUpdate update = new MainlineUpdate(
                queue.getMainline().getCommit(),
                "push" + queue.getTimeMs(),
                random.nextInt(4) == 0,
                List.of("t" + random.nextInt(7)),
                random.nextInt(8) == 0,
                List.of(),
                List.of());
        replicas.applyCommand(new MainlineCommand.UpdateMainline(update, queue.getNextSequence()));
    }
}
