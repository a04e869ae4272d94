package io.mergeq.core.state;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Read access to what all queues share. It is valid only on the thread that applies commands. */
public interface ClusterView {
    /** Returns the time of the latest command. */
    long getTimeMs();

    /** Returns the {@link RulesVersion} under which the next command is applied. */
    int getRulesVersion();

    /** Returns the rules of {@link #getRulesVersion}. */
    Rules getRules();

    /** Returns whether a budget has been set. */
    boolean isInitialized();

    /** Identifies the latest recovery or restore, or returns 0. */
    long getEpoch();

    /** Returns the number of {@link Command.ApplyControl} commands that took effect. */
    long getControlVersion();

    /** Returns the value of the most recently assigned build id, or 0. */
    long getLastBuildId();

    /** Returns a number that exceeds the sequence of every change of every queue. */
    long getNextSequence();

    ClusterLedger getLedger();

    NotificationState getNotifications();

    /** Returns the queues in order of their names. */
    Collection<QueueView> getQueues();

    @Nullable
    QueueView findQueue(QueueName name);

    /** Returns the rollbacks of the queue {@code name} that accepted the change with {@code sequence}, also after its removal. */
    RollbackState getRollbacksOf(QueueName name, long sequence);

    /** Returns the queue in which the change {@code id} is pending or held. No two changes of a cluster have the same id. */
    @Nullable
    QueueView findQueueOf(ChangeId id);
}
