package io.mergeq.core.legacy;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.DirectPush;
import io.mergeq.core.model.FailureStreak;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.AttributionState;
import io.mergeq.core.state.MainlineState;
import io.mergeq.core.state.QueueState;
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

    /** Replaces the samples of passes when a queue reaches {@link RulesVersion#V5}. */
    public static void convertPassSamples(AttributionState attribution) {
        attribution.listRecentPasses().forEach(attribution::addRecentPass);
        attribution.passFundingTimesMs.clear();
        attribution.passFundingTimesMsByJob.clear();
        attribution.meanPassDurationMs = 0;
    }

    /** A running check includes every unverified push except those in {@code pushedTargets}. */
    private static void convertDirectPushes(QueueState state) {
        MainlineState mainline = state.mainline;
        TargetSet uncheckedTargets = mainline.unverifiedTargets;
        long sequence = mainline.firstCandidateFixSequence;
        if (mainline.check != null) {
            BuildSpec spec = mainline.check.getSpec();
            List<String> targets = mainline.check.getTargets();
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
                    new DirectPush(uncheckedTargets.toList(), new BuildId(state.cluster.nextBuildId), sequence));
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
        state.attribution.mainlineFault =
                new Fault(targets.toList(), ChangeId.MAINLINE, build, "", state.getTimeMs(), 0);
        state.attribution.breakage = new MainlineBreakage(breakage.commit(), breakage.build(), targets.toList());
    }
}
