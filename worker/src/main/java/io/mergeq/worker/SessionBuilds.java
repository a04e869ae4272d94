package io.mergeq.worker;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The builds of one session. A build id moves from unknown to running to stopped to released, may skip states, and never
 * moves back, so it starts at most once.
 */
final class SessionBuilds {
    private final SessionId session;
    private final BuildExecutor executor;
    private final ActivityRecorder recorder;
    private final Consumer<WorkerMessage.ReportBuild> onReport;
    private final Map<BuildId, BuildExecutor.RunningBuild> runningBuilds = new LinkedHashMap<>();
    private final Map<BuildId, WorkerMessage.ReportBuild> uncommittedReports = new LinkedHashMap<>();
    private final Set<BuildId> cancellingBuilds = new HashSet<>();
    private final UnconfirmedFailures failures = new UnconfirmedFailures();
    private final ReleasedBuildSet releasedBuilds = new ReleasedBuildSet();

    SessionBuilds(
            SessionId session,
            BuildExecutor executor,
            ActivityRecorder recorder,
            Consumer<WorkerMessage.ReportBuild> onReport) {
        this.session = session;
        this.executor = executor;
        this.recorder = recorder;
        this.onReport = onReport;
    }

    void startBuild(BuildRequest request, long deadlineMs) {
        BuildId id = request.id();
        if (isUnknown(id)) {
            recorder.recordBuildStart(session, request, deadlineMs);
            runningBuilds.put(id, executor.startBuild(request, deadlineMs, report -> handleStop(id, report)));
        }
    }

    void cancelBuild(BuildId id) {
        BuildExecutor.RunningBuild build = runningBuilds.get(id);
        if (build != null && cancellingBuilds.add(id)) {
            build.cancelBuild();
        } else if (isUnknown(id)) {
            reportBuild(id, BuildReport.of(BuildResult.CANCELLED));
        }
    }

    void reconcileBuilds(CoordinatorMessage.GrantLease grant) {
        releasedBuilds.mergeGrant(grant);
        failures.confirmHeartbeat(grant.heartbeatSentAtMs());
        uncommittedReports.keySet().removeIf(releasedBuilds::containsBuild);
        // Only a session that was opened again after a recovery can run builds that hold no slot.
        List.copyOf(runningBuilds.keySet()).stream()
                .filter(releasedBuilds::containsBuild)
                .forEach(this::cancelBuild);
        grant.cancellingBuilds().forEach(this::cancelBuild);
    }

    void extendDeadlines(long deadlineMs) {
        if (hasRunningBuilds()) {
            recorder.recordLeaseExtension(session, deadlineMs);
            runningBuilds.values().forEach(build -> build.extendDeadline(deadlineMs));
        }
    }

    void abortBuilds() {
        runningBuilds.values().forEach(BuildExecutor.RunningBuild::abortBuild);
    }

    boolean hasRunningBuilds() {
        return !runningBuilds.isEmpty();
    }

    List<BuildId> getKnownBuilds() {
        return Stream.concat(runningBuilds.keySet().stream(), uncommittedReports.keySet().stream())
                .toList();
    }

    /** Returns the failures for the heartbeat that is sent at {@code nowMs}. */
    List<WorkerMessage.RunFailures> collectFailures(long nowMs) {
        runningBuilds.forEach((id, build) -> failures.updateBuild(id, build.listFailedTests(), nowMs));
        return failures.listFailures();
    }

    Collection<WorkerMessage.ReportBuild> getUncommittedReports() {
        return uncommittedReports.values();
    }

    private boolean isUnknown(BuildId id) {
        return !runningBuilds.containsKey(id)
                && !uncommittedReports.containsKey(id)
                && !releasedBuilds.containsBuild(id);
    }

    private void handleStop(BuildId id, BuildReport report) {
        runningBuilds.remove(id);
        cancellingBuilds.remove(id);
        failures.removeBuild(id);
        recorder.recordBuildStop(session, id, report);
        reportBuild(id, report);
    }

    private void reportBuild(BuildId id, BuildReport report) {
        WorkerMessage.ReportBuild message = new WorkerMessage.ReportBuild(session, id, report);
        uncommittedReports.put(id, message);
        onReport.accept(message);
    }
}
