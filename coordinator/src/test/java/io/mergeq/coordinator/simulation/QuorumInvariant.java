package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;

/** P4: a coordinator may refuse a request, but answers only with what a quorum has committed, and never from a stale state. */
record QuorumInvariant(Observations observed) implements Invariant {
    @Override
    public void checkAcknowledgement(Command command) {
        if (command instanceof Command.SubmitChange submit) {
            ChangeId id = submit.submission().spec().id();
            verify(
                    observed.acceptedChanges.containsKey(id),
                    "P4: the acknowledged submission of %s is not committed",
                    id);
        } else if (command instanceof Command.CancelChange cancel) {
            verify(
                    observed.verdicts.get(cancel.change()) instanceof Verdict.Cancelled,
                    "P4: the acknowledged %s is not committed",
                    cancel);
        }
    }

    @Override
    public void checkRead(Read read) {
        verify(read.landedCount() >= read.minLandedCount(), "P4: stale %s", read);
        verify(
                read.landedCount()
                        <= observed.mainlinesByQueue.get(read.queue()).size(),
                "P4: uncommitted landing in %s",
                read);
    }
}
