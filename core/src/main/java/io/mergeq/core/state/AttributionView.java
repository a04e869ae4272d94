package io.mergeq.core.state;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.DirectPush;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.PassedBuild;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Read access to what the queue knows about failures that no change caused. */
public interface AttributionView {
    /** Bounds the memory of the passed checks, and that of the failed ones. */
    int MAX_FINISHED_CHECKS = 64;

    /** Returns the faults of the quarantined workers by {@link Fault#getWorkerKey}. Such a worker runs only checks of the mainline. */
    Map<String, Fault> getQuarantines();

    @Nullable
    Outage getOutage();

    Collection<AttributionCheck> getRunningChecks();

    /** Returns the latest passed checks in the order in which they finished. */
    Collection<AttributionCheck> getPassedChecks();

    /** Returns {@link #getPassedChecks}, followed by those that are {@linkplain PendingChange#getRetainedChecks retained} for {@code change}. */
    default Collection<AttributionCheck> listPassedChecks(PendingChange change) {
        return change.getRetainedChecks().isEmpty()
                ? getPassedChecks()
                : Stream.concat(getPassedChecks().stream(), change.getRetainedChecks().stream())
                        .toList();
    }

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

    /** Returns whether {@code workerKey} has passed a build that was funded after {@code build}. */
    default boolean hasPassedSince(String workerKey, BuildId build) {
        return getLastPassedBuild(workerKey).isAfter(build);
    }

    /** Returns the latest passed builds in about the order of their completion, from which a new leader continues. */
    List<PassedBuild> listRecentPasses();

    /** Returns when rules version 2 needs {@link Command.AdvanceTime} unless another command comes first, or {@link Long#MAX_VALUE}. */
    long getNextTimerAtMs();
}
