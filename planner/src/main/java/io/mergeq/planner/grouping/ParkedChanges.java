package io.mergeq.planner.grouping;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The held changes that have left a full model because they wait for a repair of the mainline or for a worker. Only a
 * verdict would otherwise make room for the fix, and for the changes on other targets. Any of them may be the fix, so they
 * take turns in the model.
 */
final class ParkedChanges {
    /** {@code failureCount} is {@link ModeledChange#totalFailureCount}, which schedules the isolated probes. */
    private record Entry(PendingChange change, int failureCount, long lastFailureAtMs) {}

    private final ChangeModel model;
    private final FailureInference inference;

    /** In order of eviction. */
    private final Map<ChangeId, Entry> entries = new LinkedHashMap<>();

    ParkedChanges(ChangeModel model, FailureInference inference) {
        this.model = model;
        this.inference = inference;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    boolean containsChange(ChangeId id) {
        return entries.containsKey(id);
    }

    /** Evicts the changes that have had their turn. The {@code retainedCount} oldest stay, so that none overtakes them after a repair. */
    void evictChanges(int retainedCount) {
        List<ModeledChange> evicted = model.getChanges().stream()
                .filter(change -> change.isHeldForVerification() && (change.lacksWorker || change.hasMainlineFault))
                .sorted(Comparator.comparing(ModeledChange::getPending, PendingChange.ACCEPTANCE_ORDER))
                .skip(retainedCount)
                .filter(change -> change.getPending().getGroups().isEmpty()
                        && (change.lacksWorker || change.lastFailureAtMs > change.enteredAtMs))
                .toList();
        if (evicted.isEmpty()) {
            return;
        }
        Set<ModeledChange> parents = model.getChanges().stream()
                .map(ModeledChange::getParent)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        for (ModeledChange change : evicted) {
            if (!parents.contains(change)) {
                entries.put(
                        change.spec.id(),
                        new Entry(change.getPending(), change.totalFailureCount, change.lastFailureAtMs));
                inference.invalidateClusters(change);
                model.removeChange(change, Long.MAX_VALUE);
            }
        }
    }

    /** Passes each change that no longer waits for a repair or a worker to {@code consumer}, and forgets it. */
    void pollUnblockedChanges(Consumer<PendingChange> consumer) {
        for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
            PendingChange change = iterator.next().change;
            if (change.getHoldReason() != HoldReason.UNVERIFIED || model.findChange(change.getId()) != null) {
                iterator.remove();
            } else if (!model.lacksWorker(change.getSpec())
                    && !model.queue
                            .getAttribution()
                            .hasMainlineFaultOn(change.getSpec().targets())) {
                iterator.remove();
                consumer.accept(change);
            }
        }
    }

    /** Adds each change to the model that has its workers, and for which {@code hasRoom} holds. */
    void returnChanges(Predicate<PendingChange> hasRoom) {
        for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (!model.lacksWorker(entry.change.getSpec()) && hasRoom.test(entry.change)) {
                iterator.remove();
                ModeledChange change = model.getOrAddChange(entry.change);
                change.totalFailureCount = entry.failureCount;
                change.lastFailureAtMs = entry.lastFailureAtMs;
            }
        }
    }
}
