package io.mergeq.core.legacy;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Verdict;
import io.mergeq.core.queue.VerdictManager;
import java.util.List;
import java.util.Objects;

/** Applies a verdict that failed or lost builds have made due. */
@Internal
public final class LegacyVerdicts {
    private LegacyVerdicts() {}

    /** Holds {@code change} if a direct push may be the cause of its failure, and defers the failure if anything else may. */
    public static void applyBuildFailure(
            QueueState state, VerdictManager verdicts, PendingChange change, Verdict.Failed failed) {
        if (state.mainline.unverifiedTargets.intersects(
                List.of(Objects.requireNonNullElse(failed.target(), ChangeSpec.ALL_TARGETS)))) {
            verdicts.getHolds()
                    .holdChange(
                            change,
                            state.mainline.breakage == null
                                    ? HoldReason.MAINLINE_UNVERIFIED
                                    : HoldReason.MAINLINE_BROKEN);
        } else if (verdicts.restoreOrderForPrerequisite(change, failed)) {
            return;
        } else if (state.rulesVersion < RulesVersion.V2
                || state.getFailureConfirmation(change).isConfirmed()) {
            verdicts.resolveChange(change, failed);
        } else if (verdicts.deferFailure(change, failed)) {
            state.attribution.uncheckedChanges.add(change.getId());
            state.attribution.unconfirmedChanges.add(change.getId());
        }
    }
}
