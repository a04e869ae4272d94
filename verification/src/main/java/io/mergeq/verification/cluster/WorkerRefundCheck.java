package io.mergeq.verification.cluster;

import static io.mergeq.verification.cluster.CheckException.requireRecords;
import static io.mergeq.verification.cluster.CheckException.requireTrue;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.mergeq.verification.cluster.WorkerRuns.FundedRun;
import java.util.Comparator;
import java.util.List;

/** P5 as the workers recorded it. */
record WorkerRefundCheck(RunRecords records, WorkerRuns runs, long toleranceMs) {
    private static final long MAX_REFUND_DELAY_MS = 5_000;
    /** How long after its end a fault may still delay reports: a keepalive timeout and an election. */
    private static final long RECOVERY_MS = 15_000;

    /** A slot was still charged when any build that was released before it stopped, which bounds its delay from below. */
    String checkRefunds() {
        long latestStopMs = 0;
        long maxDelayMs = 0;
        RangeSet<Long> healthyTime = TreeRangeSet.create(List.of(Range.<Long>all()));
        records.faults()
                .forEach(fault -> healthyTime.remove(Range.closed(fault.startMs(), fault.endMs() + RECOVERY_MS)));
        for (FundedRun funded : runs.getFundedRuns().stream()
                .sorted(Comparator.comparingLong(funded -> funded.events().releasedCursor))
                .toList()) {
            BuildRun run = funded.run();
            requireTrue(
                    !"cancelled".equals(run.result()) || funded.events().cancelCursor != EventIndex.NEVER,
                    "build %s stopped as cancelled without a request",
                    run.build());
            requireTrue(
                    funded.events().releasedCursor != EventIndex.NEVER || !records.hasEnded(),
                    "the slot of build %s was never released",
                    run.build());
            if (records.log().isReleasedByReport(funded.events(), run)) {
                latestStopMs = Math.max(latestStopMs, run.endMs());
                long delayMs = healthyTime.subRangeSet(Range.closed(run.endMs(), latestStopMs)).asRanges().stream()
                                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                                .sum()
                        - toleranceMs;
                requireTrue(
                        delayMs <= MAX_REFUND_DELAY_MS || records.faults().isEmpty(),
                        "build %s held its slot for %d ms without a fault after it stopped",
                        run.build(),
                        delayMs);
                maxDelayMs = Math.max(maxDelayMs, delayMs);
            }
        }
        runs.requireAllWorkers();
        requireRecords(
                maxDelayMs <= MAX_REFUND_DELAY_MS,
                "a slot was released " + maxDelayMs + " ms late, and there is no fault log to explain it");
        return "stopped builds released their slots in order, within " + MAX_REFUND_DELAY_MS + " ms outside faults";
    }
}
