package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import java.util.List;

/** P1: an acknowledged change is never dropped, and has one final state for every client and replica. */
record DurabilityInvariant(Observations observed) implements Invariant {
    @Override
    public void checkCommittedEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeResolved resolved) {
            ChangeId id = resolved.outcome().spec().id();
            verify(!observed.verdicts.containsKey(id), "P1: %s has a second final state", id);
        }
    }

    @Override
    public void checkRead(Read read) {
        verify(
                !read.acknowledged() || read.pending() || read.verdict().isPresent(),
                "P1: change is missing in %s",
                read);
        read.verdict()
                .ifPresent(verdict ->
                        verify(verdict.equals(observed.verdicts.get(read.change())), "P1: wrong verdict in %s", read));
    }

    @Override
    public void checkFinalState(List<QueueStore> replicas) {
        for (ChangeId id : observed.acceptedChanges.keySet()) {
            verify(observed.verdicts.containsKey(id), "P1: %s has no final state", id);
            for (QueueStore replica : replicas) {
                FinalChange stored = replica.getHistory().findChange(id);
                verify(
                        stored != null && stored.outcome().verdict().equals(observed.verdicts.get(id)),
                        "P1: a replica stores %s for %s",
                        stored,
                        id);
            }
        }
    }
}
