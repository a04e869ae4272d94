package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Streams;
import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.event.Transition;
import io.mergeq.verification.log.HistoryChecker;
import io.mergeq.verification.log.Violation;
import java.util.ArrayList;
import java.util.List;

/** The committed events satisfy the {@link HistoryChecker}, are the same on every replica, and are not stamped in the future. */
final class EventLogInvariant implements Invariant {
    private final Observations observed;
    private final TransitionConverter converter = new TransitionConverter();
    private final HistoryChecker checker = HistoryChecker.forCluster(0.01);
    private final List<LoggedEvent> events = new ArrayList<>();

    EventLogInvariant(Observations observed) {
        this.observed = observed;
    }

    @Override
    public void checkTransition(Transition transition) {
        long errorMs = transition.timeMs() - Environment.START_EPOCH_MS - observed.nowMs;
        verify(errorMs <= 1_000 + observed.nowMs / 20, "the queue's time is %s ms ahead", errorMs);
        Streams.forEachPair(
                transition.queues().stream(),
                transition.events().stream(),
                (queue, event) -> events.add(new LoggedEvent(events.size() + 1L, transition.timeMs(), queue, event)));
        converter.convertTransition(transition).forEach(checker::checkEntry);
    }

    @Override
    public void checkFinalState(List<QueueStore> replicas) {
        Violation violation = checker.finishCheck().violation();
        verify(violation == null, "%s", violation);
        for (QueueStore replica : replicas) {
            try {
                verify(
                        replica.getHistory().readEvents(0, events.size() + 1).equals(events),
                        "a replica's events differ from the log's");
            } catch (CursorExpiredException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
