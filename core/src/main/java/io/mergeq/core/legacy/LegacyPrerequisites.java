package io.mergeq.core.legacy;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.DisplacedChanges;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.VerdictRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The earlier changes for which a failing change is held under rules versions 1 to 4. */
final class LegacyPrerequisites {
    private LegacyPrerequisites() {}

    /** Returns the earlier changes that are held or follow {@code change}, and whose absence may explain {@code failed}. */
    static List<PendingChange> listMissingChanges(QueueState state, PendingChange change, Verdict.Failed failed) {
        String target = Objects.requireNonNullElse(failed.target(), ChangeSpec.ALL_TARGETS);
        Stream<PendingChange> candidates = streamDisplacedPredecessors(state, change)
                .filter(other -> other.getSpec().affectsTarget(target));
        if (state.getRulesVersion() < RulesVersion.V4) {
            return failed.reason() == FailureReason.BUILD_FAILED ? candidates.toList() : List.of();
        }
        List<PendingChange> missingChanges = candidates
                .filter(other -> !(isHeldWithoutBound(other) && mustReportFailure(state, change, failed)))
                .filter(other -> failed.reason() != FailureReason.PARENT_NOT_LANDED
                        && !change.getSpec().getSharedTargets(other.getSpec()).isEmpty())
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .collect(Collectors.toCollection(ArrayList::new));
        if (!missingChanges.isEmpty()) {
            missingChanges.removeAll(findUnexplainedFailures(state));
        }
        return missingChanges.stream().allMatch(LegacyPrerequisites::isHeldWithoutBound)
                        && LegacyTrial.isFailureIndependent(state, change, missingChanges, failed.target())
                ? List.of()
                : missingChanges;
    }

    /** Such a hold may last until somebody repairs the mainline. */
    private static boolean isHeldWithoutBound(PendingChange change) {
        return change.holdReason != null && change.holdReason != HoldReason.SUSPECTED;
    }

    /**
     * A change that has passed needs no other to build. The author of a possible fix of the mainline must learn that it
     * loses its builds, because the held changes may be waiting for it.
     */
    private static boolean mustReportFailure(QueueState state, PendingChange change, Verdict.Failed failed) {
        return VerdictRules.findEligiblePass(change) != null
                || (failed.reason() == FailureReason.BUILDS_LOST
                        && change.getHoldHistory().retryCount() > 0
                        && state.attribution.hasBreakageOn(change.getSpec().targets()));
    }

    static Stream<PendingChange> streamHeldPredecessors(QueueState state, PendingChange change) {
        return state.getRulesVersion() >= RulesVersion.V4
                ? DisplacedChanges.streamHeldPredecessors(state, change)
                : state.mainline.heldChanges.getChanges().stream()
                        .filter(held -> DisplacedChanges.isHeldOnlyBySuspects(state, held)
                                && DisplacedChanges.streamHeldStack(state, held)
                                        .allMatch(member -> DisplacedChanges.isAcceptedBefore(member, change)));
    }

    private static Stream<PendingChange> streamDisplacedPredecessors(QueueState state, PendingChange change) {
        if (state.getRulesVersion() < RulesVersion.V3) {
            return change.getDependents().stream()
                    .filter(other -> change.isPrioritized() && other.getSequence() < change.getSequence());
        }
        return Stream.concat(DisplacedChanges.streamOvertakenChanges(change), streamHeldPredecessors(state, change));
    }

    /**
     * Returns the changes whose confirmed failure did not count because of changes that can no longer land. They would have
     * failed without those holds, so no later change waits for them. A chain of holds thus ends with the suspects that began it.
     */
    private static Set<PendingChange> findUnexplainedFailures(QueueState state) {
        List<PendingChange> waitingChanges = state.getPendingAndHeldChanges().stream()
                .filter(change -> change.holdHistory != null
                        && !change.holdHistory.listAllAwaitedChanges().isEmpty()
                        && VerdictRules.findEligiblePass(change) == null)
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .toList();
        Set<PendingChange> result = new HashSet<>();
        for (PendingChange change : waitingChanges) {
            if (change.getHoldHistory().awaitedChanges().stream().allMatch(id -> {
                PendingChange awaited = state.findUndecidedChange(id);
                return awaited == null ? !mayProvideContent(state.findVerdict(id)) : result.contains(awaited);
            })) {
                result.add(change);
            }
        }
        return result;
    }

    private static boolean mayProvideContent(@Nullable Verdict verdict) {
        return verdict instanceof Verdict.Landed
                || (verdict instanceof Verdict.Failed failed && failed.reason() == FailureReason.EMPTY_DIFF)
                || (verdict instanceof Verdict.Cancelled cancelled && cancelled.supersededBy() != null);
    }
}
