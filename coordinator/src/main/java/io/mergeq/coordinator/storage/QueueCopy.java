package io.mergeq.coordinator.storage;

import io.mergeq.core.QueueSnapshot;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.Transition;
import io.mergeq.core.queue.ChangeHistory;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.SubmissionView;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A state machine that trails the store's. It shares the store's history, of which it sees only the changes that are
 * final in its own state.
 */
public final class QueueCopy {
    private final HistoryReader history;
    private final ChangeHistory visibleHistory = new VisibleHistory();
    private QueueStateMachine stateMachine = new QueueStateMachine(visibleHistory, RulesVersion.V1);
    private boolean restoring;

    public QueueCopy(HistoryReader history) {
        this.history = history;
    }

    public QueueView getView() {
        return stateMachine.getView();
    }

    public SubmissionView getSubmissionView() {
        return stateMachine;
    }

    public List<ChangeOutcome> getRecentOutcomes(int count) {
        return history.getRecentOutcomes(count).stream()
                .filter(this::isFinalInCopy)
                .toList();
    }

    void applyEntry(CommandBatch entry, Consumer<Transition> observer) {
        entry.commands().forEach(command -> observer.accept(stateMachine.applyCommand(entry.timeMs(), command)));
    }

    void restoreSnapshot(QueueSnapshot snapshot) {
        // Restoring looks up only changes that are final in the snapshot.
        restoring = true;
        stateMachine = QueueStateMachine.restoreSnapshot(snapshot, visibleHistory);
        restoring = false;
    }

    private boolean isFinalInCopy(ChangeOutcome outcome) {
        return outcome.sequence() < getView().getNextSequence()
                && getView().findUndecidedChange(outcome.spec().id()) == null;
    }

    private final class VisibleHistory implements ChangeHistory {
        @Override
        public @Nullable FinalChange findChange(ChangeId id) {
            FinalChange change = history.findChange(id);
            return change != null && (restoring || isFinalInCopy(change.outcome())) ? change : null;
        }

        @Override
        public void addChange(FinalChange change) {
            // The store has already added it.
        }

        @Override
        public @Nullable ChangeId findAlias(ChangeId id) {
            return history.findAlias(id);
        }

        @Override
        public void addAlias(ChangeId id, ChangeId change) {
            // The store has already added it.
        }

        @Override
        public ChangeId getChangeId(long sequence) {
            return history.getChangeId(sequence);
        }

        @Override
        public void addSequence(long sequence, ChangeId id) {
            // The store has already added it.
        }
    }
}
