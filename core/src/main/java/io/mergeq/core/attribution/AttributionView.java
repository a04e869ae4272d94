package io.mergeq.core.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.ledger.BuildId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Read access to what the queue knows about failures that no change caused. */
public interface AttributionView {
    /** Returns the faults of the quarantined workers by {@link Fault#getWorkerKey}. Such a worker runs only checks of the mainline. */
    Map<String, Fault> getQuarantines();

    @Nullable
    Outage getOutage();

    Collection<AttributionCheck> getRunningChecks();

    /** Returns the latest passed checks in the order in which they finished. */
    Collection<AttributionCheck> getPassedChecks();

    /** Returns the checks that have passed or may still pass. */
    List<AttributionCheck> listUsableChecks();

    /** Returns the checks for which {@link AttributionCommand.DeclareMainlineFault} is valid. */
    Collection<FailedCheck> getFailedChecks();

    /** Returns the direct pushes that are not verified, oldest first. */
    List<DirectPush> getDirectPushes();

    /** Returns the targets on which checks have failed. No change fails on them until the fault is cleared. */
    @Nullable
    Fault getMainlineFault();

    boolean hasMainlineFaultOn(List<String> targets);

    /** Returns whether the fault is the timeout of a build of all targets. It then concerns only the changes that affect all. */
    boolean isFullBuildTimeout();

    /** Returns whether the failed {@code check} removes {@code target} from the fault unless it names that target. */
    boolean isCheckedAgainBy(AttributionCheck check, String target);

    /** Like {@link #hasMainlineFaultOn}, for a fault that is confirmed. */
    boolean hasBreakageOn(List<String> targets);

    /** Returns the most recently funded build that passed on a connected worker, or {@link BuildId#UNKNOWN}. */
    BuildId getLastPassedBuild(String workerKey);

    /** Returns about when the most recently funded of the passed builds was funded, or {@link Long#MIN_VALUE}. */
    long getLastPassFundedAtMs();

    /** Returns the moving average of the durations of passed builds, or 0 before the first. */
    long getMeanPassDurationMs();

    /** Returns a time that is short compared with a build. */
    long getShortIntervalMs();

    /** Returns when rules version 2 needs {@link Command.AdvanceTime} unless another command comes first, or {@link Long#MAX_VALUE}. */
    long getNextTimerAtMs();
}
