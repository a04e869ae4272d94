package io.mergeq.cli.verify;

import io.mergeq.api.ChangeState;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.SessionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The coordinators' event log, indexed by change and by build. A cursor is the number of an event, counted from 1. */
public final class EventIndex {
    /** The cursor of an event that the log does not contain. */
    public static final long NEVER = Long.MAX_VALUE;

    /** The events of one change. */
    public static final class ChangeEvents {
        long acceptedCursor = NEVER;
        long finalCursor = NEVER;
        ChangeState state = ChangeState.PENDING;

        @Nullable
        LogEntry verdict;

        public ChangeState getStateAt(long timeMs) {
            return verdict != null && getTimeMs(verdict) <= timeMs ? state : ChangeState.PENDING;
        }
    }

    /** The events of one build. */
    public static final class BuildEvents {
        public final LogEvent.BuildFunded funding;
        final long fundedCursor;
        final long fundedAtMs;
        /** The budget when the build was funded. */
        final int budget;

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

        /** Returns whether the slot was released because {@code run} had stopped, rather than by the end of its session. */
        boolean isReleasedByReportOf(BuildRun run) {
            return run.result() != null && result != null && !result.equals("lost");
        }
    }

    private final Map<String, ChangeEvents> changes = new LinkedHashMap<>();
    private final Map<String, BuildEvents> builds = new LinkedHashMap<>();
    private final Map<ChangeState, List<Long>> cursorsByNewState = new EnumMap<>(ChangeState.class);
    private final NavigableSet<Long> restoreTimesMs = new TreeSet<>();
    private long lastCursor;
    private int budget;

    EventIndex() {}

    static long getTimeMs(LogEntry entry) {
        return Math.round(entry.timeS() * 1000);
    }

    void addEntry(LogEntry entry) {
        lastCursor++;
        LogEvent event = entry.event();
        if (event instanceof LogEvent.QueueInitialized initialized) {
            budget = initialized.budget();
        } else if (event instanceof LogEvent.BudgetChanged changed) {
            budget = changed.budget();
        } else if (event instanceof LogEvent.SessionOpened opened
                && SessionId.PREVIOUS_EPOCH.value().equals(opened.session())) {
            restoreTimesMs.add(getTimeMs(entry));
        } else if (event instanceof LogEvent.ChangeAccepted accepted) {
            changes.computeIfAbsent(accepted.change(), id -> new ChangeEvents()).acceptedCursor = lastCursor;
            getCursors(ChangeState.PENDING).add(lastCursor);
        } else if (event instanceof LogEvent.ChangeLanded landed) {
            resolveChange(landed.change(), ChangeState.LANDED, entry);
        } else if (event instanceof LogEvent.ChangeFailed failed) {
            resolveChange(failed.change(), ChangeState.FAILED, entry);
        } else if (event instanceof LogEvent.ChangeCancelled cancelled) {
            resolveChange(cancelled.change(), ChangeState.CANCELLED, entry);
        } else if (event instanceof LogEvent.BuildFunded funded) {
            builds.put(funded.build(), new BuildEvents(funded, lastCursor, getTimeMs(entry), budget));
        } else if (event instanceof LogEvent.BuildCancelRequested request) {
            findBuild(request.build()).ifPresent(build -> {
                build.cancelCursor = lastCursor;
                build.cancelledAtMs = getTimeMs(entry);
                build.cancelReason = request.reason();
            });
        } else if (event instanceof LogEvent.BuildFinished finished) {
            findBuild(finished.build()).ifPresent(build -> {
                build.releasedCursor = lastCursor;
                build.releasedAtMs = getTimeMs(entry);
                build.result = finished.result();
            });
        }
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

    /** Returns whether the restore of a backup discarded the funding or the report of {@code run}. */
    boolean isDiscardedByRestore(BuildRun run) {
        BuildEvents build = builds.get(run.build());
        return build == null
                ? restoreTimesMs.higher(run.startMs()) != null
                : ("cancelled".equals(build.result) && restoreTimesMs.contains(build.releasedAtMs));
    }

    List<LogEntry> listLandings() {
        return changes.values().stream()
                .filter(change -> change.state == ChangeState.LANDED)
                .map(change -> Objects.requireNonNull(change.verdict))
                .toList();
    }

    long getLastCursor() {
        return lastCursor;
    }

    /** Counts the changes that have entered {@code state} up to and including the event at {@code cursor}. */
    long countTransitions(ChangeState state, long cursor) {
        return Math.abs(Collections.binarySearch(getCursors(state), cursor) + 1);
    }

    private void resolveChange(String id, ChangeState state, LogEntry entry) {
        ChangeEvents change = getChange(id);
        change.finalCursor = lastCursor;
        change.state = state;
        change.verdict = entry;
        getCursors(state).add(lastCursor);
    }

    private List<Long> getCursors(ChangeState state) {
        return cursorsByNewState.computeIfAbsent(state, unused -> new ArrayList<>());
    }
}
