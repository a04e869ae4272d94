package io.mergeq.coordinator.control;

import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Command;
import io.mergeq.core.queue.ChangeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * After a restore or a recovery, a pending change may have landed in the lost entries, or a surviving cluster may still land it. It
 * can be cancelled only once this epoch owns the fence and has recorded the mainline.
 */
final class CancellationCheck {
    private CancellationCheck() {}

    static List<ChangeId> listCancelledIds(List<Command> commands) {
        return commands.stream().flatMap(CancellationCheck::streamCancelledIds).toList();
    }

    /** Throws a {@link ServiceUnavailableException} if one of {@code ids} may have landed, or can land, before {@code epoch}. */
    static void checkCancellations(List<ChangeId> ids, QueueView queue, long epoch) {
        if (queue.getRulesVersion() < RulesVersion.V4 || queue.getControls().fenceEpoch() == epoch) {
            return;
        }
        for (ChangeId id : ids) {
            if (queue.findUndecidedChange(id) != null) {
                String remoteError = queue.getMainline().getRemoteError();
                throw new ServiceUnavailableException(
                        ServiceUnavailableException.Reason.UNAVAILABLE,
                        "change " + id + " may have landed since the restore or recovery, so it cannot be cancelled"
                                + " until the leader has taken the fence"
                                + (remoteError == null ? "" : ": " + remoteError));
            }
        }
    }

    private static Stream<ChangeId> streamCancelledIds(Command command) {
        if (command instanceof Command.CancelChange cancellation) {
            return Stream.of(cancellation.change());
        }
        return command instanceof Command.SubmitBranch submit
                ? Stream.ofNullable(submit.branch().supersedes())
                : Stream.empty();
    }
}
