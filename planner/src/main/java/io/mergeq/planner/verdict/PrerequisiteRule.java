package io.mergeq.planner.verdict;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A change may need any conflicting change that was accepted before it, without declaring that. It must not fail while a move or a
 * hold keeps such a change out of its builds. It waits only for changes that precede it in {@link PendingChange#ACCEPTANCE_ORDER}, so
 * the waits have no cycle.
 */
final class PrerequisiteRule {
    private PrerequisiteRule() {}

    /** Returns the earlier changes whose absence may explain a failure of {@code change} on {@code target}, or with null on any. */
    static List<PendingChange> listMissingChanges(
            QueueView queue, PendingChange change, FailureReason reason, @Nullable String target) {
        List<PendingChange> missingChanges = new ArrayList<>(queue.listDisplacedPredecessors(change));
        missingChanges.removeIf(other -> target != null && !other.getSpec().affectsTarget(target));
        if (mustNotAwaitRepair(queue, change, reason)) {
            missingChanges.removeIf(PrerequisiteRule::mayAwaitRepair);
        }
        if (!missingChanges.isEmpty()) {
            missingChanges.removeAll(findFailingChanges(queue));
        }
        boolean isRuledOutByTrial = missingChanges.stream().allMatch(PrerequisiteRule::mayAwaitRepair)
                && PrerequisiteTrial.isFailureIndependent(queue, change, missingChanges, target);
        return isRuledOutByTrial ? List.of() : missingChanges;
    }

    /** Returns whether the hold of {@code change} may last until somebody repairs the mainline. */
    private static boolean mayAwaitRepair(PendingChange change) {
        return change.getHoldReason() != null
                && change.getHoldReason() != HoldReason.SUSPECTED
                && change.getHoldReason() != HoldReason.UNVERIFIED;
    }

    /**
     * A change that has passed needs no other to build. The author of a possible fix of the mainline must learn that it loses its
     * builds, because the held changes may be waiting for it.
     */
    private static boolean mustNotAwaitRepair(QueueView queue, PendingChange change, FailureReason reason) {
        boolean isRetriedFix = change.getHoldHistory().retryCount() > 0
                && queue.getAttribution().hasBreakageOn(change.getSpec().targets());
        return VerdictRules.findEligiblePass(change) != null || (isRetriedFix && reason == FailureReason.BUILDS_LOST);
    }

    /**
     * Returns the changes whose confirmed failure did not count because of changes that can no longer land. They would have failed
     * without those holds, so no later change waits for them. A chain of holds thus ends with the suspects that began it.
     */
    private static Set<PendingChange> findFailingChanges(QueueView queue) {
        Set<PendingChange> failingChanges = new HashSet<>();
        queue.getPendingAndHeldChanges().stream()
                .filter(change ->
                        !change.getHoldHistory().listAllAwaitedChanges().isEmpty())
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .forEachOrdered(change -> {
                    if (VerdictRules.findEligiblePass(change) == null
                            && change.getHoldHistory().awaitedChanges().stream()
                                    .noneMatch(id -> mayProvideContent(queue, id, failingChanges))) {
                        failingChanges.add(change);
                    }
                });
        return failingChanges;
    }

    /** Returns whether the content of change {@code id} is on the mainline, or may still get there. */
    private static boolean mayProvideContent(QueueView queue, ChangeId id, Set<PendingChange> failingChanges) {
        Verdict verdict = queue.findVerdict(id);
        if (verdict instanceof Verdict.Failed failed) {
            return failed.reason() == FailureReason.EMPTY_DIFF;
        } else if (verdict instanceof Verdict.Cancelled cancelled) {
            return cancelled.supersededBy() != null;
        }
        return !failingChanges.contains(queue.findUndecidedChange(id));
    }
}
