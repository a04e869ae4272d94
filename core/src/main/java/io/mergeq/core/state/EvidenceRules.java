package io.mergeq.core.state;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.DirectPush;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.TargetSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The current {@link Rules} about checks and faults of the mainline. */
public class EvidenceRules {
    /** Returns whether a pass of {@code check} reduces a fault or a direct push on {@code targets}. */
    public boolean coversPart(AttributionCheck check, List<String> targets) {
        return targets.stream().anyMatch(check::coversTarget);
    }

    /** Returns whether {@code check}, which may be of one job, builds some targets of {@code push}. */
    public boolean buildsPush(AttributionCheck check, DirectPush push) {
        return !push.firstBuild().isAfter(check.build()) && coversPart(check, push.targets());
    }

    /** Returns whether a pass of {@code check} verifies some targets of {@code push}. */
    public final boolean reducesPush(AttributionCheck check, DirectPush push) {
        return check.job() == null && buildsPush(check, push);
    }

    /** Returns whether a pass of {@code check} ends {@code fault} on some of its targets. */
    public final boolean reducesFault(AttributionCheck check, Fault fault, QueueView queue) {
        return check.build().isAfter(fault.build())
                && ((check.coversJob(fault.job()) && coversPart(check, fault.targets()))
                        || queue.isMainlineFaultObsolete());
    }

    /** Returns whether a check records when and where it passed, and whether a CI job ran it. */
    public boolean recordsCheckExecutor() {
        return true;
    }

    /** Returns whether the check that ends a breakage has an event of its own type. */
    public boolean reportsRecovery() {
        return true;
    }

    /** Returns whether a check's timeout differs from its other failures. */
    public boolean distinguishesTimeouts() {
        return true;
    }

    /** Returns whether a fault keeps the targets that have failed apart from its others. */
    public boolean tracksSeparateFailures() {
        return true;
    }

    /** Returns false if {@code check} can only have verified another push than the one for which {@code change} is held. */
    public boolean mayVerifyHold(AttributionCheck check, PendingChange change) {
        return check.fundedAtMs() >= change.getHoldHistory().heldAtMs()
                && TargetSet.intersectsSorted(check.targets(), change.getSpec().targets());
    }

    /** Returns whether a failure is confirmed only by builds whose assumptions have held on a failed target. */
    public boolean requiresMatchingEvidence() {
        return true;
    }

    /** Returns whether {@code pass} shows that its worker works. A build of only ignored or skipped targets runs nothing. */
    public boolean provesWorker(Build pass) {
        return !pass.listExecutedTargets().stream().allMatch(target -> target.startsWith(ChangeSpec.IGNORED_PREFIX));
    }

    /** Returns whether the state machine itself starts checks when their time has come. */
    public boolean hasTimers() {
        return false;
    }

    /** Returns null unless the state machine itself weighs the evidence for a failure. */
    @Internal
    public @Nullable LegacyFailureView findLegacyFailureView(QueueState state) {
        return null;
    }
}
