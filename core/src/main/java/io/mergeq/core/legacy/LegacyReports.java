package io.mergeq.core.legacy;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.StopReason;
import io.mergeq.core.model.TestResults;
import java.util.List;

/** Releases up to 0.5 have no {@link StopReason} in their reports, and their rules read the message instead. */
public final class LegacyReports {
    private LegacyReports() {}

    /** Returns {@code report} as the releases of rules {@code version}, which is below 5, decode it. */
    static BuildReport downgradeReport(BuildReport report, int version) {
        return new BuildReport(
                report.result(),
                report.failedTargets(),
                report.message(),
                report.mergeFailure(),
                version < RulesVersion.V3 ? List.of() : report.hintedChanges(),
                report.addedDependencies(),
                /* hasPassedCheck= */ false,
                inferStopReason(report.result(), report.message()),
                TestResults.NONE);
    }

    /** Returns the reason of a report that does not state one. */
    public static StopReason inferStopReason(BuildResult result, String message) {
        if (result == BuildResult.FAILED && message.startsWith("the command exceeded its timeout of ")) {
            return StopReason.TIMEOUT;
        }
        if (result == BuildResult.LOST && message.equals("the worker's session ended")) {
            return StopReason.SESSION_END;
        }
        return message.equals("the worker shut down") ? StopReason.WORKER_SHUTDOWN : StopReason.NONE;
    }
}
