package io.mergeq.coordinator.landing;

import io.mergeq.config.ConfigException;
import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineUpdate;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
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
    private @Nullable String inspectedCommit;

    public MainlineRecorder(
            LandingQueue queue,
            Mirror mirror,
            MainlineInspector inspector,
            LandingOptions options,
            LandingGuard guard) {
        this(queue, new GitLandingRepository(mirror, inspector, options), guard);
    }

    MainlineRecorder(LandingQueue queue, LandingRepository repository, LandingGuard guard) {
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

    /** Follows the claim of the fence. Records the predecessor's last landings, or that none remains to be recorded. */
    void recordFence(LandingState state) throws GitException {
        String tip = repository.fetchMainline();
        if (tip.equals(state.commit())) {
            queue.executeCommand(new MainlineCommand.RecordFence(state.epoch(), tip));
        } else {
            recordTip(state, tip);
        }
    }

    /** Records the move to the fetched {@code tip}. If the queue keeps changing, a later step repeats it. */
    void recordTip(LandingState state, String tip) throws GitException {
        String oldCommit = state.commit();
        if (oldCommit == null) {
            commitUpdate(new MainlineUpdate(null, tip, false, List.of(), false, List.of(), List.of()), 0);
            return;
        }
        guard.checkMove(oldCommit, tip);
        UndecidedChanges initialChanges = queue.readState(MainlineRecorder::readUndecidedChanges);
        LandingRepository.UpdateFactory inspection =
                repository.inspectUpdate(oldCommit, tip, initialChanges.submissions());
        if (initialChanges.nextSequence() > 0) {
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
                            changes.nextSequence())) {
                return;
            }
        }
    }

    /**
     * Returns whether the queue already requires the jobs of its recorded {@code tip}, and otherwise records them. It throws while
     * they cannot be recorded, so that nothing lands without them: a {@link ConfigException} if their file is invalid.
     */
    boolean synchronizeJobs(LandingState state, String tip) throws GitException {
        List<RequiredJob> jobs = repository.readJobs(tip);
        if (jobs.equals(state.jobs())) {
            return true;
        }
        MainlineCommand command = new MainlineCommand.RequireJobs(tip, jobs);
        if (RulesVersion.findRejection(command, state.rulesVersion()) != null) {
            throw new GitException(
                    "nothing lands until every coordinator is upgraded, because the mainline has " + JobFile.PATH);
        }
        queue.executeCommand(command);
        return false;
    }

    /** Completes {@code intent} together with its edit of the jobs, so that no change fails on the results of the old ones. */
    void recordLanding(LandingState state, LandingIntent intent) {
        List<MainlineCommand> commands = new ArrayList<>(List.of(new MainlineCommand.CompleteLanding(intent.id())));
        try {
            List<RequiredJob> jobs = repository.readJobs(intent.getTipCommit());
            MainlineCommand requirement = new MainlineCommand.RequireJobs(intent.getTipCommit(), jobs);
            if (!jobs.equals(state.jobs()) && RulesVersion.findRejection(requirement, state.rulesVersion()) == null) {
                commands.add(requirement);
            }
        } catch (ConfigException | GitException e) {
            // The next synchronizeJobs reports it, and nothing lands before that succeeds.
            LOGGER.debug("Cannot read the jobs of {}", intent.getTipCommit(), e);
        }
        queue.executeCommands(commands);
    }

    private boolean commitUpdate(MainlineUpdate update, long expectedSequence) {
        boolean accepted = queue.executeCommand(
                new MainlineCommand.UpdateMainline(update, expectedSequence, /* landsWithoutBuild= */ true));
        if (accepted) {
            LOGGER.info("The mainline {} {}", update.rewritten() ? "was rewritten to" : "is at", update.commit());
            inspectedCommit = update.commit();
        }
        return accepted;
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
