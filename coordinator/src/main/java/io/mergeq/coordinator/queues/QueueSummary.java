package io.mergeq.coordinator.queues;

import io.mergeq.config.LandingConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.landing.FenceRefresher;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.MainlineView;
import io.mergeq.core.state.QueueView;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a queue's services run, and with which values.
 *
 * @param hasWork whether it has a change, a run, an intent or a rollback
 * @param needsLeader whether the leader has a duty although there may be no work, such as recording the first commit
 * @param needsCi whether it has a job or a run on the team's CI
 */
record QueueSummary(
        QueueName name,
        QueueSettings settings,
        long firstSequence,
        long controlVersion,
        int rulesVersion,
        @Nullable String commit,
        boolean hasLanded,
        boolean hasWork,
        boolean needsLeader,
        boolean hasRemoteError,
        boolean needsCi) {
    /** Stands for the default queue until the state has been read. */
    static final QueueSummary INITIAL = new QueueSummary(
            QueueName.DEFAULT, QueueSettings.INITIAL, 0, 0, 0, null, false, false, false, false, false);

    static QueueSummary fromView(QueueView queue) {
        MainlineView mainline = queue.getMainline();
        boolean hasRemoteError = mainline.getRemoteError() != null;
        boolean needsRemote = mainline.getCommit() == null
                || queue.getControls().fenceEpoch() != queue.getCluster().getEpoch()
                || (FenceRefresher.coversChanges(queue) && mainline.getFencePosition() < mainline.getPosition());
        return new QueueSummary(
                queue.getName(),
                queue.getSettings(),
                queue.getFirstSequence(),
                queue.getControlVersion(),
                queue.getRulesVersion(),
                mainline.getCommit(),
                queue.getFinalCount(FinalState.LANDED) > 0,
                queue.countPendingAndHeldChanges() > 0
                        || !queue.getLedger().getRuns().isEmpty()
                        || mainline.getIntent() != null
                        || mainline.getRollbacks().openRollback() != null,
                mainline.getBreakage() != null
                        // No queue builds before the adoption, so an earlier error must not end the attempts.
                        || queue.getLedger().getCi().adoption() == CiLedger.Adoption.BLOCKING
                        || (needsRemote && !hasRemoteError),
                hasRemoteError,
                queue.getLedger().getJobs().usesTeamCi()
                        || !queue.getLedger().listCiRuns().isEmpty());
    }

    /** Returns whether the services that were started for this summary are right for a queue of its name with these values. */
    boolean hasSameServices(QueueSettings other, long otherFirstSequence) {
        return firstSequence == otherFirstSequence
                && settings.hasSameMainline(other)
                && settings.usesDefaultRefs() == other.usesDefaultRefs()
                && settings.usesCodeHost() == other.usesCodeHost()
                && settings.usesRepositoryFile() == other.usesRepositoryFile()
                && Objects.equals(
                        settings.overrides().mergeMethod(), other.overrides().mergeMethod())
                && Objects.equals(
                        settings.overrides().targetCommand(), other.overrides().targetCommand());
    }

    RepositoryConfig applyOverrides(RepositoryConfig repository) {
        QueueOverrides overrides = settings.overrides();
        return repository.withQueueValues(
                Optional.ofNullable(overrides.mergeMethod())
                        .map(LandingConfig.MergeMethod::parse)
                        .orElse(repository.landing().mergeMethod()),
                Optional.ofNullable(overrides.targetCommand())
                        .or(repository::targetCommand)
                        .filter(command -> !command.isEmpty()));
    }
}
