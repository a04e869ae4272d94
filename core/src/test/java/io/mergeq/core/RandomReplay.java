package io.mergeq.core;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.snapshot.QueueSnapshot;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * Applies a seeded command stream, with a repository for odd seeds, and describes every transition and state as text. It
 * uses only the public API, so it also runs against the jar of another release: see journal/code-audit.md.
 */
final class RandomReplay {
    private static final int STEP_COUNT = 500;
    private static final Pattern CONTROL_EVENT = Pattern.compile("ControlApplied\\[control=(\\w+)(\\[.*?])]");
    private static final Map<String, String> RELEASED_EVENT_NAMES = Map.of(
            "SetBudget",
            "BudgetChanged",
            "PauseLanding",
            "LandingPaused",
            "ResumeLanding",
            "LandingResumed",
            "SetWorkerDrained",
            "WorkerDrainChanged",
            "SetChangeUrgent",
            "UrgencyChanged");

    private final InMemoryChangeHistory history = new InMemoryChangeHistory();
    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory(), RulesVersion.V1);
    private final QueueView queue = machine.getView();
    private final SplittableRandom random;
    private final Consumer<String> output;
    private QueueStateMachine restoredMachine = new QueueStateMachine(history, RulesVersion.V1);

    private RandomReplay(long seed, Consumer<String> output) {
        this.random = new SplittableRandom(seed);
        this.output = output;
    }

    /** Prints the text of one seed, or with two arguments the checksum of that half-open range of seeds. */
    public static void main(String[] arguments) {
        long firstSeed = Long.parseLong(arguments[0]);
        if (arguments.length == 1) {
            replaySeed(firstSeed, System.out::println);
        } else {
            System.out.println(computeChecksum(firstSeed, Long.parseLong(arguments[1])));
        }
    }

    static long computeChecksum(long firstSeed, long endSeed) {
        CRC32 checksum = new CRC32();
        for (long seed = firstSeed; seed < endSeed; seed++) {
            replaySeed(seed, text -> checksum.update(text.getBytes(StandardCharsets.UTF_8)));
        }
        return checksum.getValue();
    }

    private static void replaySeed(long seed, Consumer<String> output) {
        new RandomReplay(seed, output).runSteps(seed % 2 == 1);
    }

    private void runSteps(boolean hasRepository) {
        RandomCommands commands = new RandomCommands(random, queue);
        applyCommand(new Command.InitializeQueue(20));
        for (String name : List.of("first", "second")) {
            applyCommand(new Command.OpenSession(new SessionId(name), name, 8));
        }
        if (hasRepository) {
            applyCommand(generateDirectPush());
        }
        int pushInterval = random.nextInt(10, 200);
        int restoreInterval = random.nextInt(1, 100);
        for (int step = 1; step <= STEP_COUNT; step++) {
            applyCommand(commands.generateCommand());
            if (random.nextInt(25) == 0) {
                chooseChanges(1).forEach(this::repeatBuild);
            }
            if (hasRepository && random.nextInt(8) == 0) {
                applyCommand(generateLandingStep());
            }
            if (hasRepository && random.nextInt(pushInterval) == 0) {
                applyCommand(generateDirectPush());
            }
            if (step % restoreInterval == 0) {
                restoredMachine = QueueStateMachine.restoreSnapshot(restoredMachine.createSnapshot(), history);
            }
            if (step % 20 == 0) {
                describeState(machine.createSnapshot().queues().get(0));
                describeState(restoredMachine.createSnapshot().queues().get(0));
            }
        }
    }

    /** Reaches the limits on failed and lost builds, which independent commands rarely do. */
    private void repeatBuild(ChangeId head) {
        BuildReport report = switch (random.nextInt(6)) {
            case 0, 1 -> BuildReport.of(BuildResult.LOST);
            case 2 ->
                new BuildReport(BuildResult.FAILED, List.of(), "", new MergeFailure(head, FailureReason.EMPTY_DIFF));
            default -> new BuildReport(BuildResult.FAILED, List.of("t" + random.nextInt(4)), "");
        };
        for (int count = random.nextInt(1, 14); count > 0; count--) {
            Runnable completion = startBuild(head, BuildKind.SPECULATIVE, report);
            // A loss counts only if another build completes meanwhile.
            chooseChanges(1)
                    .forEach(other -> startBuild(other, BuildKind.PROBE, BuildReport.of(BuildResult.PASSED))
                            .run());
            completion.run();
        }
    }

    /** Funds a build, and returns the action that finishes it with {@code report}. */
    private Runnable startBuild(ChangeId head, BuildKind kind, BuildReport report) {
        List<QueueEvent> events = applyCommand(new Command.FundBuild(head, kind, List.of()));
        return !events.isEmpty() && events.get(0) instanceof QueueEvent.BuildFunded funded
                ? () -> applyCommand(new Command.FinishBuild(
                        funded.build().id(), funded.build().session(), report))
                : () -> {};
    }

    private Command generateLandingStep() {
        if (queue.getMainline().getIntent() != null) {
            return random.nextInt(5) == 0
                    ? new MainlineCommand.AbandonLanding("intent", "reason")
                    : new MainlineCommand.CompleteLanding("intent");
        }
        Stream<ChangeId> ids =
                VerdictRules.findLandableChanges(queue, 10).stream().map(PendingChange::getId);
        return new MainlineCommand.BeginLanding(
                new LandingIntent("intent", queue.getMainline().getCommit(), "", 0, createMembers(ids)));
    }

    private Command generateDirectPush() {
        MainlineUpdate update = new MainlineUpdate(
                queue.getMainline().getCommit(),
                "push" + queue.getTimeMs(),
                random.nextInt(4) == 0,
                List.of("t" + random.nextInt(7)),
                random.nextInt(5) == 0,
                createMembers(chooseChanges(random.nextInt(3)).stream()),
                chooseChanges(random.nextInt(4) / 3));
        return new MainlineCommand.UpdateMainline(update, queue.getNextSequence());
    }

    private static List<LandingIntent.Member> createMembers(Stream<ChangeId> ids) {
        return ids.map(id -> new LandingIntent.Member(id, "commit-" + id)).toList();
    }

    private List<ChangeId> chooseChanges(int maxCount) {
        List<PendingChange> changes = List.copyOf(queue.getPendingAndHeldChanges());
        return Stream.generate(() -> changes.get(random.nextInt(changes.size())).getId())
                .limit(Math.min(maxCount, changes.size()))
                .toList();
    }

    private List<QueueEvent> applyCommand(Command command) {
        Transition transition = machine.applyCommand(queue.getTimeMs() + 1, command);
        describeValue(command + " " + transition);
        if (!restoredMachine.applyCommand(transition.timeMs(), command).equals(transition)) {
            throw new AssertionError("the restored state machine diverges at " + command);
        }
        return transition.events();
    }

    /** Omits the final counts, whose iteration order differs between processes. */
    private void describeState(QueueSnapshot snapshot) {
        describeValue(snapshot.changes() + " " + snapshot.orphanedBuilds() + " " + snapshot.mainline());
    }

    /** Omits the fields that the first release lacks, unless they differ from their defaults. */
    private void describeValue(String text) {
        String renamed = CONTROL_EVENT
                .matcher(text)
                .replaceAll(match -> RELEASED_EVENT_NAMES.get(match.group(1)) + match.group(2));
        output.accept(
                renamed.replaceAll(", (reusedPasses=\\[]|reusedTargets=\\[]|quarantinedTests=\\[]|passRecord=null)", "")
                        .replace(", job=null, members=[]", "")
                        .replace(", group=null", "")
                        .replace(", separationReason=null", "")
                        .replace(", priority=NORMAL", "")
                        .replace(", admissionDelayMs=0", "")
                        .replace(", source=" + BuildSource.DEFAULT, "")
                        .replace(", groupMembers=[]", "")
                        .replaceAll(", (landsWithoutBuild|allowUrgent|allQueues|hasPassedCheck|unconfirmed)=false", "")
                        .replaceAll(
                                ", (includedDependencies|landedReferrers|conflictCandidates|hintedChanges|addedDependencies|jobs|labels)=\\[]",
                                "")
                        .replaceAll(", (submitter|jobUrl|claim|moveBarrier|holdHistory|position|untilMs)=null", "")
                        .replace(", limits=null", "")
                        .replace(", preferred=false, silentMs=0", "")
                        .replaceAll(", queues=\\[[a-z, ]*]", "")
                        .replace(", testResults=" + TestResults.NONE, "")
                        .replace(", reportedFailures=[]", "")
                        .replace(", stopReason=NONE", "")
                        .replaceAll(", (position|fencePosition)=0", "")
                        .replace(", branchRef=]", "]")
                        .replace(", rollback=null, acceptedLosses=[]", "")
                        .replace(", minAnalysisSequences={}", "")
                        .replace(", checkTargets=[]]", "]"));
    }
}
