package io.mergeq.core.state;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.EventBuffer;
import io.mergeq.core.model.ChangeHistory;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.LandingRange;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RemovedQueueLosses;
import io.mergeq.core.model.SessionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The mutable replicated state: what all queues share, and the queues. */
@Internal
public final class ClusterState implements ClusterView {
    public final ClusterLedger ledger = new ClusterLedger();
    public final ChangeHistory history;

    /** The most recently closed sessions, oldest first. */
    public final Set<SessionId> closedSessions = new LinkedHashSet<>();

    public final NavigableMap<QueueName, QueueState> queues = new TreeMap<>();
    public final List<RemovedQueueLosses> removedQueueLosses = new ArrayList<>();
    public final EventBuffer eventBuffer = new EventBuffer();

    /** Adds the {@linkplain QueueEvent#isClusterWide cluster-wide} events. */
    public final EventBuffer.Writer events = eventBuffer.createWriter(QueueName.DEFAULT);

    /** The queue of each pending or held change. */
    final Map<ChangeId, QueueState> queuesByChange = new HashMap<>();

    public ControlRequests controls = ControlRequests.EMPTY;

    /** The pause with which a new queue starts, unless it has expired or every queue has been resumed. */
    public @Nullable LandingPause allQueuesPause;

    public NotificationState notifications = NotificationState.EMPTY;
    public boolean initialized;
    public long epoch;
    public Rules rules;
    public long timeMs;
    public long nextBuildId = 1;

    /** All queues draw from this counter, so a sequence identifies a change in the history and in every event. */
    public long nextSequence;

    public ClusterState(ChangeHistory history, Rules rules) {
        this.history = history;
        this.rules = rules;
    }

    /** Adds an empty queue that owns the final changes of its name from {@code firstSequence} on. */
    public QueueState addQueue(QueueName name, long firstSequence) {
        QueueState queue = new QueueState(this, name, firstSequence);
        queues.put(name, queue);
        ledger.setQueueCount(queues.size());
        return queue;
    }

    public void removeQueue(QueueName name) {
        QueueState queue = Objects.requireNonNull(queues.remove(name));
        List<LandingRange> losses = queue.getMainline().getRollbacks().listLosses();
        if (!losses.isEmpty()) {
            removedQueueLosses.add(new RemovedQueueLosses(name, queue.getFirstSequence(), nextSequence, losses));
        }
        ledger.setQueueCount(queues.size());
    }

    public QueueState getQueue(QueueName name) {
        return Objects.requireNonNull(queues.get(name));
    }

    public QueueState requireQueue(QueueName name) throws CommandRejectedException {
        QueueState queue = queues.get(name);
        if (queue == null) {
            throw new CommandRejectedException(Rejection.Reason.UNKNOWN_QUEUE, "queue " + name + " does not exist");
        }
        return queue;
    }

    /** Returns whether a change of any queue, also of a removed one, has {@code id}. */
    public boolean isIdUsed(ChangeId id) {
        return queuesByChange.containsKey(id) || history.findChange(id) != null;
    }

    @Override
    public long getTimeMs() {
        return timeMs;
    }

    @Override
    public int getRulesVersion() {
        return rules.version();
    }

    @Override
    public Rules getRules() {
        return rules;
    }

    @Override
    public boolean isInitialized() {
        return initialized;
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public long getControlVersion() {
        return controls.version();
    }

    @Override
    public long getLastBuildId() {
        return nextBuildId - 1;
    }

    @Override
    public long getNextSequence() {
        return nextSequence;
    }

    @Override
    public ClusterLedger getLedger() {
        return ledger;
    }

    @Override
    public NotificationState getNotifications() {
        return notifications;
    }

    @Override
    public Collection<QueueView> getQueues() {
        return Collections.unmodifiableCollection(queues.values());
    }

    @Override
    public @Nullable QueueView findQueue(QueueName name) {
        return queues.get(name);
    }

    @Override
    public RollbackState getRollbacksOf(QueueName name, long sequence) {
        QueueState queue = queues.get(name);
        if (queue != null && sequence >= queue.getFirstSequence()) {
            return queue.getMainline().getRollbacks();
        }
        return removedQueueLosses.stream()
                .filter(losses -> losses.coversChange(name, sequence))
                .findFirst()
                .map(losses -> new RollbackState(null, losses.lostLandings()))
                .orElse(RollbackState.EMPTY);
    }

    @Override
    public @Nullable QueueView findQueueOf(ChangeId id) {
        return queuesByChange.get(id);
    }
}
