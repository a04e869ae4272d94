package io.mergeq.core.legacy;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.MoveLimit;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.OrderRules;
import io.mergeq.core.state.PendingChange;
import java.util.Comparator;

/** The rules of earlier releases about submissions, holds, moves and controls. */
final class LegacyOrderRules extends OrderRules {
    private final int version;

    LegacyOrderRules(int version) {
        this.version = version;
    }

    @Override
    public boolean movesUrgentChanges() {
        return version >= RulesVersion.V2;
    }

    @Override
    public boolean refutesReorderedBuilds() {
        return version >= RulesVersion.V3;
    }

    @Override
    public MoveLimit recordMove(MoveLimit limit, long timeMs, long nextSequence) {
        return version < RulesVersion.V4 && limit.isRoundOpen(timeMs)
                ? limit
                : super.recordMove(limit, timeMs, nextSequence);
    }

    @Override
    public MoveLimit recordVerdictAfterMove(MoveLimit limit, long timeMs) {
        return version >= RulesVersion.V6 ? super.recordVerdictAfterMove(limit, timeMs) : limit;
    }

    @Override
    public boolean recordsHoldHistory() {
        return version >= RulesVersion.V4;
    }

    @Override
    public boolean isFormerDependency(PendingChange other, PendingChange suspect) {
        return version < RulesVersion.V4 || super.isFormerDependency(other, suspect);
    }

    @Override
    public Comparator<PendingChange> getReleaseOrder() {
        return version >= RulesVersion.V4 ? super.getReleaseOrder() : PendingChange.QUEUE_ORDER;
    }

    @Override
    public boolean returnsDisplacedChanges() {
        return version >= RulesVersion.V5;
    }

    @Override
    public boolean releasesUrgentContainedChanges() {
        return version >= RulesVersion.V6;
    }

    @Override
    public boolean landsChildWithoutParent() {
        return version >= RulesVersion.V4;
    }

    @Override
    public boolean countsDirectPushes() {
        return version >= RulesVersion.V5;
    }

    @Override
    public boolean tracksAnalysisConflicts() {
        return version >= RulesVersion.V2;
    }

    @Override
    public boolean reservesAliases() {
        return version >= RulesVersion.V4;
    }

    @Override
    public boolean limitsInheritedTargets() {
        return version >= RulesVersion.V4;
    }

    @Override
    public boolean isReservedId(ChangeId id) {
        return version < RulesVersion.V4 && id.equals(ChangeId.MAINLINE);
    }

    @Override
    public boolean logsSubmitter() {
        return version >= RulesVersion.V2;
    }

    @Override
    public boolean rejectsUndoneRequests() {
        return version >= RulesVersion.V4;
    }

    @Override
    public boolean comparesControlScopes() {
        return version >= RulesVersion.V6;
    }

    @Override
    public boolean pausesNewQueues() {
        return version >= RulesVersion.V6;
    }

    @Override
    public boolean separatesWindowNames() {
        return version >= RulesVersion.V6;
    }

    @Override
    public boolean keepsLiftsAtZoneUpdate() {
        return version >= RulesVersion.V6;
    }

    @Override
    public boolean sharesAliasesAcrossQueues() {
        return version >= RulesVersion.V6;
    }
}
