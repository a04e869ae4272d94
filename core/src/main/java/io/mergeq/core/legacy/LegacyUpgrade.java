package io.mergeq.core.legacy;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.attribution.AttributionCheck.Purpose;
import io.mergeq.core.attribution.AttributionState;
import io.mergeq.core.attribution.DirectPush;
import io.mergeq.core.attribution.FailureStreak;
import io.mergeq.core.attribution.Fault;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.mainline.MainlineState;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.TargetSet;
import java.util.List;

/** Converts the state of the legacy heuristics when a queue reaches {@link RulesVersion#V3}. It changes no build or verdict. */
@Internal
public final class LegacyUpgrade {
    private LegacyUpgrade() {}

    public static void convertState(QueueState state) {
        AttributionState attribution = state.attribution;
        attribution.uncheckedChanges.clear();
        attribution.unconfirmedChanges.clear();
        attribution.workers.replaceAll((name, health) -> health.withStreak(FailureStreak.EMPTY));
        attribution.farmStreak = FailureStreak.EMPTY;
        attribution.failedCheckDurationMs = 0;
        attribution.nextBaselineAtMs = 0;
        attribution.nextTimerAtMs = Long.MAX_VALUE;

        MainlineState mainline = state.mainline;
        convertDirectPushes(state);
        if (mainline.breakage != null) {
            convertBreakage(state, mainline.breakage);
        }
        mainline.check = null;
        mainline.breakage = null;
        mainline.pushedTargets.clear();
        mainline.modifiedTargets.clear();
        mainline.failedCheckCount = 0;
        mainline.firstCandidateFixSequence = 0;
    }

    /** A running check includes every unverified push except those in {@code pushedTargets}. */
    private static void convertDirectPushes(QueueState state) {
        MainlineState mainline = state.mainline;
        TargetSet uncheckedTargets = mainline.unverifiedTargets;
        long sequence = mainline.firstCandidateFixSequence;
        if (mainline.check != null) {
            BuildSpec spec = mainline.check.getSpec();
            List<String> targets = mainline.check.getHead().getSpec().targets();
            state.attribution.runningChecks.put(
                    spec.id(),
                    new AttributionCheck(
                            spec.id(),
                            Purpose.DIRECT_PUSH,
                            spec.workerName(),
                            spec.fundedAtMs(),
                            targets,
                            spec.head()));
            state.attribution.directPushes.add(new DirectPush(targets, spec.id(), sequence));
            uncheckedTargets = mainline.pushedTargets;
        }
        if (!uncheckedTargets.isEmpty()) {
            state.attribution.directPushes.add(
                    new DirectPush(uncheckedTargets.toList(), new BuildId(state.nextBuildId), sequence));
        }
    }

    private static void convertBreakage(QueueState state, MainlineBreakage breakage) {
        TargetSet targets = TargetSet.of(breakage.targets());
        BuildId build = breakage.build();
        Fault fault = state.attribution.mainlineFault;
        if (fault != null) {
            targets.addAll(fault.targets());
            build = fault.build().isAfter(build) ? fault.build() : build;
        }
        state.attribution.mainlineFault = new Fault(targets.toList(), ChangeId.MAINLINE, build, "", state.timeMs, 0);
        state.attribution.breakage = new MainlineBreakage(breakage.commit(), breakage.build(), targets.toList());
    }
}
