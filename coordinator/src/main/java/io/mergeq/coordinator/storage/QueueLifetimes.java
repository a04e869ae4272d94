package io.mergeq.coordinator.storage;

import com.google.common.collect.Iterables;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.QueueName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The lifetimes of all queues except the default one. It derives them on demand from the control events, which never expire, so it also covers
 * the histories of earlier releases. Thread-safe.
 */
final class QueueLifetimes {
    private final EventTable events;
    private final FinalChangeTable changes;
    private final Map<QueueName, List<QueueLifetime>> lifetimesByName = new HashMap<>();
    private final List<QueueLifetime> removedQueues = new ArrayList<>();
    private long scannedSequence;

    QueueLifetimes(EventTable events, FinalChangeTable changes) {
        this.events = events;
        this.changes = changes;
    }

    synchronized List<QueueLifetime> listLifetimes(QueueName name) {
        scanEvents();
        return List.copyOf(lifetimesByName.getOrDefault(name, List.of()));
    }

    synchronized List<QueueLifetime> listRemovedQueues() {
        if (!changes.hasRemovedQueues()) {
            return List.of();
        }
        scanEvents();
        return List.copyOf(removedQueues);
    }

    /** Follows the replacement of the tables. */
    synchronized void clearLifetimes() {
        lifetimesByName.clear();
        removedQueues.clear();
        scannedSequence = 0;
    }

    private void scanEvents() {
        for (LoggedEvent logged : events.readControlEvents(scannedSequence)) {
            Control control = ((QueueEvent.ControlApplied) logged.event()).control();
            if (control instanceof Control.SetQueue update && !update.queue().equals(QueueName.DEFAULT)) {
                recordSettings(update);
            } else if (control instanceof Control.RemoveQueue removal) {
                recordRemoval(removal.queue(), logged.sequence());
            }
            scannedSequence = logged.sequence();
        }
    }

    private void recordSettings(Control.SetQueue update) {
        List<QueueLifetime> lifetimes = lifetimesByName.computeIfAbsent(update.queue(), unused -> new ArrayList<>());
        QueueLifetime last = Iterables.getLast(lifetimes, null);
        if (last == null || last.end() != null) {
            QueueStart start = last == null
                    ? QueueStart.FIRST
                    : new QueueStart(
                            last.getEnd().eventSequence() + 1, last.getEnd().queueIndex());
            lifetimes.add(new QueueLifetime(update.queue(), update.settings(), start, null));
        } else {
            lifetimes.set(
                    lifetimes.size() - 1,
                    new QueueLifetime(
                            last.name(), update.settings().withIdentityOf(last.settings()), last.start(), null));
        }
    }

    private void recordRemoval(QueueName name, long eventSequence) {
        List<QueueLifetime> lifetimes = Objects.requireNonNull(lifetimesByName.get(name));
        QueueLifetime last = lifetimes.get(lifetimes.size() - 1);
        long endQueueIndex = changes.getStartAfterRemoval(name, eventSequence).queueIndex();
        long endIndex = endQueueIndex == last.start().queueIndex()
                ? 0
                : changes.getSummary(name, endQueueIndex - 1).index() + 1;
        QueueLifetime removed = new QueueLifetime(
                name, last.settings(), last.start(), new QueueLifetime.End(eventSequence, endQueueIndex, endIndex));
        lifetimes.set(lifetimes.size() - 1, removed);
        removedQueues.add(removed);
    }
}
