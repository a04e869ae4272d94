package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.RequeuedChanges;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.planner.attribution.AttributingPlanner;
import io.mergeq.protocol.storage.EventCodec;
import io.mergeq.protocol.storage.SnapshotCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the state machine, a planner and named workers in virtual time, with build results from a test. The history checker
 * reads every event, and a replica that is restored from a snapshot before each command must emit the same ones.
 */
final class VirtualFarm {
    static final Duration BUILD_DURATION = Duration.ofMinutes(10);
    static final Result PASS = new Result(BuildReport.of(BuildResult.PASSED), BUILD_DURATION);
    static final Result FAST_FAILURE = new Result(BuildReport.of(BuildResult.FAILED), Duration.ofSeconds(5));
    static final Result INFRASTRUCTURE_ERROR = new Result(BuildReport.of(BuildResult.LOST), Duration.ofSeconds(5));

    private static final int MAX_ROUNDS_PER_SECOND = 20;

    record Result(BuildReport report, Duration duration) {}

    /** A build as it starts. {@code tree} holds the ids of its changes, the landed ones included, in order. */
    record Run(String workerName, List<String> targets, Set<String> tree, List<String> quarantinedTests) {}

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final InMemoryChangeHistory history = new InMemoryChangeHistory();
    private final QueueStateMachine machine;
    final QueueView queue;
    private final InMemoryChangeHistory replicaHistory = new InMemoryChangeHistory();
    private final HistoryChecker checker = HistoryChecker.forCluster(0);
    private final TransitionConverter converter = new TransitionConverter();
    private final List<LogEvent> events = new ArrayList<>();
    private Policy policy;
    private Planner planner;

    private QueueStateMachine replica;
    private boolean completesPushes = true;
    private boolean oneBuildWorkers;
    private boolean restoresReplica = true;
    private Function<Run, Result> model = run -> PASS;

    /** Creates the workers {@code worker-0}, {@code worker-1} and so on, and a budget of all their slots. */
    VirtualFarm(Policy policy, int workerCount, int slotCount) {
        this(policy, workerCount, slotCount, RulesVersion.LATEST);
    }

    VirtualFarm(Policy policy, int workerCount, int slotCount, int rulesVersion) {
        this.policy = policy;
        machine = new QueueStateMachine(history, rulesVersion);
        replica = new QueueStateMachine(replicaHistory, rulesVersion);
        queue = machine.getView();
        replacePlanner();
        applyCommand(new Command.InitializeQueue(workerCount * slotCount));
        IntStream.range(0, workerCount).forEach(index -> addWorker("worker-" + index, slotCount));
    }

    static Result createFailure(String... failedTargets) {
        return new Result(new BuildReport(BuildResult.FAILED, List.of(failedTargets), ""), BUILD_DURATION);
    }

    /** Rebuilds the planner from replicated state, as a coordinator does that has restored a snapshot. */
    void replacePlanner() {
        planner = new AttributingPlanner(
                queue,
                policy.createPlanner(queue, List.of()),
                history.getChanges().stream().map(FinalChange::outcome).toList());
    }

    void switchPolicy(Policy newPolicy) {
        policy = newPolicy;
        replacePlanner();
    }

    /** Returns a result that takes {@code duration}, or a timeout if that exceeds {@code timeout}. */
    static Result limitDuration(BuildReport report, Duration duration, Duration timeout) {
        return duration.compareTo(timeout) <= 0
                ? new Result(report, duration)
                : new Result(BuildReport.createTimeout(List.of(), timeout.toString()), timeout);
    }

    /** Ends the session of a worker, by a shutdown or a crash, and opens another. */
    void restartWorker(String name, boolean isShutdown) {
        WorkerSession session = queue.getLedger().getSessions().stream()
                .filter(open -> open.workerName().equals(name))
                .findFirst()
                .orElseThrow();
        if (isShutdown) {
            queue.getLedger()
                    .getCluster()
                    .getSessionRuns(session.id())
                    .forEach(run -> finishBuild(run.findBuild().getSpec(), BuildReport.WORKER_SHUTDOWN));
        }
        applyCommand(new Command.CloseSession(session.id()));
        applyCommand(new Command.OpenSession(new SessionId(session.id() + "+"), name, session.slotCount()));
    }

    /** Records a push that affects {@code targets}. The first call gives the queue a repository. */
    void pushDirectly(String... targets) {
        String commit = "push-" + events.size();
        MainlineUpdate update = new MainlineUpdate(
                queue.getMainline().getCommit(), commit, false, List.of(targets), false, List.of(), List.of());
        applyCommand(new MainlineCommand.UpdateMainline(update, queue.getNextSequence()));
    }

    /** Sets whether the push of a landing intent completes or hangs. */
    void setCompletesPushes(boolean completes) {
        completesPushes = completes;
    }

    void setModel(Function<Run, Result> newModel) {
        model = newModel;
    }

    void addWorker(String name, int slotCount) {
        applyCommand(new Command.OpenSession(new SessionId(name), name, slotCount));
    }

    void submitChange(String id, String... targets) {
        submitStackedChange(id, null, List.of(targets));
    }

    void submitStackedChange(String id, String parent, List<String> targets) {
        ChangeSpec spec = new ChangeSpec(
                new ChangeId(id), "author", "", targets, 1, parent == null ? null : new ChangeId(parent));
        applyCommand(
                new Command.SubmitChange(new Submission(spec, new Payload("test/1", "", List.of()), "author", id)));
    }

    void submitBranch(
            ChangeSpec spec,
            String supersededId,
            List<String> containers,
            List<String> containedChanges,
            boolean isSeparable) {
        String id = spec.id().value();
        applyCommand(new Command.SubmitBranch(new BranchSubmission(
                new Submission(spec, new Payload("test/1", "", List.of()), "author", id),
                queue.getNextSequence(),
                queue.getMainline().getCommit(),
                Long.MAX_VALUE,
                supersededId == null ? null : new ChangeId(supersededId),
                false,
                null,
                List.of(),
                containers.stream().map(ChangeId::new).toList(),
                containedChanges.stream().map(ChangeId::new).toList(),
                Stream.concat(containers.stream(), containedChanges.stream())
                        .filter(other -> isSeparable)
                        .map(ChangeId::new)
                        .toList())));
    }

    /** Submits {@code changeCount} changes, each with one of {@code targetCount} targets. */
    void submitChanges(String idPrefix, int changeCount, int targetCount) {
        IntStream.range(0, changeCount).forEach(index -> submitChange(idPrefix + index, "t" + index % targetCount));
    }

    long getNowMs() {
        return loop.getNowMs();
    }

    void runMinutes(int minuteCount) {
        runSeconds(60 * minuteCount);
    }

    void runSeconds(int secondCount) {
        long endMs = loop.getNowMs() + 1_000L * secondCount;
        while (loop.getNowMs() < endMs) {
            if (queue.getAttribution().getNextTimerAtMs() <= loop.getNowMs()) {
                applyCommand(new Command.AdvanceTime());
            }
            for (int round = 0; round < MAX_ROUNDS_PER_SECOND; round++) {
                List<Command> commands = planner.planRound(loop.getNowMs());
                commands.forEach(this::applyCommand);
                if (commands.isEmpty()) {
                    break;
                }
            }
            landChanges();
            loop.advanceTime(1_000);
        }
        assertThat(checker.getReport().violation()).isNull();
    }

    List<String> listChanges(FinalState state) {
        return history.getChanges().stream()
                .map(FinalChange::outcome)
                .filter(outcome -> outcome.verdict().state() == state)
                .map(outcome -> outcome.spec().id().value())
                .toList();
    }

    <T extends LogEvent> List<T> listEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Makes every worker leave after one build, and one with a new name take over. */
    void enableOneBuildWorkers() {
        oneBuildWorkers = true;
    }

    /** Stops restoring the replica before each command, which dominates the duration of a test with hundreds of changes. */
    void disableSnapshots() {
        restoresReplica = false;
    }

    /** Like the lander, it retries a requeued change before it pushes others. */
    private void landChanges() {
        String commit = queue.getMainline().getCommit();
        if (commit != null && queue.getMainline().getIntent() == null) {
            List<PendingChange> changes = RequeuedChanges.listChanges(queue).stream()
                    .filter(RequeuedChanges::canLandFirst)
                    .findFirst()
                    .map(List::of)
                    .orElseGet(() -> VerdictRules.findLandableChanges(queue, Integer.MAX_VALUE));
            List<LandingIntent.Member> members = changes.stream()
                    .map(change -> new LandingIntent.Member(change.getId(), "commit-" + change))
                    .toList();
            if (!members.isEmpty()) {
                applyCommand(new MainlineCommand.BeginLanding(new LandingIntent("intent", commit, "", 0, members)));
            }
        }
        if (completesPushes && queue.getMainline().getIntent() != null) {
            applyCommand(new MainlineCommand.CompleteLanding("intent"));
        }
    }

    void applyCommand(Command command) {
        Transition transition = machine.applyCommand(loop.getNowMs(), command);
        if (restoresReplica) {
            replica = QueueStateMachine.restoreSnapshot(copyThroughCodec(replica.createSnapshot()), replicaHistory);
        }
        assertThat(replica.applyCommand(loop.getNowMs(), command)).isEqualTo(transition);
        planner.observeTransition(transition);
        for (LogEntry entry : converter.convertTransition(transition)) {
            checker.checkEntry(entry);
            events.add(entry.event());
        }
        for (QueueEvent event : transition.events()) {
            assertThat(EventCodec.decodeEvent(
                                    EventCodec.encodeEvent(0, QueueName.DEFAULT, event),
                                    id -> history.findChange(id).outcome())
                            .event())
                    .isEqualTo(event);
            if (event instanceof QueueEvent.BuildFunded funded) {
                startBuild(funded.build());
            } else if (event instanceof QueueEvent.BuildCancelRequested request) {
                loop.scheduleTask(0, () -> finishBuild(request.build(), BuildReport.of(BuildResult.CANCELLED)));
            }
        }
    }

    private void startBuild(BuildSpec build) {
        BuildRequest request =
                machine.createBuildRequest(queue.getLedger().getCluster().findRun(build.id()));
        Set<String> tree = new LinkedHashSet<>(listChanges(FinalState.LANDED));
        if (build.kind() != BuildKind.MAINLINE_CHECK) {
            request.changes().forEach(change -> tree.add(change.id().value()));
        }
        Result result = model.apply(new Run(build.workerName(), request.targets(), tree, request.quarantinedTests()));
        loop.scheduleTask(result.duration().toMillis(), () -> finishBuild(build, result.report()));
    }

    private void finishBuild(BuildSpec build, BuildReport report) {
        if (queue.getLedger().findChargedBuild(build.id()) == null) {
            return;
        }
        if (oneBuildWorkers) {
            applyCommand(new Control.SetWorkerDrained(build.workerName(), true, "launcher"));
        }
        applyCommand(new Command.FinishBuild(build.id(), build.session(), report));
        if (oneBuildWorkers) {
            applyCommand(new Command.CloseSession(build.session()));
            String name = "job-" + build.id();
            applyCommand(new Command.OpenSession(SessionId.forJob(loop.getNowMs(), name), name, 1));
        }
    }

    private static ClusterSnapshot copyThroughCodec(ClusterSnapshot snapshot) {
        try {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            SnapshotCodec.writeSnapshot(snapshot, bytes);
            return SnapshotCodec.readSnapshot(ByteSource.wrap(bytes.toByteArray()), "snapshot");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
