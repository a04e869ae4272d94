package io.mergeq.coordinator.submission;

import com.google.common.collect.Lists;
import io.mergeq.api.ApiLimits;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Confirms, on behalf of {@code actor}, changes that a restore or a recovery has held. Each method blocks, and returns the changes that
 * were unconfirmed. Unless {@code administrator} is true, it skips the changes of other submitters.
 */
public record ChangeConfirmer(QueueService service, String actor, boolean administrator) {
    public List<ChangeId> confirmChanges(List<ChangeId> ids) {
        return confirmSelection(
                queue -> ids.stream().distinct().map(queue::findUndecidedChange).filter(Objects::nonNull));
    }

    public List<ChangeId> confirmAllChanges() {
        return confirmSelection(queue -> queue.getPendingAndHeldChanges().stream());
    }

    private List<ChangeId> confirmSelection(Function<QueueView, Stream<PendingChange>> selector) {
        if (!service.hasPredecessor()) {
            return List.of();
        }
        List<ChangeId> ids = service.readQueue((queue, submissions) -> selector.apply(queue)
                        .filter(PendingChange::isUnconfirmed)
                        .map(PendingChange::getId)
                        .filter(id -> administrator
                                || Objects.requireNonNull(submissions.findSubmission(id))
                                        .submitter()
                                        .equals(actor))
                        .toList())
                .join();
        for (List<ChangeId> part : Lists.partition(ids, ApiLimits.MAX_BATCH_SIZE)) {
            service.executeCommand(new Control.ConfirmChanges(part, actor)).join();
        }
        return ids;
    }
}
