package io.mergeq.core.legacy;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.DirectPush;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.EvidenceRules;
import io.mergeq.core.state.LegacyFailureView;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules of earlier releases about checks and faults of the mainline. */
final class LegacyEvidenceRules extends EvidenceRules {
    private final int version;

    LegacyEvidenceRules(int version) {
        this.version = version;
    }

    @Override
    public boolean coversPart(AttributionCheck check, List<String> targets) {
        return version >= RulesVersion.V4
                ? super.coversPart(check, targets)
                : targets.stream().allMatch(check::coversTarget);
    }

    @Override
    public boolean buildsPush(AttributionCheck check, DirectPush push) {
        return (check.job() == null || version >= RulesVersion.V4) && super.buildsPush(check, push);
    }

    @Override
    public boolean recordsCheckExecutor() {
        return version >= RulesVersion.V4;
    }

    @Override
    public boolean reportsRecovery() {
        return version >= RulesVersion.V5;
    }

    @Override
    public boolean distinguishesTimeouts() {
        return version >= RulesVersion.V4;
    }

    @Override
    public boolean tracksSeparateFailures() {
        return version >= RulesVersion.V4;
    }

    @Override
    public boolean mayVerifyHold(AttributionCheck check, PendingChange change) {
        return version < RulesVersion.V4 || super.mayVerifyHold(check, change);
    }

    @Override
    public boolean requiresMatchingEvidence() {
        return version >= RulesVersion.V6;
    }

    @Override
    public boolean provesWorker(Build pass) {
        return version < RulesVersion.V6 || super.provesWorker(pass);
    }

    @Override
    public boolean hasTimers() {
        return version == RulesVersion.V2;
    }

    @Override
    public @Nullable LegacyFailureView findLegacyFailureView(QueueState state) {
        return version >= RulesVersion.V5 ? null : new LegacyVerdicts(state);
    }
}
