package io.mergeq.verification.cluster;

import io.mergeq.api.ApiJson;
import io.mergeq.simulator.workload.JsonLinesReader;
import io.mergeq.verification.log.CheckReport;
import io.mergeq.verification.log.HistoryChecker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Everything that was recorded about one cluster.
 *
 * @param logReport the result of checking the event log by itself
 * @param hasEnded false if the cluster was still busy, so that the log may be ahead of the other records
 */
public record RunRecords(
        EventIndex log,
        CheckReport logReport,
        boolean hasEnded,
        List<ClientOperation> operations,
        WorkerActivity activity,
        List<FaultRecord> faults) {
    /** Event times are rounded to milliseconds. */
    private static final double LOG_TOLERANCE_S = 0.002;

    public static RunRecords readRecords(RecordFiles files, EventSource events) {
        // Reading the log last ensures that it covers whatever the clients and workers of a running cluster have seen.
        List<ClientOperation> operations = files.clientHistories.stream()
                .flatMap(file -> ClientOperation.readHistory(file).stream())
                .toList();
        WorkerActivity activity = WorkerActivity.readLogs(files.activityLogs.values());
        List<FaultRecord> faults = new ArrayList<>();
        for (Path file : files.faultLogs) {
            JsonLinesReader.readLines(file, text -> faults.add(ApiJson.MAPPER.readValue(text, FaultRecord.class)));
        }
        EventIndex log = new EventIndex();
        HistoryChecker checker = HistoryChecker.forCluster(LOG_TOLERANCE_S);
        boolean hasEnded = events.readEntries(entry -> {
            checker.checkEntry(entry);
            log.addEntry(entry);
        });
        return new RunRecords(
                log, hasEnded ? checker.finishCheck() : checker.getReport(), hasEnded, operations, activity, faults);
    }
}
