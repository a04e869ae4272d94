package io.mergeq.core.state;

import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The changes that were accepted before a change, and that a hold or a move keeps out of its builds. */
@Internal
public final class DisplacedChanges {
    private static final Set<HoldReason> SUSPECT_HOLDS =
            Set.of(HoldReason.SUSPECTED, HoldReason.PREREQUISITE_HELD, HoldReason.PARENT_HELD);

    private DisplacedChanges() {}

    /** See {@link QueueView#listDisplacedPredecessors}. */
    public static List<PendingChange> listPredecessors(QueueState state, PendingChange change) {
        return Stream.concat(streamOvertakenChanges(change), streamHeldPredecessors(state, change))
                .filter(other ->
                        !change.getSpec().getSharedTargets(other.getSpec()).isEmpty())
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .toList();
    }

    /** Returns the dependents of {@code change} that were accepted before it. */
    public static Stream<PendingChange> streamOvertakenChanges(PendingChange change) {
        return change.getDependents().stream().filter(other -> isAcceptedBefore(other, change));
    }

    /** Returns the held changes that were accepted before {@code change}, and that it may have been written on top of. */
    public static Stream<PendingChange> streamHeldPredecessors(QueueState state, PendingChange change) {
        return state.mainline.heldChanges.getChanges().stream()
                .filter(held -> isAcceptedBefore(held, change)
                        && streamHeldStack(state, held).allMatch(member -> mayProvideContent(state, member, change)));
    }

    /** Returns whether the hold of {@code change} ends without a repair of the mainline. */
    public static boolean isHeldOnlyBySuspects(QueueState state, PendingChange change) {
        return streamHeldStack(state, change).allMatch(member -> SUSPECT_HOLDS.contains(member.holdReason));
    }

    /** Returns {@code change} and its held stack ancestors. */
    public static Stream<PendingChange> streamHeldStack(QueueState state, PendingChange change) {
        return Stream.iterate(
                change,
                Objects::nonNull,
                member -> state.mainline.heldChanges.findChange(member.getSpec().parent()));
    }

    public static boolean isAcceptedBefore(PendingChange first, PendingChange second) {
        return PendingChange.ACCEPTANCE_ORDER.compare(first, second) < 0;
    }

    private static boolean mayProvideContent(QueueState state, PendingChange held, PendingChange change) {
        if (held.holdReason == HoldReason.CONTAINED) {
            // An earlier container provides the content instead. One that has superseded the held change may be later.
            return Containers.streamContainers(state, held).allMatch(container -> isAcceptedBefore(change, container));
        }
        // A change that arrives while an earlier one no longer merges was not written on top of it.
        return held.holdReason != HoldReason.REWRITE_CONFLICT
                || held.getHoldHistory().heldAtMs() >= change.getAcceptedAtMs();
    }
}
