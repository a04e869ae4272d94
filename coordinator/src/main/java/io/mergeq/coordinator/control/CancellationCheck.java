package io.mergeq.coordinator.control;

import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * After a restore or a recovery, a pending change may have landed in the lost entries, or a surviving cluster may still land it. It
 * can be cancelled only once this epoch owns the fence and has recorded the mainline.
 */
final class CancellationCheck {
    private CancellationCheck() {}

    /** Returns none if {@code commands} remove a queue, because an operator has then given up its remote. */
    static List<Command> listCancellations(List<Command> commands) {
        if (commands.stream()
                .anyMatch(command -> command instanceof Command.ApplyControl request
                        && request.control() instanceof Control.RemoveQueue)) {
            return List.of();
        }
        return commands.stream()
                .filter(command -> findCancelledId(command) != null)
                .toList();
    }

    /** Throws a {@link ServiceUnavailableException} if a change of {@code cancellations} may have landed, or can land, before {@code epoch}. */
    static void checkCancellations(List<Command> cancellations, ClusterView cluster, long epoch) {
        for (Command command : cancellations) {
            ChangeId id = Objects.requireNonNull(findCancelledId(command));
            QueueView queue = cluster.findQueueOf(id);
            if (queue != null && queue.getControls().fenceEpoch() != epoch) {
                String remoteError = queue.getMainline().getRemoteError();
                throw new ServiceUnavailableException(
                        ServiceUnavailableException.Reason.UNAVAILABLE,
                        "change " + id + " may have landed since the restore or recovery, so it cannot be cancelled"
                                + " until the leader has taken the fence"
                                + (remoteError == null ? "" : ": " + remoteError)
                                + (remoteError == null || queue.getName().equals(QueueName.DEFAULT)
                                        ? ""
                                        : "; if the repository is gone for good, run 'mergeq queue remove "
                                                + queue.getName() + " --force'"));
            }
        }
    }

    private static @Nullable ChangeId findCancelledId(Command command) {
        if (Command.InQueue.removeAddress(command) instanceof Command.CancelChange cancellation) {
            return cancellation.change();
        }
        return Command.InQueue.removeAddress(command) instanceof Command.SubmitBranch submit
                ? submit.branch().supersedes()
                : null;
    }
}
