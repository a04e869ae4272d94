package io.mergeq.coordinator.landing;

import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.GitException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a restored change whose commit the remote has pruned, because its pin was deleted after the backup. A worker cannot
 * tell that from a lagging mirror of the remote, and would retry each build for minutes.
 */
final class PrunedCommitCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(PrunedCommitCheck.class);
    private static final int MAX_CHANGES_PER_STEP = 10;

    private final LandingQueue queue;
    private final LandingRepository repository;

    /** The unchecked changes among those that were pending at the first step. It is null before that step. */
    private @Nullable Set<ChangeId> uncheckedIds;

    PrunedCommitCheck(LandingQueue queue, LandingRepository repository) {
        this.queue = queue;
        this.repository = repository;
    }

    /** Checks some changes without dependencies, and returns whether it has failed one. */
    boolean failPrunedChanges(LandingState state, String tip) {
        if (state.epoch() == 0) {
            return false;
        }
        if (uncheckedIds == null) {
            uncheckedIds = new HashSet<>(queue.<List<ChangeId>>readState((view, submissions) ->
                    view.getPendingChanges().stream().map(PendingChange::getId).toList()));
        }
        Set<ChangeId> ids = uncheckedIds;
        if (ids.isEmpty()) {
            return false;
        }
        List<Submission> changes = queue.readState((view, submissions) -> {
            ids.removeIf(id -> view.findUndecidedChange(id) == null);
            return view.getPendingChanges().stream()
                    .filter(change -> ids.contains(change.getId())
                            && !change.hasDependencies()
                            && !view.isLandingPausedFor(change))
                    .limit(MAX_CHANGES_PER_STEP)
                    .map(change -> submissions.apply(change.getId()))
                    .toList();
        });
        boolean hasFailed = false;
        for (Submission change : changes) {
            ids.remove(change.spec().id());
            hasFailed |= failIfPruned(change, tip);
        }
        return hasFailed;
    }

    private boolean failIfPruned(Submission change, String tip) {
        ChangeId id = change.spec().id();
        ApplyResult.Failure failure;
        try {
            failure = repository
                    .createCommits(tip, List.of(change), ChangeApplier.TRIAL_TIME_S)
                    .failure();
        } catch (GitException | RuntimeException | StackOverflowError e) {
            // The change's builds or its landing report a lasting error.
            LOGGER.warn("Cannot check the commit of change {}: {}", id, e.toString());
            return false;
        }
        return failure != null
                && failure.isCommitMissing()
                && queue.executeCommand(
                        new MainlineCommand.RejectChange(id, tip, FailureReason.MERGE_CONFLICT, failure.message()));
    }
}
