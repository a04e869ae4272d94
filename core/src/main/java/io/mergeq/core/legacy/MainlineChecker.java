package io.mergeq.core.legacy;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.MainlineState;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.core.verdicts.HoldManager;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells a broken mainline from a defective change by building the mainline alone after a direct push. Such a check
 * takes the next free slot, and at most one runs at a time.
 */
final class MainlineChecker {
    /** One failure may be a flake. */
    private static final int REQUIRED_FAILURE_COUNT = 2;

    private final QueueState state;
    private final MainlineState mainline;
    private final BuildManager builds;
    private final HoldManager holds;

    MainlineChecker(QueueState state, BuildManager builds, HoldManager holds) {
        this.state = state;
        this.mainline = state.mainline;
        this.builds = builds;
        this.holds = holds;
    }

    void recordDirectPush(List<String> targets) {
        if (mainline.isVerified()) {
            mainline.firstCandidateFixSequence = state.nextSequence;
        }
        mainline.unverifiedTargets.addAll(targets);
        mainline.pushedTargets.addAll(targets);
        mainline.modifiedTargets.addAll(targets);
    }

    void recordLanding(PendingChange change) {
        if (!mainline.isVerified()) {
            mainline.modifiedTargets.addAll(change.getSpec().targets());
        }
    }

    void concludeFinishedCheck() {
        Build check = mainline.check;
        if (check == null || check.getRecord().state() != BuildState.FINISHED) {
            return;
        }
        mainline.check = null;
        if (check.getRecord().result() == BuildResult.PASSED) {
            recordPass(check);
        } else if (check.getRecord().result() == BuildResult.FAILED) {
            recordFailure(check);
        } else {
            requestRecheck();
        }
    }

    void requestRecheck() {
        mainline.modifiedTargets.addAll(mainline.unverifiedTargets.toList());
    }

    void fundDueCheck() {
        if (mainline.isVerified() || mainline.check != null || state.ledger.getFreeSlotCount() == 0) {
            return;
        }
        if (mainline.breakage == null || mainline.unverifiedTargets.intersects(mainline.modifiedTargets.toList())) {
            mainline.pushedTargets.clear();
            mainline.modifiedTargets.clear();
            mainline.check = builds.fundMainlineCheck(
                    mainline.unverifiedTargets.toList(),
                    state.ledger.chooseSession(Set.of(), /* spreadsBuilds= */ false));
        }
    }

    private void recordPass(Build check) {
        mainline.unverifiedTargets.clear();
        mainline.unverifiedTargets.addAll(mainline.pushedTargets.toList());
        mainline.breakage = null;
        state.events.add(new MainlineEvent.MainlineVerified(check.getId()));
        if (mainline.failedCheckCount > 0) {
            invalidateBuildsBefore(check);
        }
        mainline.failedCheckCount = 0;
        // Later direct pushes may keep the mainline unverified, which must not prolong these holds.
        holds.releaseChanges(change -> change.holdReason != HoldReason.REWRITE_CONFLICT);
    }

    /** Discards builds that may have failed, or may yet fail, because of the breakage that {@code check} found fixed. */
    private void invalidateBuildsBefore(Build check) {
        for (PendingChange change : state.graph.getChanges()) {
            boolean suspect = Stream.concat(change.runningBuilds.stream(), change.conclusiveBuilds.stream())
                    .anyMatch(build -> build.getId().value() < check.getId().value()
                            && !build.getRecord().isContradicted());
            if (suspect && VerdictRules.findEligiblePass(change) == null) {
                state.events.add(new MainlineEvent.BuildsInvalidated(change.getId()));
                builds.invalidateBuilds(change);
            }
        }
    }

    private void recordFailure(Build check) {

        List<String> namedTargets = check.getRecord().failedTargets().stream()
                .filter(check::affectsTarget)
                .toList();
        List<String> targets = namedTargets.isEmpty() ? check.getTargets() : namedTargets;
        // A later commit that modifies the failed targets may be their fix.
        if (++mainline.failedCheckCount < REQUIRED_FAILURE_COUNT || mainline.modifiedTargets.intersects(targets)) {
            return;
        }
        mainline.breakage =
                new MainlineBreakage(Objects.requireNonNull(check.getSpec().mainlineCommit()), check.getId(), targets);
        state.events.add(new MainlineEvent.MainlineBroken(mainline.breakage));

        // A change that was accepted after the push may be the fix, so it is held only once its own builds fail.
        TargetSet brokenTargets = TargetSet.of(targets);
        for (PendingChange change : List.copyOf(state.graph.getChanges())) {
            if (change.holdReason == null
                    && change.getSequence() < mainline.firstCandidateFixSequence
                    && brokenTargets.intersects(change.getSpec().targets())
                    && VerdictRules.findEligiblePass(change) == null) {
                holds.holdChange(change, HoldReason.MAINLINE_BROKEN);
            }
        }
    }
}
