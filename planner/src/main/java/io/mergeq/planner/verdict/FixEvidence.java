package io.mergeq.planner.verdict;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pass of a change on a broken mainline shows either that the change is the fix, or that something else has repaired the
 * mainline. Only a later check tells which.
 */
public final class FixEvidence {
    private FixEvidence() {}

    /** Returns the workers whose failed check of {@code job} shows that {@code change}, which has a pass, is the fix. */
    public static Predicate<String> findCheckingWorkers(QueueView queue, PendingChange change, @Nullable String job) {
        BuildId pass = getPass(change).spec().id();
        AttributionView attribution = queue.getAttribution();
        Predicate<String> isUnproven =
                name -> pass.isAfter(attribution.getLastPassedBuild(WorkerSession.createWorkerKey(name, job)));
        return queue.getLedger().hasActiveWorker(job, isUnproven.negate()) ? isUnproven.negate() : name -> true;
    }

    /** Returns whether {@code change} awaits a check, and had passed before {@code failure} began on the same mainline. */
    public static boolean isFixShownBy(QueueView queue, PendingChange change, FailedCheck failure) {
        AttributionCheck check = failure.check();
        if (!VerdictRules.isCheckDue(change)
                || !findCheckingWorkers(queue, change, check.job()).test(check.workerName())) {
            return false;
        }
        BuildRecord pass = getPass(change);
        return TargetSet.intersectsSorted(failure.getTargets(), change.listInputTargets())
                && pass.spec().fundedAtMs() + pass.getDurationMs() <= check.fundedAtMs()
                && pass.spec().assumesLanded().listIds(queue).stream()
                        .allMatch(id -> queue.getResolvedAtMs(id) < check.fundedAtMs());
    }

    private static BuildRecord getPass(PendingChange change) {
        return Objects.requireNonNull(VerdictRules.findEligiblePass(change)).getRecord();
    }
}
