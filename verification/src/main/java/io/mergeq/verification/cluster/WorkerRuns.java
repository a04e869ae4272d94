package io.mergeq.verification.cluster;

import static io.mergeq.verification.cluster.CheckException.requireRecords;

import io.mergeq.core.model.WorkerSession;
import io.mergeq.verification.cluster.EventIndex.BuildEvents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The workers' runs, joined with their events in the log. Checks compare workers' clocks only with each other, and relate
 * them to the log through its order.
 */
final class WorkerRuns {

    record FundedRun(BuildRun run, BuildEvents events) {}

    private final RunRecords records;
    private final long toleranceMs;
    private final List<FundedRun> fundedRuns = new ArrayList<>();
    private final Map<String, BuildRun> runsByBuild = new HashMap<>();

    WorkerRuns(RunRecords records, long toleranceMs) {
        this.records = records;
        this.toleranceMs = toleranceMs;
        for (BuildRun run : records.activity().runs()) {
            runsByBuild.putIfAbsent(run.build(), run);
            records.log().findBuild(run.build()).ifPresent(events -> fundedRuns.add(new FundedRun(run, events)));
        }
    }

    /** Returns the runs that the log funds, in start order. */
    List<FundedRun> getFundedRuns() {
        return fundedRuns;
    }

    @Nullable
    BuildRun findRun(String build) {
        return runsByBuild.get(build);
    }

    /** Returns each run whose funding a restore has discarded, with that restore. */
    Map<BuildRun, EventIndex.Restore> findDiscardedRuns() {
        Map<EventIndex.Restore, Long> earliestBackupTimesMs = new HashMap<>();
        Map<BuildRun, EventIndex.Restore> restoresByRun = new LinkedHashMap<>();
        for (BuildRun run : records.activity().runs()) {
            records.log()
                    .findDiscardingRestore(run)
                    .filter(restore -> run.startMs() + toleranceMs
                            >= earliestBackupTimesMs.computeIfAbsent(restore, this::computeEarliestBackupTimeMs))
                    .ifPresent(restore -> restoresByRun.put(run, restore));
        }
        return restoresByRun;
    }

    boolean isRunningAt(BuildRun run, long timeMs) {
        return run.isEndKnown() && getEndMs(run) > timeMs + toleranceMs;
    }

    /** The logs of a busy cluster's workers are read at different times, so a run counts only until its worker's last record. */
    long getEndMs(BuildRun run) {
        return records.hasEnded() ? run.endMs() : Math.min(run.endMs(), run.recordedUntilMs());
    }

    boolean isWorkerRecorded(BuildEvents build) {
        return records.activity().recordedWorkers().contains(build.funding.worker());
    }

    /** No worker records such a run, so only the checks of the log cover it. */
    static boolean isOnTeamCi(BuildEvents build) {
        return WorkerSession.TEAM_CI.workerName().equals(build.funding.worker());
    }

    void requireAllWorkers() {
        List<String> names = records.log().getBuilds().stream()
                .filter(build -> !isOnTeamCi(build) && !isWorkerRecorded(build))
                .map(build -> String.valueOf(build.funding.worker()))
                .distinct()
                .sorted()
                .toList();
        requireRecords(
                names.isEmpty(),
                "the activity logs of %d workers are missing or have gaps, including %s"
                        .formatted(names.size(), names.stream().limit(3).toList()));
    }

    /** On the workers' clocks, a backup is later than the stop of every run whose report it holds. */
    private long computeEarliestBackupTimeMs(EventIndex.Restore restore) {
        return fundedRuns.stream()
                .filter(funded -> funded.events().releasedCursor < restore.cursor()
                        && records.log().isReleasedByReport(funded.events(), funded.run()))
                .mapToLong(funded -> funded.run().endMs())
                .max()
                .orElse(0);
    }
}
