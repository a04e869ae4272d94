package io.mergeq.coordinator.submission;

import com.google.common.collect.Lists;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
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
        List<ChangeId> selectedIds = Lists.transform(
                selectSubmissions(queue ->
                        ids.stream().distinct().map(queue::findUndecidedChange).filter(Objects::nonNull)),
                submission -> submission.spec().id());
        for (List<ChangeId> part : ChangeBatches.divideChanges(service, selectedIds)) {
            service.executeCommand(new Control.ConfirmChanges(part, actor)).join();
        }
        return selectedIds;
    }

    public List<Submission> listUnconfirmedChanges() {
        return selectSubmissions(queue -> queue.getPendingAndHeldChanges().stream());
    }

    private List<Submission> selectSubmissions(Function<QueueView, Stream<PendingChange>> selector) {
        if (!service.hasPredecessor()) {
            return List.of();
        }
        return service.readQueue((queue, submissions) -> selector.apply(queue)
                        .filter(PendingChange::isUnconfirmed)
                        .map(change -> Objects.requireNonNull(submissions.findSubmission(change.getId())))
                        .filter(submission ->
                                administrator || submission.submitter().equals(actor))
                        .toList())
                .join();
    }
}
