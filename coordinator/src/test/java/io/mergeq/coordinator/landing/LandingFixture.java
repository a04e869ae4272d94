package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.config.Labels;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.MainlineView;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.GitChange;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.submission.OtherQueues;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.planner.attribution.FailureAttribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A state machine, a lander and a real remote. Each of the directories {@code x}, {@code y} and {@code z} is a target,
 * and a build fails if a file in one of its targets contains {@code defect}.
 */
final class LandingFixture implements LandingQueue {
    static final String TARGETS = """
            format: mergeq-targets/1
            targets:
              - {name: x, paths: [x/]}
              - {name: y, paths: [y/]}
              - {name: z, paths: [z/]}
            """;

    static final Instant LANDER_START_TIME = Instant.ofEpochSecond(1_800_000_000);

    static final SessionId SESSION = new SessionId("session");

    final TestRemote remote;
    final List<LandingIntent> intents = new ArrayList<>();
    InMemoryChangeHistory history = new InMemoryChangeHistory();
    QueueStateMachine machine;

    /** These four apply from the next start of a leader. */
    LandingOptions options = LandingOptions.DEFAULT;

    LandingCheck check = LandingCheck.NONE;
    Optional<String> targetCommand = Optional.empty();

    UnaryOperator<LandingRepository> repositoryDecorator = UnaryOperator.identity();

    /** Whether builds report that they restored reverted commits, as those of release 0.4 could. */
    boolean hasOldWorker;

    OtherQueues otherQueues = OtherQueues.NONE;
    Optional<Instant> latestLandingTime = Optional.empty();
    PushSchedule schedule = new PushSchedule(Duration.ZERO);

    RunExecutor executor = run -> runBuild(machine.createBuildRequest(run));

    private final Path directory;
    private FailureAttribution attribution;
    private Duration landerClockOffset = Duration.ZERO;
    private long nowMs;

    private final Mirror workerMirror;
    private final Map<BuildId, String> builtCommits = new HashMap<>();
    private Path leaderMirrorDirectory;
    private Lander lander;
    private FenceGuard guard;
    private Runnable actionBeforeNextCommand = () -> {};

    LandingFixture(Path directory) throws IOException {
        this(directory, RulesVersion.LATEST);
    }

    LandingFixture(Path directory, int rulesVersion) throws IOException {
        machine = new QueueStateMachine(history, rulesVersion);
        attribution = new FailureAttribution(machine.getView());
        this.directory = directory;
        remote = new TestRemote(directory);
        remote.pushToMainline(Map.of(TargetAnalyzer.TARGETS_FILE, TARGETS));
        workerMirror = openMirror();
        applyCommand(new Command.InitializeQueue(100));
        applyCommand(new Command.OpenSession(SESSION, "worker", 100, 0, Labels.DEFAULT));
        replaceLeader();
        runLander();
    }

    interface RunExecutor {
        BuildReport executeRun(Run run) throws IOException;
    }

    /** The state of the queue at one time. */
    interface Backup {
        /** Restores the state, with a leader that has an empty mirror, confirms every change, and runs the lander. */
        default void restoreQueue() throws IOException {
            restoreState().runLander();
        }

        /** Like {@link #restoreQueue}, without a step of the lander. */
        default LandingFixture restoreState() throws IOException {
            LandingFixture queue = restoreUnconfirmedState();
            queue.applyCommand(new Control.ConfirmChanges(
                    queue.getView().getPendingAndHeldChanges().stream()
                            .map(PendingChange::getId)
                            .toList(),
                    "admin"));
            return queue;
        }

        /** Like {@link #restoreState}, but nobody confirms the changes. */
        default LandingFixture restoreUnconfirmedState() throws IOException {
            LandingFixture queue = revertDisks();
            queue.applyCommand(
                    new Command.StartEpoch(queue.getView().getCluster().getEpoch() + 1, 0, null));
            queue.applyCommand(new Command.CloseSession(SessionId.PREVIOUS_EPOCH));
            queue.applyCommand(new Control.RequireConfirmation("restore"));
            return queue;
        }

        /** Continues from the state without a new epoch, as a cluster does whose disks are old copies. */
        LandingFixture revertDisks() throws IOException;
    }

    Backup createBackup() {
        var snapshot = machine.createSnapshot();
        InMemoryChangeHistory copy = new InMemoryChangeHistory();
        history.getChanges().forEach(copy::addChange);
        LongStream.range(0, getView().getNextSequence())
                .forEach(sequence -> copy.addSequence(sequence, history.getChangeId(sequence)));
        return () -> {
            history = copy;
            machine = QueueStateMachine.restoreSnapshot(snapshot, copy);
            attribution = new FailureAttribution(machine.getView());
            replaceLeader();
            return this;
        };
    }

    Mirror openMirror() throws IOException {
        return Mirror.open(Files.createTempDirectory(directory, "mirror"), remote.getUrl());
    }

    /** Replaces the lander with one that has an empty mirror. */
    void replaceLeader() throws IOException {
        startLeader(openMirror());
    }

    /** Replaces the lander with one that opens the same mirror. */
    void restartLeader() throws IOException {
        startLeader(Mirror.open(leaderMirrorDirectory, remote.getUrl()));
    }

    FenceGuard getGuard() {
        return guard;
    }

    /** Takes the fence as another cluster would. */
    void claimFence(FenceOwner owner) throws IOException {
        Mirror mirror = openMirror();
        owner.claimFence(
                mirror, options, RemoteRefs.readRefs(mirror, options.fenceRef()), LANDER_START_TIME.getEpochSecond());
    }

    void landChange(String id) throws IOException {
        submitChange(id, "x/" + id, id);
        runBuilds(id);
        runLander();
        assertThat(getVerdict(id)).isInstanceOf(Verdict.Landed.class);
    }

    Path getLeaderMirrorDirectory() {
        return leaderMirrorDirectory;
    }

    TargetAnalyzer createAnalyzer(Mirror mirror) throws IOException {
        return TargetAnalyzer.create(
                mirror,
                new RepositoryConfig(remote.getUrl(), targetCommand, Duration.ofMinutes(1))
                        .withSandbox(SandboxConfig.of(SandboxConfig.Type.NONE)));
    }

    void startLeader(Mirror mirror) throws IOException {
        leaderMirrorDirectory = mirror.getDirectory();
        TargetAnalyzer analyzer = createAnalyzer(mirror);
        // Every step finds the poll interval elapsed.
        AtomicLong timeS = new AtomicLong(LANDER_START_TIME.getEpochSecond());
        guard = new FenceGuard(this, mirror, options, "own");
        lander = new Lander(
                this,
                repositoryDecorator.apply(new GitLandingRepository(
                        mirror,
                        new MainlineInspector(mirror, analyzer, history::findChange, () -> otherQueues),
                        options)),
                () -> Instant.ofEpochSecond(timeS.incrementAndGet()).plus(landerClockOffset),
                schedule,
                check,
                guard,
                () -> UUID.randomUUID().toString());
    }

    /** Submits a branch named {@code id} that writes one file. */
    GitChange submitChange(String id, String path, String content) throws IOException {
        GitChange change = remote.createBranch(id, Map.of(path, content));
        submitChange(change, path.substring(0, 1), null);
        return change;
    }

    void submitChange(GitChange change, String target, String parent) {
        ChangeSpec spec = new ChangeSpec(
                new ChangeId(change.branch()),
                "ada",
                "",
                List.of(target),
                1,
                parent == null ? null : new ChangeId(parent));
        assertThat(applyCommand(new Command.SubmitChange(new Submission(spec, change.toPayload(), "ada", ""))))
                .isNull();
    }

    void fundBuild(String id, String... assumesNotLanded) {
        assertThat(applyCommand(new Command.FundBuild(
                        new ChangeId(id),
                        BuildKind.SPECULATIVE,
                        Stream.of(assumesNotLanded).map(ChangeId::new).toList())))
                .isNull();
    }

    /** Funds a group of {@code ids} on all its dependencies, and runs builds until none holds a slot. */
    BuildId runGroup(String... ids) throws IOException {
        applyCommand(new Control.SetQueue(QueueName.DEFAULT, QueueSettings.INITIAL.withMaxGroupSize(32), "admin"));
        assertThat(applyCommand(new Command.FundGroup(
                        Stream.of(ids).map(ChangeId::new).toList(), BuildKind.SPECULATIVE, List.of(), List.of())))
                .isNull();
        BuildId group = Iterables.getLast(getChange(ids[0]).getGroups()).getId();
        runChargedBuilds();
        return group;
    }

    /** Funds a build of each of {@code ids} on all its dependencies, and runs builds until none holds a slot. */
    void runBuilds(String... ids) throws IOException {
        Stream.of(ids).forEach(this::fundBuild);
        runChargedBuilds();
        // A failed check is repeated after a backoff, which is shorter than that of a held change.
        nowMs += Duration.ofSeconds(5).toMillis();
        applyCommand(new Command.AdvanceTime());
        runChargedBuilds();
    }

    private void runChargedBuilds() throws IOException {
        while (getView().getLedger().countChargedSlots() > 0) {
            Run run = getView().getLedger().getCluster().getSessionRuns(SESSION).get(0);
            boolean running = run.getRecord().state() == BuildState.RUNNING;
            applyCommand(new Command.FinishBuild(
                    run.getId(), SESSION, running ? executor.executeRun(run) : BuildReport.of(BuildResult.CANCELLED)));
        }
    }

    /** Builds {@code id} twice, and proposes its failure as a planner would. */
    Rejection.Reason buildAndProposeFailure(String id) throws IOException {
        runBuilds(id);
        runBuilds(id);
        return applyCommand(new Command.FailChange(new ChangeId(id), null));
    }

    /** Runs {@code action} once, after the lander has computed its next command and before that is applied. */
    void runBeforeNextCommand(Runnable action) {
        actionBeforeNextCommand = action;
    }

    void advanceLanderClock(Duration duration) {
        landerClockOffset = landerClockOffset.plus(duration);
    }

    @Override
    public Stream<FinalChange> streamLandedChanges() {
        return Lists.reverse(List.copyOf(history.getChanges())).stream()
                .filter(change -> change.outcome().isLanded());
    }

    @Override
    public Optional<Instant> findLatestLandingTime() {
        return latestLandingTime;
    }

    Lander.StepResult runStep() {
        return lander.runStep();
    }

    void observeFence(String fence) {
        lander.observeFence(fence);
    }

    void abandonPausedPush() throws IOException {
        lander.abandonPausedPush();
    }

    /** Runs the lander until it is idle. */
    void runLander() {
        assertThat(Stream.generate(this::runStep).limit(100).anyMatch(Lander.StepResult.WAIT_FOR_EVENT::equals))
                .as("the lander is idle; remote error: %s", getMainline().getRemoteError())
                .isTrue();
    }

    /** Returns the reason for rejecting {@code command}, or null. */
    Rejection.Reason applyCommand(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        if (command instanceof MainlineCommand.BeginLanding begin && transition.rejection() == null) {
            intents.add(begin.intent());
        }
        attribution.observeTransition(transition);
        attribution.planRound(nowMs).stream().findFirst().ifPresent(this::applyCommand);
        Rejection rejection = transition.rejection();
        return rejection == null ? null : rejection.reason();
    }

    /** Applies {@code command}, which must succeed, and lets the leader propose nothing. */
    void executeWithoutLeader(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        assertThat(transition.rejection()).isNull();
        attribution.observeTransition(transition);
    }

    Rejection.Reason cancelChange(String id) {
        return applyCommand(new Command.CancelChange(new ChangeId(id), "ada", false));
    }

    /**
     * Holds change {@code id} and its stack descendants, and releases them with their targets. They move to the end of the queue, as a
     * suspect does, unless the change is urgent.
     */
    void holdAndRelease(String id) {
        if (applyCommand(new Command.HoldSuspect(new ChangeId(id))) == null) {
            applyCommand(new AttributionCommand.RetryHeldChange(new ChangeId(id)));
            assertThat(getChange(id).getHoldReason()).isNull();
            return;
        }
        String commit = getMainline().getCommit();
        for (List<ChangeId> heldIds : List.of(List.of(new ChangeId(id)), List.<ChangeId>of())) {
            MainlineUpdate update = new MainlineUpdate(commit, commit, false, List.of(), false, List.of(), heldIds);
            assertThat(applyCommand(
                            new MainlineCommand.UpdateMainline(update, getView().getNextSequence(), true)))
                    .isNull();
        }
    }

    QueueView getView() {
        return machine.getView();
    }

    MainlineView getMainline() {
        return getView().getMainline();
    }

    PendingChange getChange(String id) {
        return getView().findUndecidedChange(new ChangeId(id));
    }

    Verdict getVerdict(String id) {
        return history.findChange(new ChangeId(id)).outcome().verdict();
    }

    void assertFailed(String id, FailureReason expectedReason, String expectedText) {
        assertThat(getVerdict(id)).isInstanceOfSatisfying(Verdict.Failed.class, failed -> {
            assertThat(failed.reason()).isEqualTo(expectedReason);
            assertThat(failed.message()).contains(expectedText);
        });
    }

    /** Asserts that the remote and the queue both hold exactly {@code expectedIds} as landed, in this order. */
    void assertLanded(String... expectedIds) throws IOException {
        assertThat(remote.listLandedChangeIds()).containsExactly(expectedIds);
        assertThat(history.getChanges().stream()
                        .map(FinalChange::outcome)
                        .filter(ChangeOutcome::isLanded)
                        .map(outcome -> outcome.spec().id().value()))
                .containsExactly(expectedIds);
    }

    /** Asserts that the targets of change {@code id} have the same content in its landed commit as in its passed build. */
    void assertLandedAsBuilt(String id) throws IOException {
        Verdict.Landed landed = (Verdict.Landed) getVerdict(id);
        ChangeSpec spec = history.findChange(new ChangeId(id)).outcome().spec();
        for (String path : spec.affectsAllTargets() ? List.of("") : spec.targets()) {
            assertThat(remote.getRemoteGit()
                            .runCommand("rev-parse", landed.commit() + ":" + path)
                            .output())
                    .as("directory '%s' of the landed commit of %s", path, id)
                    .isEqualTo(workerMirror
                            .getGit()
                            .runCommand("rev-parse", builtCommits.get(landed.build()) + ":" + path)
                            .output());
        }
    }

    @Override
    public <T> T readState(LandingQueue.Reader<T> reader) {
        return reader.readState(getView(), machine.getSubmissions(QueueName.DEFAULT)::findSubmission);
    }

    @Override
    public boolean executeCommand(MainlineCommand command) {
        actionBeforeNextCommand.run();
        actionBeforeNextCommand = () -> {};
        return applyCommand(command) == null;
    }

    @Override
    public void executeCommands(List<MainlineCommand> commands) {
        actionBeforeNextCommand.run();
        actionBeforeNextCommand = () -> {};
        commands.forEach(command -> attribution.observeTransition(machine.applyCommand(nowMs, command)));
        attribution.planRound(nowMs).stream().findFirst().ifPresent(this::applyCommand);
    }

    private BuildReport runBuild(BuildRequest request) throws IOException {
        ApplyResult result =
                new ChangeApplier(workerMirror).applyChanges(request.mainlineCommit(), request.changes(), 0);
        if (result.failure() != null) {
            return result.failure().toBuildReport();
        }
        builtCommits.put(request.id(), result.tip());
        List<String> arguments = new ArrayList<>(List.of("grep", "--quiet", "defect", result.tip(), "--"));
        request.targets().stream()
                .filter(target -> !target.equals(ChangeSpec.ALL_TARGETS))
                .forEach(arguments::add);
        BuildReport report = BuildReport.of(
                workerMirror.getGit().runUnchecked("", arguments).exitStatus() == 0
                        ? BuildResult.FAILED
                        : BuildResult.PASSED);
        return hasOldWorker ? new BuildReport(report.result(), List.of(), MemberSelector.RESTORATION_MESSAGE) : report;
    }
}
