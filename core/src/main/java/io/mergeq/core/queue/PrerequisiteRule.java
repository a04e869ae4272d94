package io.mergeq.core.queue;

import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.mainline.HoldReason;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A change may need any conflicting change that was accepted before it, without declaring that. It must not fail while a move
 * or a hold keeps such a change out of its builds. It waits only for changes that precede it in {@link
 * PendingChange#ACCEPTANCE_ORDER}, so the waits have no cycle.
 */
final class PrerequisiteRule {
    /** Before rules version 4 nothing retries a held change, so the fix of the mainline must not wait for its repair. */
    private static final Set<HoldReason> V3_AWAITED_HOLDS =
            Set.of(HoldReason.SUSPECTED, HoldReason.PREREQUISITE_HELD, HoldReason.PARENT_HELD);

    private PrerequisiteRule() {}

    /** Returns the earlier changes that are held or follow {@code change}, and whose absence may explain {@code failed}. */
    static List<PendingChange> listMissingChanges(QueueState state, PendingChange change, Verdict.Failed failed) {
        String target = Objects.requireNonNullElse(failed.target(), ChangeSpec.ALL_TARGETS);
        Stream<PendingChange> candidates = streamDisplacedPredecessors(state, change)
                .filter(other -> other.getSpec().affectsTarget(target));
        if (state.rulesVersion < RulesVersion.V4) {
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
        return missingChanges.stream().allMatch(PrerequisiteRule::isHeldWithoutBound)
                        && PrerequisiteTrial.isFailureIndependent(state, change, missingChanges, failed.target())
                ? List.of()
                : missingChanges;
    }

    /** Returns whether the hold of {@code change} ends without a repair of the mainline. */
    static boolean isHeldOnlyBySuspects(QueueState state, PendingChange change) {
        return streamHeldStack(state, change).allMatch(member -> V3_AWAITED_HOLDS.contains(member.holdReason));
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

    /** Returns the held changes that were accepted before {@code change}. */
    static Stream<PendingChange> streamHeldPredecessors(QueueState state, PendingChange change) {
        // An earlier container provides the content of a contained change. One that has superseded it may be later.
        Stream<PendingChange> heldChanges = state.mainline.heldChanges.values().stream()
                .filter(held -> streamHeldStack(state, held)
                        .allMatch(member -> member.holdReason != HoldReason.CONTAINED
                                || ContainedChanges.streamContainers(state, member)
                                        .allMatch(container -> isAcceptedBefore(change, container))));
        if (state.rulesVersion >= RulesVersion.V4) {
            // A change that arrives while an earlier one no longer merges was not written on top of it.
            return heldChanges.filter(held -> isAcceptedBefore(held, change)
                    && streamHeldStack(state, held)
                            .noneMatch(member -> member.holdReason == HoldReason.REWRITE_CONFLICT
                                    && member.getHoldHistory().heldAtMs() < change.getAcceptedAtMs()));
        }
        return heldChanges.filter(held -> streamHeldStack(state, held)
                .allMatch(member -> V3_AWAITED_HOLDS.contains(member.holdReason) && isAcceptedBefore(member, change)));
    }

    private static Stream<PendingChange> streamDisplacedPredecessors(QueueState state, PendingChange change) {
        Stream<PendingChange> dependents = change.getDependents().stream();
        if (state.rulesVersion < RulesVersion.V3) {
            return dependents.filter(other -> change.isPrioritized() && other.getSequence() < change.getSequence());
        }
        return Stream.concat(
                dependents.filter(other -> isAcceptedBefore(other, change)), streamHeldPredecessors(state, change));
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

    /** Returns {@code change} and its held stack ancestors. */
    private static Stream<PendingChange> streamHeldStack(QueueState state, PendingChange change) {
        return Stream.iterate(
                change,
                Objects::nonNull,
                member -> state.mainline.heldChanges.get(member.getSpec().parent()));
    }

    private static boolean isAcceptedBefore(PendingChange first, PendingChange second) {
        return PendingChange.ACCEPTANCE_ORDER.compare(first, second) < 0;
    }
}
