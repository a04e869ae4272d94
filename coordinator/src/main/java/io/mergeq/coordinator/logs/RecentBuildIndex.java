package io.mergeq.coordinator.logs;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import java.util.List;
import java.util.Optional;

/** Finds in the local event log what the ledger forgets when a build ends. It needs no leader. Thread-safe. */
final class RecentBuildIndex {
    /** At the scale target, this many events span more than the five minutes for which a worker repeats an upload. */
    private static final int MAX_EVENT_COUNT = 100_000;

    private static final int EVENTS_PER_READ = 1_000;

    private final QueueService service;
    private final Cache<BuildId, Owner> owners = createCache();
    private final Cache<BuildId, FinishedRun> latestRunsByBuild = createCache();
    private final Cache<BuildId, BuildId> decidingRunsByBuild = createCache();
    private long lastSequence;

    /**
     * The session that ran a build or the run of a job.
     *
     * @param parent the build of a run
     */
    record Owner(SessionId session, Optional<BuildId> parent) {
        static Owner of(BuildSpec build) {
            return new Owner(build.session(), Optional.empty());
        }

        static Owner of(RunSpec run) {
            return new Owner(run.session(), run.job() == null ? Optional.empty() : Optional.of(run.build()));
        }
    }

    private record FinishedRun(BuildId id, BuildResult result) {}

    RecentBuildIndex(QueueService service) {
        this.service = service;
    }

    Optional<Owner> findOwner(BuildId id) throws CursorExpiredException {
        indexNewEvents();
        return Optional.ofNullable(owners.getIfPresent(id));
    }

    /** Returns the run of the job whose result became that of {@code build}, once that has finished. */
    Optional<BuildId> findDecidingRun(BuildId build) throws CursorExpiredException {
        indexNewEvents();
        return Optional.ofNullable(decidingRunsByBuild.getIfPresent(build));
    }

    private synchronized void indexNewEvents() throws CursorExpiredException {
        HistoryReader history = service.getHistory();
        long endSequence = history.getLastEventSequence();
        lastSequence =
                Math.max(lastSequence, Math.max(history.getFirstEventSequence() - 1, endSequence - MAX_EVENT_COUNT));
        while (lastSequence < endSequence) {
            List<LoggedEvent> events = history.readEvents(lastSequence, EVENTS_PER_READ);
            events.forEach(logged -> indexEvent(logged.event()));
            lastSequence = events.isEmpty() ? endSequence : lastSequence + events.size();
        }
    }

    private void indexEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFinished finished) {
            BuildId build = finished.build().id();
            owners.put(build, Owner.of(finished.build()));
            FinishedRun run = latestRunsByBuild.asMap().remove(build);
            // A build can be cancelled while its other jobs wait for slots.
            if (run != null
                    && (run.result() != BuildResult.PASSED || finished.report().result() == BuildResult.PASSED)) {
                decidingRunsByBuild.put(build, run.id());
            }
        } else if (event instanceof QueueEvent.JobUpdated updated) {
            RunSpec run = updated.run().spec();
            BuildResult result = updated.run().result();
            owners.put(run.id(), Owner.of(run));
            if (result != null) {
                latestRunsByBuild.put(run.build(), new FinishedRun(run.id(), result));
            }
        }
    }

    private static <V> Cache<BuildId, V> createCache() {
        return CacheBuilder.newBuilder().maximumSize(MAX_EVENT_COUNT).build();
    }
}
