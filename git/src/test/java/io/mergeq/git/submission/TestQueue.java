package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Lists;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Mirror;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The production state machine and submitter on a real remote. Changes land without builds. */
final class TestQueue implements SubmissionQueue {
    final TestRemote remote;
    final Mirror mirror;
    final BranchSubmitter submitter;

    /** Each element runs once, between a submitter's last read of the queue and its command. */
    final Deque<Callable<?>> interleavedActions = new ConcurrentLinkedDeque<>();

    volatile long timeMs;

    private final Path directory;
    private final InMemoryChangeHistory history = new InMemoryChangeHistory();
    private QueueStateMachine machine;
    private final List<ChangeId> finalIds = new ArrayList<>();
    private final Map<String, LandingIntent> intentsByTip = new ConcurrentHashMap<>();

    TestQueue(Path directory) throws IOException {
        this(directory, RulesVersion.LATEST);
    }

    TestQueue(Path directory, int rulesVersion) throws IOException {
        this(directory, new TestRemote(directory));
        machine = new QueueStateMachine(history, rulesVersion);
        observeMainline(List.of());
    }

    /** Creates a queue whose leader has not read the mainline of {@code remote} yet. */
    TestQueue(Path directory, TestRemote remote) throws IOException {
        this.directory = directory;
        this.remote = remote;
        machine = new QueueStateMachine(history);
        mirror = Mirror.open(directory.resolve("leader"), remote.getUrl());
        submitter = createSubmitter("follower");
    }

    /** Returns the submitter of another coordinator, with an empty mirror. */
    BranchSubmitter createSubmitter(String name) throws IOException {
        Mirror ownMirror = Mirror.open(directory.resolve(name), remote.getUrl());
        return new BranchSubmitter(
                ownMirror,
                TargetAnalyzer.create(ownMirror, RepositoryConfig.of(remote.getUrl())),
                this,
                CommitOptions.DEFAULT,
                1_000,
                Clock.fixed(Instant.EPOCH, ZoneOffset.UTC));
    }

    static BranchRequest createRequest(String id, String ref) {
        return new BranchRequest(new ChangeId(id), ref, "mei", false);
    }

    SubmissionResult submitRef(String id, String ref) throws IOException {
        return submitter.submitBranch(createRequest(id, ref));
    }

    /** Submits {@code branch} with its name as the id. */
    AcceptedBranch submitBranch(String branch) throws IOException {
        assertThat(submitRef(branch, branch)).isEqualTo(new SubmissionResult.Accepted(new ChangeId(branch)));
        return getChange(branch);
    }

    AcceptedBranch submitNewBranch(String branch, String startPoint, Map<String, String> files) throws IOException {
        remote.createBranch(branch, startPoint, files);
        return submitBranch(branch);
    }

    synchronized AcceptedBranch getChange(String id) {
        return AcceptedBranch.fromSubmission(
                Objects.requireNonNull(machine.getSubmissions(QueueName.DEFAULT).findSubmission(new ChangeId(id))));
    }

    synchronized List<String> listDependencies(String id) {
        return Objects.requireNonNull(machine.getView().findPendingChange(new ChangeId(id))).getDependencies().stream()
                .map(PendingChange::toString)
                .toList();
    }

    Verdict getVerdict(String id) {
        return Objects.requireNonNull(findFinalChange(new ChangeId(id)))
                .outcome()
                .verdict();
    }

    List<String> listPinnedCommits() throws IOException {
        return remote.getRemoteGit()
                .runCommand("for-each-ref", "--format=%(objectname)", CommitPins.PREFIX)
                .output()
                .lines()
                .toList();
    }

    String pushToMainline(Map<String, String> files) throws IOException {
        String commit = remote.pushToMainline(files);
        observeMainline(List.of());
        return commit;
    }

    /** Lands a change as one squashed commit, and returns the paths that this commit modifies. */
    List<String> landChange(String id) throws IOException {
        AcceptedBranch change = getChange(id);
        ApplyResult result = new ChangeApplier(mirror)
                .applyChanges(
                        mirror.fetchMainline(),
                        List.of(new BuildRequest.TreeChange(
                                change.getId(), change.change().toPayload())),
                        0);
        assertThat(result.failure()).isNull();
        mirror.getRemoteGit().runCommand("push", Mirror.REMOTE, result.tip() + ":refs/heads/main");
        List<LandingIntent.Member> members = List.of(new LandingIntent.Member(change.getId(), result.tip()));
        intentsByTip.put(
                result.tip(), new LandingIntent(id, remote.resolveRevision(result.tip() + "^"), "", 0, members));
        observeMainline(members);
        return remote.getRemoteGit()
                .runCommand("diff-tree", "-r", "-z", "--name-only", "main^", "main")
                .splitFields();
    }

    @Override
    public OtherQueues readOtherQueues() {
        return OtherQueues.NONE;
    }

    @Override
    public boolean hasOpenRollback() {
        return false;
    }

    @Override
    public Set<ChangeId> listRewriteConflicts() {
        return Set.of();
    }

    @Override
    public void recordMainline() {
        assertDoesNotThrow(() -> observeMainline(List.of()));
    }

    private void observeMainline(List<LandingIntent.Member> landed) throws IOException {
        MainlineUpdate update = new MainlineUpdate(
                readSubmissionLog(null).mainlineCommit(),
                remote.resolveRevision("main"),
                false,
                List.of(),
                false,
                landed,
                List.of());
        assertThat(executeCommand(new MainlineCommand.UpdateMainline(
                        update, readSubmissionLog(null).nextSequence())))
                .isEmpty();
    }

    @Override
    public synchronized @Nullable FinalChange findFinalChange(ChangeId id) {
        return history.findChange(id);
    }

    @Override
    public synchronized ChangeId findAlias(ChangeId id) {
        return history.findAlias(id);
    }

    @Override
    public synchronized List<FinalChange> listRecentFinalChanges(int limit) {
        return Lists.reverse(finalIds).stream()
                .limit(limit)
                .map(id -> Objects.requireNonNull(history.findChange(id)))
                .toList();
    }

    @Override
    public synchronized Stream<FinalChange> streamLandedChanges() {
        return Lists.reverse(List.copyOf(history.getChanges())).stream()
                .filter(change -> change.outcome().isLanded());
    }

    @Override
    public Optional<LandingIntent> findIntent(String tipCommit) {
        return Optional.ofNullable(intentsByTip.get(tipCommit));
    }

    @Override
    public synchronized SubmissionLog.Read readSubmissionLog(SubmissionLog.Entry knownEntry) {
        return machine.getSubmissions(QueueName.DEFAULT).readSubmissionLog(knownEntry);
    }

    synchronized void restoreFromSnapshot() {
        machine = QueueStateMachine.restoreSnapshot(machine.createSnapshot(), history);
    }

    @Override
    public Optional<Rejection> executeCommand(Command command) {
        Callable<?> action = interleavedActions.poll();
        if (action != null) {
            assertDoesNotThrow(action::call);
        }
        return applyCommand(command);
    }

    private synchronized Optional<Rejection> applyCommand(Command command) {
        Transition transition = machine.applyCommand(timeMs, command);
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.ChangeResolved resolved) {
                finalIds.add(resolved.outcome().spec().id());
            }
        }

        return Optional.ofNullable(transition.rejection());
    }
}
