package io.mergeq.cli.verify;

import static io.mergeq.cli.verify.CheckException.requireRecords;
import static io.mergeq.cli.verify.CheckException.requireTrue;

import io.mergeq.api.events.LogEntry;
import java.util.List;

/** P4: during each recorded loss of quorum, no request succeeds, no new build starts and nothing lands. */
final class QuorumCheck {
    /** A leader stamps entries until it detects the loss, and they may commit once the quorum is back. */
    private static final long STEP_DOWN_MS = 3_000;

    private final RunRecords records;
    private final long toleranceMs;

    QuorumCheck(RunRecords records, long toleranceMs) {
        this.records = records;
        this.toleranceMs = toleranceMs;
    }

    String checkQuorumLosses(boolean isLogClockAhead) {
        List<FaultRecord> losses =
                records.faults().stream().filter(FaultRecord::quorumLost).toList();
        requireRecords(!losses.isEmpty(), "no fault log records a loss of quorum");
        long refusedCount = losses.stream().mapToLong(this::checkRequests).sum();
        requireRecords(
                !isLogClockAhead,
                "no request succeeded without a quorum, but the log's clock is ahead of the workers' by more than --clock-tolerance-ms");
        losses.forEach(this::checkEvents);
        return "nothing landed in %d losses of quorum (%d s), and none of %d requests succeeded"
                .formatted(
                        losses.size(),
                        losses.stream()
                                        .mapToLong(loss -> loss.endMs() - loss.startMs())
                                        .sum()
                                / 1000,
                        refusedCount);
    }

    private long checkRequests(FaultRecord loss) {
        List<ClientOperation> operations = records.operations().stream()
                .filter(operation -> isDuring(loss, operation.requestMs(), operation.getResponseMs()))
                .toList();
        for (ClientOperation operation : operations) {
            requireTrue(operation.response().error() != null, "%s succeeded without a quorum", operation);
        }
        return operations.size();
    }

    private void checkEvents(FaultRecord loss) {
        for (LogEntry landing : records.log().listLandings()) {
            long timeMs = EventIndex.getTimeMs(landing);
            requireTrue(
                    !isDuring(loss, timeMs - STEP_DOWN_MS, timeMs),
                    "change %s landed at time_ms %d without a quorum",
                    landing.event().findChangeId(),
                    timeMs);
        }
        for (BuildRun run : records.activity().runs()) {
            records.log()
                    .findBuild(run.build())
                    .ifPresent(build -> requireTrue(
                            !isDuring(loss, build.fundedAtMs, run.startMs()),
                            "build %s was funded and started without a quorum",
                            run.build()));
        }
    }

    private boolean isDuring(FaultRecord loss, long startMs, long endMs) {
        return startMs > loss.startMs() + toleranceMs && endMs < loss.endMs() - toleranceMs;
    }
}
