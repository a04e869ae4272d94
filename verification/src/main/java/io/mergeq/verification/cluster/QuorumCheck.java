package io.mergeq.verification.cluster;

import static io.mergeq.verification.cluster.CheckException.requireRecords;
import static io.mergeq.verification.cluster.CheckException.requireTrue;

import io.mergeq.api.events.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * P4: during each recorded loss of quorum, no request succeeds, no new event takes effect and nothing lands. The times in
 * the log count as evidence only if they agree with the workers' clocks; its order always counts.
 */
final class QuorumCheck {
    /** A leader stamps entries until it detects the loss, and they may commit once the quorum is back. */
    private static final long STEP_DOWN_MS = 3_000;

    private static final long MAX_LOG_CLOCK_ERROR_MS = 1_000;

    private record Release(long stoppedAtMs, long cursor, long logTimeMs) {}

    private final RunRecords records;
    private final long toleranceMs;
    private final List<Release> releases = new ArrayList<>();

    QuorumCheck(RunRecords records, long toleranceMs) {
        this.records = records;
        this.toleranceMs = toleranceMs;
        for (BuildRun run : records.activity().runs()) {
            records.log()
                    .findBuild(run.build())
                    .filter(build -> records.log().isReleasedByReport(build, run))
                    .ifPresent(
                            build -> releases.add(new Release(run.endMs(), build.releasedCursor, build.releasedAtMs)));
        }
    }

    String checkQuorumLosses() {
        List<FaultRecord> losses =
                records.faults().stream().filter(FaultRecord::quorumLost).toList();
        requireRecords(!losses.isEmpty(), "no fault log records a loss of quorum");
        long refusedCount = losses.stream().mapToLong(this::checkRequests).sum();
        losses.forEach(this::checkEffects);
        if (isLogClockAccurate()) {
            losses.forEach(this::checkLandingTimes);
        }
        return "nothing landed in %d s without a quorum, and none of %d requests succeeded"
                .formatted(
                        losses.stream()
                                        .mapToLong(loss -> loss.endMs() - loss.startMs())
                                        .sum()
                                / 1000,
                        refusedCount);
    }

    private long checkRequests(FaultRecord loss) {
        List<ClientOperation> operations = records.operations().stream()
                .filter(operation -> isDuring(loss, operation.requestMs()) && isDuring(loss, operation.getResponseMs()))
                .toList();
        for (ClientOperation operation : operations) {
            requireTrue(operation.response().error() != null, "%s succeeded without a quorum", operation);
        }
        return operations.size();
    }

    /** The report of a build that stopped during the loss cannot commit in it, and neither can any later event. */
    private void checkEffects(FaultRecord loss) {
        long uncommittedCursor = releases.stream()
                .filter(release -> release.stoppedAtMs() > loss.startMs() + toleranceMs)
                .mapToLong(Release::cursor)
                .min()
                .orElse(EventIndex.NEVER);
        for (BuildRun run : records.activity().runs()) {
            requireTrue(
                    !isDuring(loss, run.startMs())
                            || records.log()
                                    .findBuild(run.build())
                                    .filter(build -> build.fundedCursor > uncommittedCursor)
                                    .isEmpty(),
                    "build %s was funded and started without a quorum",
                    run.build());
        }
        for (ClientOperation operation : records.operations()) {
            requireTrue(
                    operation.response().event() == null
                            || !isDuring(loss, operation.getResponseMs())
                            || records.log().getChange(operation.response().change()).finalCursor <= uncommittedCursor,
                    "%s was decided and read without a quorum",
                    operation);
        }
    }

    private void checkLandingTimes(FaultRecord loss) {
        for (LogEntry landing : records.log().listLandings()) {
            long logTimeMs = EventIndex.getTimeMs(landing);
            String id = landing.event().findChangeId();
            requireTrue(
                    !isDuring(loss, logTimeMs - STEP_DOWN_MS - MAX_LOG_CLOCK_ERROR_MS)
                            || !isDuring(loss, logTimeMs + MAX_LOG_CLOCK_ERROR_MS),
                    "change %s landed at time_ms %d without a quorum",
                    id,
                    logTimeMs);
        }
    }

    /** Returns whether every build started after the log's time of its funding, and stopped before that of its release. */
    private boolean isLogClockAccurate() {
        return releases.stream()
                        .allMatch(release -> release.stoppedAtMs() <= release.logTimeMs() + MAX_LOG_CLOCK_ERROR_MS)
                && records.activity().runs().stream()
                        .allMatch(run -> records.log()
                                .findBuild(run.build())
                                .filter(build -> build.fundedAtMs > run.startMs() + MAX_LOG_CLOCK_ERROR_MS)
                                .isEmpty());
    }

    private boolean isDuring(FaultRecord loss, long timeMs) {
        return timeMs > loss.startMs() + toleranceMs && timeMs < loss.endMs() - toleranceMs;
    }
}
