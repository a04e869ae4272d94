package io.mergeq.coordinator.logs;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.grpc.Status;
import io.mergeq.config.WorkerCredential;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.rpc.WorkerAuthenticator;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.SessionId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/**
 * Decides whether a worker's credential may supply a build's log. The ledger forgets a build's session when it releases
 * the slot, which often precedes the upload, so the sessions of finished builds come from the event log. Thread-safe.
 */
final class BuildOwnership {
    /** At the scale target, this many events span more than the five minutes for which a worker repeats an upload. */
    private static final int MAX_EVENT_COUNT = 100_000;

    private static final int EVENTS_PER_READ = 1_000;

    private final QueueService service;
    private final Cache<BuildId, SessionId> finishedSessions =
            CacheBuilder.newBuilder().maximumSize(MAX_EVENT_COUNT).build();
    private final Cache<BuildId, BuildId> parentsByRun =
            CacheBuilder.newBuilder().maximumSize(MAX_EVENT_COUNT).build();
    private long lastSequence;

    /** How the caller relates to a build. */
    enum Relation {
        OWNS_RUNNING_BUILD,
        OWNS_FINISHED_BUILD,
        /** The build belongs to another session, has not been started, or finished long ago. */
        NONE
    }

    BuildOwnership(QueueService service) {
        this.service = service;
    }

    /** Blocks for a few seconds at most, and throws a {@link io.grpc.StatusRuntimeException} without a quorum. */
    Relation findCallerRelation(BuildId id) {
        WorkerCredential caller = WorkerAuthenticator.getCaller();
        try {
            Optional<SessionId> running = service.readState(
                            view -> Optional.ofNullable(view.getLedger().findChargedBuild(id))
                                    .map(Build::getSpec))
                    .join()
                    .map(this::recordParent)
                    .map(BuildSpec::session);
            Optional<SessionId> session = running.isPresent() ? running : findFinishedSession(id);
            if (session.isEmpty() || !caller.ownsSession(session.get().value())) {
                return Relation.NONE;
            }
            return running.isPresent() ? Relation.OWNS_RUNNING_BUILD : Relation.OWNS_FINISHED_BUILD;
        } catch (CompletionException | CursorExpiredException e) {
            throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
        }
    }

    /** Returns the build of {@code run}, if that is the run of a job for which {@link #findCallerRelation} found a session. */
    Optional<BuildId> findParent(BuildId run) {
        return Optional.ofNullable(parentsByRun.getIfPresent(run));
    }

    private BuildSpec recordParent(BuildSpec spec) {
        if (spec.parent() != null) {
            parentsByRun.put(spec.id(), spec.parent());
        }
        return spec;
    }

    private synchronized Optional<SessionId> findFinishedSession(BuildId id) throws CursorExpiredException {
        HistoryReader history = service.getHistory();
        long endSequence = history.getLastEventSequence();
        lastSequence =
                Math.max(lastSequence, Math.max(history.getFirstEventSequence() - 1, endSequence - MAX_EVENT_COUNT));
        while (lastSequence < endSequence) {
            List<LoggedEvent> events = history.readEvents(lastSequence, EVENTS_PER_READ);
            for (LoggedEvent logged : events) {
                if (logged.event() instanceof QueueEvent.BuildFinished finished) {
                    finishedSessions.put(finished.build().id(), finished.build().session());
                } else if (logged.event() instanceof QueueEvent.JobUpdated updated) {
                    finishedSessions.put(
                            updated.run().spec().id(),
                            recordParent(updated.run().spec()).session());
                }
            }
            lastSequence = events.isEmpty() ? endSequence : lastSequence + events.size();
        }
        return Optional.ofNullable(finishedSessions.getIfPresent(id));
    }
}
