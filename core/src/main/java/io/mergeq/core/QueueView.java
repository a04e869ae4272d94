package io.mergeq.core;

import io.mergeq.core.attribution.AttributionView;
import io.mergeq.core.attribution.FailureConfirmation;
import io.mergeq.core.command.Command;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.mainline.MainlineView;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.ControlState;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.LandingPause;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.SequenceIndex;
import io.mergeq.core.queue.TargetQueue;
import io.mergeq.core.queue.Verdict;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Read access to the queue without payloads. It is valid only on the thread that applies commands. */
public interface QueueView extends SequenceIndex {
    /** Returns the time of the latest command. */
    long getTimeMs();

    /** Returns the {@link RulesVersion} under which the next command is applied. */
    int getRulesVersion();

    /** Returns the number of {@link Command.ApplyControl} commands that took effect. */
    default long getControlVersion() {
        return getControls().version();
    }

    ControlState getControls();

    /** Returns the sequence number of the next change that is accepted or released. */
    long getNextSequence();

    /** Returns the pending changes in queue order. */
    Collection<PendingChange> getPendingChanges();

    /** Returns the pending changes that literally list {@code target}. The result is live until it is empty. */
    TargetQueue getTargetQueue(String target);

    @Nullable
    PendingChange findPendingChange(ChangeId id);

    /** Returns the number of hedges that may run on one path. */
    default int getMaxHedgeCount() {
        return getRulesVersion() >= RulesVersion.V2 ? BuildKind.MAX_HEDGES : 1;
    }

    /** Returns the budget, the worker sessions and the builds that hold slots. */
    SlotLedger getLedger();

    /** Returns the value of the most recently assigned build id, or 0. */
    long getLastBuildId();

    /** Returns the number of changes that ended in {@code state}. */
    long getFinalCount(FinalState state);

    default @Nullable LandingPause getLandingPause() {
        return getControls().landingPause();
    }

    default boolean isLandingPausedFor(PendingChange change) {
        LandingPause pause = getLandingPause();
        return pause != null && !(pause.allowUrgent() && change.isPrioritized());
    }

    MainlineView getMainline();

    AttributionView getAttribution();

    /** Returns the evidence against {@code change}. It is valid until the next command. */
    FailureConfirmation getFailureConfirmation(PendingChange change);

    /** Returns the heap that a coordinator needs for the pending and held changes, without their builds. */
    long estimatePendingBytes();

    /** Returns the change {@code id} if it is pending or held. */
    @Nullable
    PendingChange findUndecidedChange(ChangeId id);

    /** Returns the pending and the held changes of {@code author} in queue order, without reading other pending changes. */
    List<PendingChange> listChangesByAuthor(String author);

    /** Like {@link #listChangesByAuthor}, for the changes that {@linkplain ChangeSpec#affectsTarget affect} {@code target}. */
    Collection<PendingChange> listChangesByTarget(String target);

    /** Returns the pending and the held changes in queue order. */
    default Collection<PendingChange> getPendingAndHeldChanges() {
        List<PendingChange> heldChanges = getMainline().getHeldChanges();
        return heldChanges.isEmpty()
                ? getPendingChanges()
                : Stream.concat(heldChanges.stream(), getPendingChanges().stream())
                        .sorted(PendingChange.QUEUE_ORDER)
                        .toList();
    }

    /** Returns the size of {@link #getPendingAndHeldChanges}, without listing the pending changes. */
    default int countPendingAndHeldChanges() {
        return getPendingChanges().size() + getMainline().getHeldChanges().size();
    }

    /** Returns null unless the change is final. */
    @Nullable
    Verdict findVerdict(ChangeId id);
}
