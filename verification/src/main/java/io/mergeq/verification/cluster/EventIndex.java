package io.mergeq.verification.cluster;

import com.google.common.primitives.Longs;
import io.mergeq.api.ChangeState;
import io.mergeq.api.QueueNames;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.SessionId;
import io.mergeq.verification.log.EventHandlers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The coordinators' event log, indexed by change and by build. A cursor is the number of an event, counted from 1. */
public final class EventIndex {
    /** The cursor of an event that the log does not contain. */
    public static final long NEVER = Long.MAX_VALUE;

    /** The events of one change. */
    public static final class ChangeEvents {
        long acceptedCursor = NEVER;
        long finalCursor = NEVER;
        public long lastDeferralCursor = NEVER;
        ChangeState state = ChangeState.PENDING;

        @Nullable
        LogEntry verdict;

        public ChangeState getStateAt(long timeMs) {
            return verdict != null && getTimeMs(verdict) <= timeMs ? state : ChangeState.PENDING;
        }

        /** Returns whether the change failed, with {@code build} as the evidence. */
        public boolean hasFailedOn(String build) {
            return verdict != null
                    && verdict.event() instanceof LogEvent.ChangeFailed failed
                    && build.equals(failed.build());
        }
    }

    /** The events of what holds one slot: a build, or the run of one of its jobs. */
    public static final class BuildEvents {
        public final LogEvent.BuildFunded funding;
        final long fundedCursor;
        final long fundedAtMs;
        /** The budget when the build was funded. */
        final int budget;

        @Nullable
        String job;

        public long cancelCursor = NEVER;
        public @Nullable String cancelReason;
        public long cancelledAtMs;
        public long releasedCursor = NEVER;
        public long releasedAtMs;
        public @Nullable String result;

        private BuildEvents(LogEvent.BuildFunded funding, long fundedCursor, long fundedAtMs, int budget) {
            this.funding = funding;
            this.fundedCursor = fundedCursor;
            this.fundedAtMs = fundedAtMs;
            this.budget = budget;
        }
    }

    /** The restore of a backup whose newest build has the number {@code lastBuildNumber}. */
    record Restore(long cursor, long timeMs, long lastBuildNumber) {}

    private final Map<String, ChangeEvents> changes = new LinkedHashMap<>();
    private final Map<String, BuildEvents> builds = new LinkedHashMap<>();
    private final Map<String, LogEvent.BuildFunded> buildsWithJobs = new HashMap<>();
    private final Map<String, String> passedRunsByBuild = new HashMap<>();
    private final Map<Map.Entry<String, ChangeState>, List<Long>> cursorsByNewState = new HashMap<>();
    private final NavigableMap<Long, Restore> restoresByTimeMs = new TreeMap<>();
    private final Map<String, Long> closingTimesMsBySession = new HashMap<>();
    private final Consumer<LogEvent> dispatcher = createDispatcher();
    private LogEntry lastEntry = new LogEntry(0, new LogEvent.Unknown());
    private long lastBuildNumber;
    private long lastCursor;
    private int budget;

    EventIndex() {}

    static long getTimeMs(LogEntry entry) {
        return Math.round(entry.timeS() * 1000);
    }

    void addEntry(LogEntry entry) {
        lastCursor++;
        lastEntry = entry;
        dispatcher.accept(entry.event());
    }

    private Consumer<LogEvent> createDispatcher() {
        return new EventHandlers()
                .addHandler(LogEvent.QueueInitialized.class, initialized -> budget = initialized.budget())
                .addHandler(LogEvent.BudgetChanged.class, changed -> budget = changed.budget())
                .addHandler(LogEvent.SessionOpened.class, opened -> {
                    if (SessionId.PREVIOUS_EPOCH.value().equals(opened.session())) {
                        restoresByTimeMs.put(
                                getTimeMs(lastEntry), new Restore(lastCursor, getTimeMs(lastEntry), lastBuildNumber));
                    }
                })
                .addHandler(
                        LogEvent.SessionClosed.class,
                        closed -> closingTimesMsBySession.put(closed.session(), getTimeMs(lastEntry)))
                .addHandler(LogEvent.ChangeAccepted.class, accepted -> {
                    changes.computeIfAbsent(accepted.change(), id -> new ChangeEvents()).acceptedCursor = lastCursor;
                    recordTransition(ChangeState.PENDING);
                })
                .addHandler(
                        LogEvent.FailureDeferred.class,
                        deferred -> getChange(deferred.change()).lastDeferralCursor = lastCursor)
                .addHandler(LogEvent.ChangeLanded.class, landed -> resolveChange(landed.change(), ChangeState.LANDED))
                .addHandler(LogEvent.ChangeFailed.class, failed -> resolveChange(failed.change(), ChangeState.FAILED))
                .addHandler(
                        LogEvent.ChangeCancelled.class,
                        cancelled -> resolveChange(cancelled.change(), ChangeState.CANCELLED))
                .addHandler(LogEvent.BuildFunded.class, funded -> {
                    lastBuildNumber = parseBuildNumber(funded.build());
                    builds.put(funded.build(), new BuildEvents(funded, lastCursor, getTimeMs(lastEntry), budget));
                })
                .addHandler(
                        LogEvent.BuildCancelRequested.class,
                        request -> recordCancelRequest(request.build(), request.reason()))
                .addHandler(
                        LogEvent.BuildFinished.class, finished -> recordRelease(finished.build(), finished.result()))
                .addHandler(LogEvent.JobStarted.class, this::addRun)
                .addHandler(
                        LogEvent.JobCancelRequested.class,
                        request -> recordCancelRequest(request.run(), request.reason()))
                .addHandler(LogEvent.JobFinished.class, finished -> {
                    recordRelease(finished.run(), finished.result());
                    if (finished.result().equals("passed")) {
                        passedRunsByBuild.put(finished.build(), finished.run());
                    }
                })
                .buildDispatcher(
                        LogEvent.ChangeMoved.class,
                        LogEvent.ChangeHeld.class,
                        LogEvent.ChangeReleased.class,
                        LogEvent.BuildsInvalidated.class,
                        LogEvent.ChangeSeparated.class,
                        LogEvent.FailuresDiscarded.class,
                        LogEvent.PassesRequired.class,
                        LogEvent.JobsRequired.class,
                        LogEvent.TargetFailed.class,
                        LogEvent.RunAdopted.class,
                        LogEvent.CiOutageChanged.class,
                        LogEvent.MainlineUpdated.class,
                        LogEvent.LandingBegun.class,
                        LogEvent.LandingAbandoned.class);
    }

    /** Returns an id under which a worker has run the tree of the passed {@code build}. */
    String getPassedRun(String build) {
        return passedRunsByBuild.getOrDefault(build, build);
    }

    /** The first run replaces its build, which no worker knows. */
    private void addRun(LogEvent.JobStarted run) {
        Optional.ofNullable(builds.remove(run.build()))
                .ifPresent(build -> buildsWithJobs.put(run.build(), build.funding));
        LogEvent.BuildFunded build = buildsWithJobs.get(run.build());
        if (build != null) {
            LogEvent.BuildFunded funding = new LogEvent.BuildFunded(
                    run.run(),
                    build.head(),
                    build.kind(),
                    build.assumesLanded(),
                    build.assumesNotLanded(),
                    run.session(),
                    run.worker(),
                    null,
                    build.members(),
                    null,
                    null);
            BuildEvents events = new BuildEvents(funding, lastCursor, getTimeMs(lastEntry), budget);
            events.job = run.job();
            builds.put(run.run(), events);
            lastBuildNumber = parseBuildNumber(run.run());
        }
    }

    private void recordCancelRequest(String id, @Nullable String reason) {
        findBuild(id).ifPresent(build -> {
            build.cancelCursor = lastCursor;
            build.cancelledAtMs = getTimeMs(lastEntry);
            build.cancelReason = reason;
        });
    }

    private void recordRelease(String id, String result) {
        findBuild(id).ifPresent(build -> {
            build.releasedCursor = lastCursor;
            build.releasedAtMs = getTimeMs(lastEntry);
            build.result = result;
        });
    }

    /** Returns the events of a change; every cursor is {@link #NEVER} if {@code id} was not accepted. */
    public ChangeEvents getChange(@Nullable String id) {
        return Objects.requireNonNullElseGet(changes.get(id), ChangeEvents::new);
    }

    public Optional<BuildEvents> findBuild(String id) {
        return Optional.ofNullable(builds.get(id));
    }

    public Collection<BuildEvents> getBuilds() {
        return builds.values();
    }

    /** Returns the restore that ended the epoch of {@code run}, if that epoch can have funded it after the backup. */
    Optional<Restore> findDiscardingRestore(BuildRun run) {
        long number = parseBuildNumber(run.build());
        long closedAtMs = closingTimesMsBySession.getOrDefault(run.session(), Long.MAX_VALUE);
        // A restore closes the sessions at the time of the backup, and its first leader then starts a further epoch.
        Restore closingRestore = restoresByTimeMs.get(closedAtMs);
        // The build numbers of the next epoch start at the time of the restore.
        return Optional.ofNullable(restoresByTimeMs.higherEntry(run.startMs()))
                .map(Map.Entry::getValue)
                .filter(restore -> number > restore.lastBuildNumber()
                        && number < restore.timeMs()
                        && (closedAtMs >= restore.timeMs()
                                || (closingRestore != null
                                        && closingRestore.lastBuildNumber() == restore.lastBuildNumber())));
    }

    /** Returns whether a slot was released because {@code run} had stopped, and not by the end of a session or a restore. */
    boolean isReleasedByReport(BuildEvents build, BuildRun run) {
        return run.result() != null
                && build.result != null
                && !build.result.equals("lost")
                && !restoresByTimeMs.containsKey(build.releasedAtMs);
    }

    /** Returns the landings in the order of the log. */
    public List<LogEntry> listLandings() {
        return changes.values().stream()
                .filter(change -> change.state == ChangeState.LANDED)
                .sorted(Comparator.comparingLong(change -> change.finalCursor))
                .map(change -> Objects.requireNonNull(change.verdict))
                .toList();
    }

    long getLastCursor() {
        return lastCursor;
    }

    /** Counts the changes of {@code queue}, or of {@link QueueNames#ALL}, that have entered {@code state} up to and including the event at {@code cursor}. */
    long countTransitions(String queue, ChangeState state, long cursor) {
        return Math.abs(Collections.binarySearch(getCursors(queue, state), cursor) + 1);
    }

    private void resolveChange(String id, ChangeState state) {
        ChangeEvents change = getChange(id);
        change.finalCursor = lastCursor;
        change.state = state;
        change.verdict = lastEntry;
        recordTransition(state);
    }

    private void recordTransition(ChangeState state) {
        getCursors(lastEntry.queue(), state).add(lastCursor);
        getCursors(QueueNames.ALL, state).add(lastCursor);
    }

    private List<Long> getCursors(String queue, ChangeState state) {
        return cursorsByNewState.computeIfAbsent(Map.entry(queue, state), unused -> new ArrayList<>());
    }

    /** Returns the number in a build id, or 0 if {@code id} is malformed. */
    private static long parseBuildNumber(String id) {
        return id.startsWith("b") ? Objects.requireNonNullElse(Longs.tryParse(id.substring(1)), 0L) : 0;
    }
}
