package io.mergeq.core.state;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.ControlState;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.FreezeCalendar;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.Freezes;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.LandingSchedule;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.SequenceIndex;
import io.mergeq.core.model.Verdict;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Read access to one queue without payloads. It is valid only on the thread that applies commands. */
public interface QueueView extends SequenceIndex {
    QueueName getName();

    QueueSettings getSettings();

    ClusterView getCluster();

    /** See {@link ClusterView#getTimeMs}. */
    default long getTimeMs() {
        return getCluster().getTimeMs();
    }

    /** See {@link ClusterView#getRulesVersion}. */
    default int getRulesVersion() {
        return getCluster().getRulesVersion();
    }

    /** See {@link ClusterView#getRules}. */
    default Rules getRules() {
        return getCluster().getRules();
    }

    /** See {@link ClusterView#getControlVersion}. */
    default long getControlVersion() {
        return getCluster().getControlVersion();
    }

    ControlState getControls();

    /** Returns a number that is at most the sequence of each change of this queue, and above those of an earlier queue of its name. */
    long getFirstSequence();

    /** Returns a number above the sequences that this queue has assigned, and at most the next one. It is 0 before the first. */
    long getNextSequence();

    /** Returns the pending changes in queue order. */
    Collection<PendingChange> getPendingChanges();

    /** Returns the pending changes that literally list {@code target}. The result is live until it is empty. */
    TargetQueue getTargetQueue(String target);

    @Nullable
    PendingChange findPendingChange(ChangeId id);

    /** Returns the number of hedges that may run on one path. */
    default int getMaxHedgeCount() {
        return getRules().buildRules().getMaxHedgeCount();
    }

    /** Returns this queue's builds and runs, and the slots that it may use. */
    SlotLedger getLedger();

    GroupLedger getGroups();

    /** Returns those of {@link #getPendingChanges} that have had a build, in queue order. */
    List<PendingChange> getBuiltChanges();

    /** Returns those of {@link #getPendingChanges} that have a displacement, in their original order. */
    List<PendingChange> listDisplacedChanges();

    /** Returns the number of changes and targets that searches in the graph have read. It differs between replicas, so no result depends on it. */
    long getGraphStepCount();

    /** Returns false while {@link #getSettings} is {@link QueueSettings#INITIAL} because nothing has set it. */
    boolean hasStoredSettings();

    /** See {@link ClusterView#getLastBuildId}. */
    default long getLastBuildId() {
        return getCluster().getLastBuildId();
    }

    /** Returns the number of changes that ended in {@code state}. */
    long getFinalCount(FinalState state);

    /** Returns the strictest pause. It includes a freeze that has started since the last command of this queue. */
    default @Nullable LandingPause getLandingPause() {
        ControlState controls = getControls();
        LandingPause stored = controls.pauses().findEffectivePause();
        if (!controls.freezes().isUpdateDue(getTimeMs())) {
            return stored;
        }
        return Stream.of(stored, getFreezeCalendar().findPause(getTimeMs()))
                .filter(Objects::nonNull)
                .min(LandingPause.STRICTEST_FIRST)
                .orElse(null);
    }

    default LandingSchedule getLandingSchedule() {
        return new LandingSchedule(getControls().pauses(), getFreezeCalendar());
    }

    /** Returns the queue's own freeze windows, and then those of its pattern. */
    default FreezeCalendar getFreezeCalendar() {
        Freezes own = getControls().freezes();
        Stream<FreezeWindow> inherited = Stream.ofNullable(getSettings().parent())
                .flatMap(name -> Stream.ofNullable(getCluster().findQueue(name)))
                .flatMap(pattern -> pattern.getControls().freezes().windows().stream())
                .map(window -> window.withName(getInheritedWindowName(window.name())))
                .filter(window -> !own.hasWindow(window.name()));
        return new FreezeCalendar(
                Stream.concat(own.windows().stream(), inherited).toList(), own.lifts());
    }

    /** Returns the name that the pattern's window {@code name} has in this queue: {@code PATTERN/name} if an own window has {@code name}. */
    default String getInheritedWindowName(String name) {
        QueueName parent = getSettings().parent();
        String inheritedName = name;
        if (parent != null && getCluster().getRules().orderRules().separatesWindowNames()) {
            while (getControls().freezes().hasWindow(inheritedName)) {
                inheritedName = parent + "/" + inheritedName;
            }
        }
        return inheritedName;
    }

    /** Returns whether the queue has a pause that did not come from its pattern. */
    default boolean hasOwnPause() {
        return getControls().pauses().own() != null;
    }

    default boolean isLandingPausedFor(PendingChange change) {
        LandingPause pause = getLandingPause();
        return pause != null && pause.stopsChange(change.isPrioritized());
    }

    MainlineView getMainline();

    AttributionView getAttribution();

    /** Returns null unless the queue has the rules of an earlier release, under which the leader does not decide failures. */
    @Nullable
    LegacyFailureView findLegacyFailureView();

    /** Returns the conflicting changes that were accepted before {@code change} and are held or behind it, in order of acceptance. */
    List<PendingChange> listDisplacedPredecessors(PendingChange change);

    /** Returns null unless the change {@code id} is pending, held or final. */
    @Nullable
    ChangeSpec findSpec(ChangeId id);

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
        return getPendingChanges().size() + getMainline().countHeldChanges();
    }

    /** Returns whether a fault of the mainline has displaced any change, so that a later one may be {@link PendingChange#isAwaitingCheck}. */
    boolean hasChangeDisplacedByMainline();

    /** Returns when change {@code id}, which must be final, got its verdict. */
    long getResolvedAtMs(ChangeId id);

    /** Returns null unless the change is final. */
    @Nullable
    Verdict findVerdict(ChangeId id);

    /** Returns whether the fault of the mainline is a timeout of a build that no change needs any more. Any later pass ends it. */
    default boolean isMainlineFaultObsolete() {
        return getAttribution().isFullBuildTimeout()
                && getPendingAndHeldChanges().stream()
                        .noneMatch(change -> change.getSpec().affectsAllTargets());
    }
}
