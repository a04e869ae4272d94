package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.util.ThreadId;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.jspecify.annotations.Nullable;

/** What one of SOFAJRaft's replicators is doing. See journal/bugs/k12-learner-stalls.md for the two ways in which it breaks. */
enum ReplicatorState {
    ABSENT,
    REPLICATING,
    /** It waits for the response to a snapshot installation. */
    INSTALLING,
    /** It has dropped its snapshot installation but still waits for the response, or it has lost its heartbeat timer. */
    BROKEN;

    private static final long MAX_HEARTBEAT_DELAY_MS = 30_000;

    static ReplicatorState readState(@Nullable ThreadId replicatorLock) {
        Object replicator = replicatorLock == null ? null : replicatorLock.lock();
        if (replicatorLock == null || replicator == null) {
            return ABSENT;
        }
        try {
            if (FieldUtils.readField(replicator, "heartbeatTimer", true) instanceof ScheduledFuture<?> timer
                    && timer.getDelay(TimeUnit.MILLISECONDS) < -MAX_HEARTBEAT_DELAY_MS) {
                return BROKEN;
            }
            if (FieldUtils.readField(replicator, "reader", true) != null) {
                return INSTALLING;
            }
            return FieldUtils.readField(replicator, "state", true) == Replicator.State.Snapshot ? BROKEN : REPLICATING;
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot read the state of " + replicator, e);
        } finally {
            replicatorLock.unlock();
        }
    }
}
