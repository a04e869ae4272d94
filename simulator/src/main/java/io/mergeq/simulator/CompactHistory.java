package io.mergeq.simulator;

import io.mergeq.core.model.ChangeHistory;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps final changes without their builds and payload data, which a simulation never reads again and which dominate its heap. */
final class CompactHistory implements ChangeHistory {
    private final ChangeHistory history = new InMemoryChangeHistory();

    @Override
    public void addChange(FinalChange change) {
        ChangeOutcome outcome = change.outcome();
        history.addChange(new FinalChange(
                new ChangeOutcome(
                        outcome.spec(),
                        outcome.sequence(),
                        outcome.acceptedAtMs(),
                        outcome.resolvedAtMs(),
                        outcome.verdict(),
                        List.of()),
                new Payload(change.payload().type(), "", change.payload().references()),
                change.submitter(),
                change.contentDigest(),
                change.queue()));
    }

    @Override
    public @Nullable FinalChange findChange(ChangeId id) {
        return history.findChange(id);
    }

    @Override
    public @Nullable ChangeId findAlias(ChangeId id) {
        return history.findAlias(id);
    }

    @Override
    public void addAlias(ChangeId id, ChangeId change) {
        history.addAlias(id, change);
    }

    @Override
    public ChangeId getChangeId(long sequence) {
        return history.getChangeId(sequence);
    }

    @Override
    public void addSequence(long sequence, ChangeId id) {
        history.addSequence(sequence, id);
    }
}
