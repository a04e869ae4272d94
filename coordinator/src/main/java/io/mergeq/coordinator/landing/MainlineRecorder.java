package io.mergeq.coordinator.landing;

import io.mergeq.config.ConfigException;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the queue about moves of the mainline that no intent made. Its commands are compare-and-swaps, so several may run. */
public final class MainlineRecorder {
    private static final int MAX_COMMANDS_PER_INSPECTION = 20;
    private static final Logger LOGGER = LoggerFactory.getLogger(MainlineRecorder.class);

    private final LandingQueue queue;
    private final LandingRepository repository;
    private final LandingGuard guard;
    private final RollbackDetector rollbacks;
    private final RollbackRepair repair;
    private @Nullable String inspectedCommit;

    public MainlineRecorder(
            LandingQueue queue,
            Mirror mirror,
            MainlineInspector inspector,
            LandingOptions options,
            LandingGuard guard) {
        this(
                queue,
                new GitLandingRepository(mirror, inspector, options),
                guard,
                () -> UUID.randomUUID().toString());
    }

    MainlineRecorder(LandingQueue queue, LandingRepository repository, LandingGuard guard, Supplier<String> intentIds) {
        this.rollbacks = new RollbackDetector(queue, repository, guard);
        this.repair = new RollbackRepair(repository, guard, intentIds);
        this.guard = guard;
        this.queue = queue;
        this.repository = repository;
    }

    /** Returns whether the queue is at {@code tip}, and its rewrite conflicts have been checked against it. */
    boolean isRecorded(LandingState state, String tip) {
        return tip.equals(state.commit()) && (state.rewriteConflicts().isEmpty() || tip.equals(inspectedCommit));
    }

    /** Returns the changes that are held because they conflict with a force-push. Any thread may call it. */
    public Set<ChangeId> listRewriteConflicts() {
        return queue.readState(LandingState::readState).rewriteConflicts();
    }

    /** Records a direct push without waiting for the lander, unless an intent is open. Any thread may call it. */
    public synchronized void recordRemoteTip() throws GitException {
        // The fetch follows the read, so that an older tip is not taken for a rewrite.
        LandingState state = queue.readState(LandingState::readState);
        if (state.fenceEpoch() != state.epoch()) {
            guard.recordRemovedLandings();
        }
        if (state.intent() == null) {
            String tip = repository.fetchMainline();
            if (!tip.equals(state.commit())) {
                recordTip(state, tip);
            }
        }
    }

    /** Pushes the commits that the remote has lost, if an operator has asked for it. Any thread may call it. */
    public void pushLostCommits(long timeS) throws GitException {
        LandingState state = queue.readState(LandingState::readState);
        if (state.rollback() != null) {
            repair.tryPushLostCommits(state, repository.fetchMainline(), timeS);
        }
    }

    /** Takes one step toward the end of the open rollback. Returns false if that needs an operator, the remote or another coordinator. */
    boolean resolveRollback(LandingState state, long timeS) throws GitException {
        String tip = repository.fetchMainline();
        RollbackDetector.Result result = recordTip(state, tip);
        return result == RollbackDetector.Result.CURRENT
                || (result == RollbackDetector.Result.ROLLED_BACK && repair.tryPushLostCommits(state, tip, timeS));
    }

    /** Like {@link #recordTip}, but throws if {@code tip} is outdated, so that the lander backs off. */
    void followTip(LandingState state, String tip) throws GitException {
        if (recordTip(state, tip) == RollbackDetector.Result.OUTDATED_READ) {
            throw new GitException(
                    "a fetch returned " + tip + ", but a push finds other refs, so a replica of the remote lags");
        }
    }

    /** Follows the claim of the fence. Records the predecessor's last landings, or that none remains to be recorded. */
    void recordFence(LandingState state) throws GitException {
        String oldCommit = state.commit();
        // A deleted branch has no landings to record, and its changes can be cancelled only after this command.
        String tip = oldCommit != null && guard.isBranchDeleted() ? oldCommit : repository.fetchMainline();
        if (tip.equals(state.commit())) {
            long position = state.supportsPositions() ? guard.readFencePosition() : 0;
            queue.executeCommand(new MainlineCommand.RecordFence(state.epoch(), tip, position));
        } else {
            followTip(state, tip);
        }
    }

    /** Records the move to the fetched {@code tip}, or a rollback. If the queue keeps changing, a later step repeats it. */
    private RollbackDetector.Result recordTip(LandingState state, String tip) throws GitException {
        String oldCommit = state.commit();
        if (oldCommit == null) {
            commitUpdate(new MainlineUpdate(null, tip, false, List.of(), false, List.of(), List.of()), 0, List.of());
            return RollbackDetector.Result.CURRENT;
        }
        guard.checkMove(oldCommit, tip);
        RollbackDetector.Result result = rollbacks.checkTip(state, oldCommit, tip);
        if (result == RollbackDetector.Result.CURRENT
                && !isRecorded(state, tip)
                && adoptPredecessorPosition(state, oldCommit)) {
            recordMove(state, oldCommit, tip);
        }
        return result;
    }

    /**
     * A recorded move raises the log's position. A new epoch therefore first records its predecessor's, which shows whether the log
     * has lost entries. Returns false if the queue has left {@code oldCommit}.
     */
    private boolean adoptPredecessorPosition(LandingState state, String oldCommit) throws GitException {
        long position =
                state.fenceEpoch() != state.epoch() && state.supportsPositions() ? guard.readFencePosition() : 0;
        return position <= state.position()
                || queue.executeCommand(new MainlineCommand.RecordFence(state.fenceEpoch(), oldCommit, position));
    }

    private void recordMove(LandingState state, String oldCommit, String tip) throws GitException {
        UndecidedChanges initialChanges = queue.readState(MainlineRecorder::readUndecidedChanges);
        LandingRepository.UpdateFactory inspection =
                repository.inspectUpdate(oldCommit, tip, initialChanges.submissions());
        // The repository was identified before the rollback to this tip was opened.
        if (initialChanges.nextSequence() > 0
                && (state.rollback() == null || !state.rollback().remoteCommit().equals(tip))) {
            repository.requireSameRepository(oldCommit, tip);
        }
        if (!oldCommit.equals(tip)) {
            repository.recordMove(oldCommit, tip, /* isUnseen= */ state.fenceEpoch() != state.epoch());
        }
        for (int count = 0; count < MAX_COMMANDS_PER_INSPECTION; count++) {
            UndecidedChanges changes = queue.readState(MainlineRecorder::readUndecidedChanges);
            if (!oldCommit.equals(changes.mainlineCommit())
                    || commitUpdate(
                            inspection.createUpdate(changes.submissions(), state.rewriteConflicts()),
                            changes.nextSequence(),
                            state.rulesVersion() >= RulesVersion.V6
                                    ? inspection.rebaseChanges(changes.submissions())
                                    : List.of())) {
                return;
            }
        }
    }

    /**
     * Returns whether the queue already requires the jobs of its recorded {@code tip}, and otherwise records them. It throws while
     * they cannot be recorded, so that nothing lands without them: a {@link ConfigException} if their file is invalid.
     */
    boolean synchronizeJobs(LandingState state, String tip) throws GitException {
        List<MainlineCommand> commands = createJobCommands(state, tip);
        commands.forEach(queue::executeCommand);
        return commands.isEmpty();
    }

    /** Returns the commands after which the queue requires the jobs of {@code tip}. */
    private List<MainlineCommand> createJobCommands(LandingState state, String tip) throws GitException {
        List<MainlineCommand> commands = new ArrayList<>();
        state.checks()
                .createUpdate(repository.getCiChecks())
                .filter(update -> CommandVersions.findRejection(update, state.rulesVersion()) == null)
                .ifPresent(commands::add);
        List<RequiredJob> jobs = JobFile.addBuildCommand(
                repository.readJobs(tip),
                () -> queue.readState((view, submissions) ->
                        Optional.ofNullable(view.getSettings().overrides().buildCommand())));
        if (!jobs.equals(state.jobs())) {
            MainlineCommand requirement = new MainlineCommand.RequireJobs(tip, jobs);
            if (CommandVersions.findRejection(requirement, state.rulesVersion()) != null) {
                throw new GitException("nothing lands until every coordinator is upgraded, because "
                        + (jobs.stream().anyMatch(RequiredJob::runsOnTeamCi)
                                ? "builds need checks of the team's CI"
                                : "the mainline has " + JobFile.PATH));
            }
            commands.add(requirement);
        }
        return commands;
    }

    /**
     * Completes {@code intent} together with its edit of the jobs, so that no change fails on the results of the old ones.
     *
     * @param isLost whether the mainline lacks the commits. The same log entry then opens a rollback, so that no read confirms them
     */
    void recordLanding(LandingState state, LandingIntent intent, boolean isLost) throws GitException {
        Optional<MainlineCommand> rollback = isLost && state.supportsPositions()
                ? rollbacks.createRollbackOfIntent(intent, state.changes())
                : Optional.empty();
        List<MainlineCommand> commands = new ArrayList<>(ContainerRebases.createCommands(queue, repository, intent));
        commands.add(new MainlineCommand.CompleteLanding(intent.id()));
        rollback.ifPresent(commands::add);
        try {
            commands.addAll(createJobCommands(state, intent.getTipCommit()));
        } catch (ConfigException | GitException e) {
            // The next synchronizeJobs reports it, and nothing lands before that succeeds.
            LOGGER.debug("Cannot read the jobs of {}", intent.getTipCommit(), e);
        }
        queue.executeCommands(commands);
    }

    /** The same log entry replaces the diffs of the {@code rebased} changes, so that none is built with a part that has landed. */
    private boolean commitUpdate(MainlineUpdate update, long expectedSequence, List<AcceptedBranch> rebased) {
        List<MainlineCommand> commands = new ArrayList<>();
        commands.add(new MainlineCommand.UpdateMainline(update, expectedSequence, /* landsWithoutBuild= */ true));
        rebased.forEach(change -> commands.add(
                new MainlineCommand.RebaseAfterUpdate(change.getId(), update.commit(), change.toPayload())));
        boolean accepted = rebased.isEmpty() ? queue.executeCommand(commands.get(0)) : commitRebases(commands, update);
        if (accepted) {
            LOGGER.info("The mainline {} {}", update.rewritten() ? "was rewritten to" : "is at", update.commit());
            inspectedCommit = update.commit();
        }
        return accepted;
    }

    /** Commits {@code commands}, and returns whether the queue is then at the commit of {@code update}. */
    private boolean commitRebases(List<MainlineCommand> commands, MainlineUpdate update) {
        queue.executeCommands(commands);
        return queue.readState(
                (view, submissions) -> update.commit().equals(view.getMainline().getCommit()));
    }

    private record UndecidedChanges(
            List<Submission> submissions,
            long nextSequence,
            @Nullable String mainlineCommit) {}

    private static UndecidedChanges readUndecidedChanges(
            QueueView queue, Function<ChangeId, Submission> submissionsById) {
        return new UndecidedChanges(
                queue.getPendingAndHeldChanges().stream()
                        .map(PendingChange::getId)
                        .map(submissionsById)
                        .toList(),
                queue.getNextSequence(),
                queue.getMainline().getCommit());
    }
}
