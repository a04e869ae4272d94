package io.mergeq.core.state;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineRewrite;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.TargetSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated knowledge of the git remote. It stays empty in a queue without a repository. */
@Internal
public final class MainlineState implements MainlineView {
    public final HeldChanges heldChanges = new HeldChanges();

    /** The targets of the direct pushes that no passed check includes. */
    public final TargetSet unverifiedTargets = new TargetSet();

    // Only rules versions 1 and 2 use the next five fields and breakage.

    /** The targets of the direct pushes since the latest check was funded. */
    public final TargetSet pushedTargets = new TargetSet();

    /** The targets of the direct pushes and landings since the latest check was funded. */
    public final TargetSet modifiedTargets = new TargetSet();

    /** The check that holds a slot. */
    @Nullable
    public Build check;

    /** The number of consecutive failed checks. */
    public int failedCheckCount;

    /** The sequence of the first change that was accepted after the oldest unverified push. */
    public long firstCandidateFixSequence;

    public final AnalysisConflicts analysisConflicts = new AnalysisConflicts();

    @Nullable
    public String commit;

    @Nullable
    public LandingIntent intent;

    @Nullable
    public MainlineBreakage breakage;

    @Nullable
    public MainlineRewrite lastRewrite;

    @Nullable
    public String remoteError;

    public long position;
    long fencePosition;
    public RollbackState rollbacks = RollbackState.EMPTY;

    private final AttributionState attribution;

    public MainlineState(AttributionState attribution) {
        this.attribution = attribution;
    }

    @Override
    public QueueMode getMode() {
        return commit == null ? QueueMode.SIMULATED : QueueMode.GIT;
    }

    @Override
    public @Nullable String getCommit() {
        return commit;
    }

    @Override
    public @Nullable LandingIntent getIntent() {
        return intent;
    }

    @Override
    public long getPosition() {
        return position;
    }

    @Override
    public long getFencePosition() {
        return fencePosition;
    }

    /** Records that the remote's fence has {@code newPosition}. After a restore, that may be a position of the predecessor. */
    public void confirmFence(long newPosition) {
        fencePosition = Math.max(fencePosition, newPosition);
        position = Math.max(position, newPosition);
    }

    @Override
    public RollbackState getRollbacks() {
        return rollbacks;
    }

    /** The push of the lost commits moves the fence, so it needs a position. */
    public void resolveRollback(Control.ResolveRollback decision) throws CommandRejectedException {
        if (rollbacks.openRollback() != null
                && decision.mainlineCommit() != null
                && !decision.mainlineCommit().equals(getCommit())) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT,
                    "the remote has lost " + getCommit() + ", not mainline_commit " + decision.mainlineCommit());
        }
        rollbacks = rollbacks.withDecision(decision);
        position++;
    }

    @Override
    public boolean isLanding(ChangeId change) {
        return intent != null && intent.getChanges().contains(change);
    }

    @Override
    public List<PendingChange> getHeldChanges() {
        return heldChanges.getChanges().stream()
                .sorted(PendingChange.QUEUE_ORDER)
                .toList();
    }

    @Override
    public int countHeldChanges(HoldReason reason) {
        return heldChanges.countChanges(reason);
    }

    @Override
    public int countHeldChanges() {
        return heldChanges.getChanges().size();
    }

    @Override
    public Stream<PendingChange> streamHeldChanges(HoldReason reason) {
        return heldChanges.streamChanges(reason);
    }

    @Override
    public boolean isVerified() {
        return unverifiedTargets.isEmpty();
    }

    @Override
    public @Nullable MainlineBreakage getBreakage() {
        return breakage != null ? breakage : attribution.breakage;
    }

    @Override
    public @Nullable MainlineRewrite getLastRewrite() {
        return lastRewrite;
    }

    @Override
    public @Nullable String getRemoteError() {
        return remoteError;
    }

    public MainlineSnapshot createSnapshot() {
        return new MainlineSnapshot(
                commit,
                intent,
                breakage,
                lastRewrite,
                remoteError,
                unverifiedTargets.toList(),
                check == null ? List.of() : check.getTargets(),
                pushedTargets.toList(),
                modifiedTargets.toList(),
                failedCheckCount,
                firstCandidateFixSequence,
                Map.copyOf(analysisConflicts.minSequences),
                position,
                fencePosition,
                rollbacks.openRollback(),
                rollbacks.acceptedLosses());
    }

    /** Restores all but {@link #heldChanges} and {@link #check}, which are stored with the other changes and builds. */
    public void restoreSnapshot(MainlineSnapshot snapshot) {
        commit = snapshot.commit();
        intent = snapshot.intent();
        breakage = snapshot.breakage();
        lastRewrite = snapshot.lastRewrite();
        remoteError = snapshot.remoteError();
        unverifiedTargets.addAll(snapshot.unverifiedTargets());
        pushedTargets.addAll(snapshot.pushedTargets());
        modifiedTargets.addAll(snapshot.modifiedTargets());
        failedCheckCount = snapshot.failedCheckCount();
        firstCandidateFixSequence = snapshot.firstCandidateFixSequence();
        analysisConflicts.minSequences.putAll(snapshot.minAnalysisSequences());
        position = snapshot.position();
        fencePosition = snapshot.fencePosition();
        rollbacks = new RollbackState(snapshot.rollback(), snapshot.acceptedLosses());
    }
}
