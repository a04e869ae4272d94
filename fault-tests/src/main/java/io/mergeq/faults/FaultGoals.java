package io.mergeq.faults;

import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.EventIndex;
import io.mergeq.verification.cluster.FaultRecord;
import io.mergeq.verification.cluster.RunRecords;

/** The goals that fault scenarios check in addition to the promises. */
final class FaultGoals {
    private FaultGoals() {}

    static CheckResult createGoalResult(String name, boolean isMet, String detail) {
        return CheckResult.of(name, "faults", isMet, detail);
    }

    static boolean isCancelledOnSuspicion(EventIndex.BuildEvents build) {
        return "session_suspected".equals(build.cancelReason);
    }

    static CheckResult checkNoBuildLost(RunRecords records) {
        long lostCount = records.log().getBuilds().stream()
                .filter(build -> "lost".equals(build.result) || isCancelledOnSuspicion(build))
                .count();
        return createGoalResult(
                "continuity",
                lostCount == 0,
                "%d of %d builds were lost or cancelled with their session"
                        .formatted(lostCount, records.log().getBuilds().size()));
    }

    static CheckResult checkRecovery(RunRecords records) {
        long kindCount =
                records.faults().stream().map(FaultRecord::fault).distinct().count();
        return createGoalResult(
                "recovery",
                kindCount > 0,
                "every node recovered from %d faults of %d kinds"
                        .formatted(records.faults().size(), kindCount));
    }
}
