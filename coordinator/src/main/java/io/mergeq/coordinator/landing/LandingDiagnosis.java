package io.mergeq.coordinator.landing;

import io.mergeq.coordinator.landing.FailureIsolation.Blocking;
import io.mergeq.coordinator.landing.FailureIsolation.Evidence;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.PendingChange;
import io.mergeq.git.GitException;
import io.mergeq.git.ResourceErrors;
import io.mergeq.git.landing.IntentOutcome;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a failed step of a landing with other content, to tell an error of one change from an outage. */
record LandingDiagnosis(LandingQueue queue, LandingRepository repository, FailureIsolation isolation) {
    /** How many other changes are offered as probes after each failure of a single change. */
    private static final int PROBE_CHANGE_COUNT = 2;

    private static final Logger LOGGER = LoggerFactory.getLogger(LandingDiagnosis.class);

    /** Here and below, {@code changes} are the ids of the attempt's units. */
    Evidence diagnosePreparation(String tip, List<ChangeId> changes, long commitTimeS, Throwable error) {
        if (ResourceErrors.isResourceError(error)) {
            return Evidence.RESOURCE_ERROR;
        }
        try {
            if (changes.size() == 1 && repository.canCreateCommit(tip, readProbeChanges(changes.get(0)), commitTimeS)) {
                return Evidence.UNPREPARED;
            }
        } catch (GitException | RuntimeException | StackOverflowError e) {
            LOGGER.warn("The probes for {} failed: {}", changes, describeError(e));
        }
        return Evidence.NONE;
    }

    Evidence diagnosePush(LandingIntent intent, List<ChangeId> changes, IntentOutcome outcome) {
        if (outcome.kind() == IntentOutcome.Kind.RESOURCE_ERROR) {
            return Evidence.RESOURCE_ERROR;
        }
        try {
            if (outcome.kind() == IntentOutcome.Kind.DECLINED
                    || (changes.size() == 1 && repository.isDeclinedUnlike(intent, readProbeChanges(changes.get(0))))) {
                return Evidence.DECLINED;
            }
        } catch (GitException | RuntimeException e) {
            LOGGER.warn("The probes for {} failed: {}", changes, describeError(e));
        }
        return outcome.suggestsOutage() ? Evidence.OUTAGE : Evidence.NONE;
    }

    /** Precedes the failure of the only member of {@code intent}, which a hook has declined. A probe that fails decides nothing. */
    boolean suggestsScannerOutage(LandingIntent intent) {
        try {
            return repository.suggestsScannerOutage(
                    intent, readProbeChanges(intent.getChanges().get(0)));
        } catch (GitException | RuntimeException e) {
            LOGGER.warn("The probes for {} failed: {}", intent.getChanges(), describeError(e));
            return true;
        }
    }

    /** Returns whether the change {@code id} blocks one that has no pending stack parent, and for which landing is not paused. */
    Blocking findBlocking(ChangeId id) {
        return queue.readState((view, submissions) -> {
            PendingChange change = view.findPendingChange(id);
            if (change == null
                    || change.getDependents().stream()
                            .allMatch(other -> other.getPendingParent() != null || view.isLandingPausedFor(other))) {
                return Blocking.NONE;
            }
            return change.isUrgent() || change.isPrioritized() ? Blocking.URGENT : Blocking.ORDINARY;
        });
    }

    /** Rethrows {@code error} if it comes from the queue or from an interrupt, because it then shows nothing about a change. */
    static String describeError(Throwable error) {
        if (error instanceof CompletionException queueError) {
            throw queueError;
        } else if (Thread.currentThread().isInterrupted()) {
            throw new CompletionException(error);
        } else if (error instanceof IOException) {
            return Objects.requireNonNullElse(error.getMessage(), error.toString());
        }
        LOGGER.error("A landing step failed", error);
        return error.toString();
    }

    /** Returns pending changes that need no other change's commit. Successive failures get different ones. */
    private List<Submission> readProbeChanges(ChangeId failedChange) {
        long offset = isolation.getAttemptCount() / FailureIsolation.REQUIRED_FAILURE_COUNT;
        return queue.readState((view, submissions) -> {
            List<ChangeId> ids = view.getPendingAndHeldChanges().stream()
                    .filter(change -> change.getSpec().parent() == null
                            || view.findUndecidedChange(change.getSpec().parent()) == null)
                    .map(PendingChange::getId)
                    .filter(id -> !id.equals(failedChange))
                    .toList();
            return IntStream.range(0, Math.min(PROBE_CHANGE_COUNT, ids.size()))
                    .mapToObj(index -> submissions.apply(ids.get((int) ((offset + index) % ids.size()))))
                    .toList();
        });
    }
}
