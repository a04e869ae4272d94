package io.mergeq.core.mainline;

import io.mergeq.core.Internal;
import io.mergeq.core.attribution.AttributionState;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.queue.AnalysisConflicts;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The replicated knowledge of the git remote. It stays empty in a queue without a repository. */
@Internal
public final class MainlineState implements MainlineView {
    public final Map<ChangeId, PendingChange> heldChanges = new HashMap<>();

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
    MainlineRewrite lastRewrite;

    @Nullable
    String remoteError;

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
    public boolean isLanding(ChangeId change) {
        return intent != null && intent.getChanges().contains(change);
    }

    @Override
    public List<PendingChange> getHeldChanges() {
        return heldChanges.values().stream().sorted(PendingChange.QUEUE_ORDER).toList();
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
                check == null ? List.of() : check.getHead().getSpec().targets(),
                pushedTargets.toList(),
                modifiedTargets.toList(),
                failedCheckCount,
                firstCandidateFixSequence,
                Map.copyOf(analysisConflicts.minSequences));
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
    }
}
