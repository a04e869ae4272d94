package io.mergeq.core.queue;

import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.mainline.HoldReason;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A change may need any conflicting change that was accepted before it, without declaring that. It must not fail while a move
 * or a suspect's hold keeps such a change out of its builds.
 */
final class PrerequisiteRule {
    /** A change waits only for changes that precede it in this total order, so the waits have no cycle. */
    private static final Comparator<PendingChange> ACCEPTANCE_ORDER =
            Comparator.comparingLong(PendingChange::getAcceptedAtMs).thenComparingLong(PendingChange::getSequence);

    /** Other holds last until somebody repairs the mainline, and the waiting change may be that fix. */
    private static final Set<HoldReason> AWAITED_HOLDS =
            Set.of(HoldReason.SUSPECTED, HoldReason.PREREQUISITE_HELD, HoldReason.PARENT_HELD);

    private PrerequisiteRule() {}

    /** Returns whether an earlier change that affects the target of {@code failed} is held or follows {@code change}. */
    static boolean mayLackPrerequisite(QueueState state, PendingChange change, Verdict.Failed failed) {
        String target = Objects.requireNonNullElse(failed.target(), ChangeSpec.ALL_TARGETS);
        return failed.reason() == FailureReason.BUILD_FAILED
                && streamDisplacedPredecessors(state, change)
                        .anyMatch(other -> other.getSpec().affectsTarget(target));
    }

    /** Returns the held changes that were accepted before {@code change}, except those that may never be released. */
    static Stream<PendingChange> streamHeldPredecessors(QueueState state, PendingChange change) {
        return state.mainline.heldChanges.values().stream()
                .filter(held -> Stream.iterate(
                                held,
                                Objects::nonNull,
                                member -> state.mainline.heldChanges.get(
                                        member.getSpec().parent()))
                        .allMatch(member -> AWAITED_HOLDS.contains(member.holdReason)
                                && ACCEPTANCE_ORDER.compare(member, change) < 0));
    }

    private static Stream<PendingChange> streamDisplacedPredecessors(QueueState state, PendingChange change) {
        Stream<PendingChange> dependents = change.getDependents().stream();
        if (state.rulesVersion < RulesVersion.V3) {
            return dependents.filter(other -> change.isPrioritized() && other.getSequence() < change.getSequence());
        }
        return Stream.concat(
                dependents.filter(other -> ACCEPTANCE_ORDER.compare(other, change) < 0),
                streamHeldPredecessors(state, change));
    }
}
