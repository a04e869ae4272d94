package io.mergeq.coordinator.lease;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.loop.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures, on every replica's own monotonic clock, how long each session has been suspected. A leader renews a suspected
 * session only after it has committed the end of the suspicion. The session's lease therefore counts from a heartbeat that
 * was sent before any replica applied the suspicion, and these timers stay valid across elections.
 *
 * <p>Leaders of earlier releases renew without that commit. Every timer therefore restarts unless the log shows that no
 * such leader has served: that is, at or after an entry without the flag, and after a term without entries.
 */
public final class SuspicionTimers {
    private final EventLoop loop;

    /** When this replica applied each suspicion that began after {@link #restartedAtMs}. */
    private final Map<SessionId, Long> suspectedAtMs = new HashMap<>();

    private long restartedAtMs;
    private long lastIndex;
    private long lastTerm;
    private boolean lastEntryHasFlag;

    public SuspicionTimers(EventLoop loop) {
        this.loop = loop;
    }

    /** Must precede the events of the entry at {@code index}. */
    public void observeEntry(long index, long term, boolean suspicionBlocksRenewal) {
        // A leader serves only after it has committed one entry of Raft's own, which the replica does not receive.
        long expectedIndex = lastIndex + (term == lastTerm ? 1 : 2);
        if (index != expectedIndex || !lastEntryHasFlag || !suspicionBlocksRenewal) {
            restartTimers();
        }
        lastIndex = index;
        lastTerm = term;
        lastEntryHasFlag = suspicionBlocksRenewal;
    }

    public void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.SessionSuspicionChanged changed
                && changed.session().suspected()) {
            suspectedAtMs.put(changed.session().id(), loop.getNowMs());
        } else if (event instanceof QueueEvent.SessionClosed closed) {
            suspectedAtMs.remove(closed.session().id());
        }
    }

    public void restartTimers() {
        suspectedAtMs.clear();
        restartedAtMs = loop.getNowMs();
    }

    /** Returns 0 until an entry of {@code leaderTerm} is applied, because only its index shows which terms preceded it. */
    public long getSuspectedDurationMs(WorkerSession session, long leaderTerm) {
        return session.suspected() && lastTerm == leaderTerm
                ? loop.getNowMs() - suspectedAtMs.getOrDefault(session.id(), restartedAtMs)
                : 0;
    }
}
