package io.mergeq.coordinator.landing;

import com.google.common.collect.EvictingQueue;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.PendingChange;
import java.util.List;
import java.util.Queue;

/**
 * Gives all targets to a change that is about to land with too few. It keeps its position, so every later change is built again. After
 * a switch of the target command that would recur for each pending change, so the third time all that are as old get all targets.
 */
final class TargetWidening {
    private static final int MAX_SEPARATE_WIDENINGS = 2;

    private final LandingQueue queue;

    /** The next sequence at each of the latest widenings, oldest first. */
    private final Queue<Long> sequences = EvictingQueue.create(MAX_SEPARATE_WIDENINGS);

    TargetWidening(LandingQueue queue) {
        this.queue = queue;
    }

    void widenTargets(ChangeId id, String tip) {
        long endSequence = sequences.size() == MAX_SEPARATE_WIDENINGS ? sequences.element() : 0;
        List<ChangeId> ids = queue.readState((view, submissions) -> {
            List<ChangeId> outdatedIds = view.getPendingChanges().stream()
                    .filter(change -> change.getSequence() < endSequence
                            && !change.getSpec().affectsAllTargets())
                    .map(PendingChange::getId)
                    .toList();
            return view.getRulesVersion() >= RulesVersion.V5 && outdatedIds.contains(id) ? outdatedIds : List.of(id);
        });
        sequences.add(queue.readState((view, submissions) -> view.getNextSequence()));
        ids.forEach(change -> queue.executeCommand(new MainlineCommand.WidenTargets(change, tip)));
    }
}
