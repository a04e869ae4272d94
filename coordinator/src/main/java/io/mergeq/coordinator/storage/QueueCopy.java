package io.mergeq.coordinator.storage;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeHistory;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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

    public SubmissionView getSubmissionView(QueueName queue) {
        return stateMachine.getSubmissions(queue);
    }

    /** Returns the latest {@code count} final changes of the cluster by their queues, oldest first. */
    public Map<QueueName, List<ChangeOutcome>> getRecentOutcomes(int count) {
        boolean hasOneQueue = stateMachine.getCluster().getQueues().size() == 1;
        return history.getRecentOutcomes(count).stream()
                .filter(this::isFinalInCopy)
                .collect(Collectors.groupingBy(
                        outcome -> hasOneQueue
                                ? QueueName.DEFAULT
                                : Objects.requireNonNull(history.findChange(
                                                outcome.spec().id()))
                                        .queue(),
                        HashMap::new,
                        Collectors.toList()));
    }

    void applyEntry(CommandBatch entry, Consumer<Transition> observer) {
        entry.commands().forEach(command -> observer.accept(stateMachine.applyCommand(entry.timeMs(), command)));
    }

    void restoreSnapshot(ClusterSnapshot snapshot) {
        // Restoring looks up only changes that are final in the snapshot.
        restoring = true;
        stateMachine = QueueStateMachine.restoreSnapshot(snapshot, visibleHistory);
        restoring = false;
    }

    private boolean isFinalInCopy(ChangeOutcome outcome) {
        return outcome.sequence() < stateMachine.getCluster().getNextSequence()
                && stateMachine.getCluster().findQueueOf(outcome.spec().id()) == null;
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
