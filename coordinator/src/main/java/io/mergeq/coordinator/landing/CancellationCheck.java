package io.mergeq.coordinator.landing;

import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.git.GitException;

/**
 * After a restore or a recovery, a pending change may have landed in the lost entries, or a surviving cluster may still land it. It
 * can be cancelled only once this epoch owns the fence and has recorded the mainline. Thread-safe.
 */
public final class CancellationCheck {
    private final LandingQueue queue;
    private final FenceGuard fence;
    private final MainlineRecorder recorder;
    private volatile long checkedEpoch;

    public CancellationCheck(LandingQueue queue, FenceGuard fence, MainlineRecorder recorder) {
        this.queue = queue;
        this.fence = fence;
        this.recorder = recorder;
    }

    /** Throws a {@link ServiceUnavailableException} if the change {@code id} may have landed, or can land, in another epoch. */
    public void checkCancellation(ChangeId id) {
        long epoch = queue.readState((view, submissions) -> {
            PendingChange change = view.findUndecidedChange(id);
            long currentEpoch = view.getControls().epoch();
            // An epoch raises the control version to the queue's time, and each later control adds only 1.
            boolean mayBeInherited = change != null && change.getAcceptedAtMs() <= view.getControlVersion();
            return mayBeInherited && view.getRulesVersion() >= RulesVersion.V4 ? currentEpoch : 0;
        });
        if (epoch == 0 || epoch == checkedEpoch) {
            return;
        }
        try {
            if (!fence.isClaimed(epoch)) {
                throw createRefusal(id, "the leader has not taken the fence yet");
            }
            recorder.recordRemoteTip();
            checkedEpoch = epoch;
        } catch (GitException e) {
            throw createRefusal(id, String.valueOf(e.getMessage()));
        }
    }

    private static ServiceUnavailableException createRefusal(ChangeId id, String cause) {
        return new ServiceUnavailableException(
                ServiceUnavailableException.Reason.UNAVAILABLE,
                "change " + id + " may have landed since the restore or recovery, so it cannot be cancelled until the"
                        + " queue has reached the repository: " + cause);
    }
}
