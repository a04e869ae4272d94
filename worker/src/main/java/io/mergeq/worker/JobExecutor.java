package io.mergeq.worker;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.session.WorkerProblem;
import java.util.List;
import java.util.function.Consumer;

/** Passes the builds of a CI job, one at a time, to another executor, and reports when the job reaches a limit. */
final class JobExecutor implements BuildExecutor {
    /** The first build is already waiting, so only the connection can delay it. */
    private static final long MIN_FIRST_BUILD_TIMEOUT_MS = 10_000;

    private final EventLoop loop;
    private final BuildExecutor delegate;
    private final long idleTimeoutMs;
    private final long lastStartAtMs;
    private final Runnable beforeLastReport;
    private final Runnable onLimitReached;
    private EventLoop.Timer idleTimer = () -> {};

    /**
     * The idle timeout after the first failed or lost check since the last passed build. Checks would otherwise keep a job on a
     * broken machine alive, and its slot would never go to another machine.
     */
    private long recoveryDeadlineMs = Long.MAX_VALUE;

    JobExecutor(
            EventLoop loop,
            BuildExecutor delegate,
            JobLimits limits,
            Runnable beforeLastReport,
            Runnable onLimitReached) {
        this.loop = loop;
        this.delegate = delegate;
        this.idleTimeoutMs = limits.idleTimeout().toMillis();
        this.lastStartAtMs = loop.getNowMs() + limits.maxAge().toMillis();
        this.beforeLastReport = beforeLastReport;
        this.onLimitReached = onLimitReached;
        loop.execute(() ->
                idleTimer = loop.scheduleTask(Math.max(idleTimeoutMs, MIN_FIRST_BUILD_TIMEOUT_MS), onLimitReached));
    }

    @Override
    public RunningBuild startBuild(BuildRequest request, long deadlineMs, Consumer<BuildReport> onStopped) {
        idleTimer.cancel();
        return delegate.startBuild(request, deadlineMs, report -> {
            if (report.result() == BuildResult.PASSED || report.hasPassedCheck()) {
                recoveryDeadlineMs = Long.MAX_VALUE;
            } else if (hasCheck(request) && report.result() != BuildResult.CANCELLED) {
                recoveryDeadlineMs = Math.min(recoveryDeadlineMs, loop.getNowMs() + idleTimeoutMs);
            }
            long remainingMs = Math.min(lastStartAtMs, recoveryDeadlineMs) - loop.getNowMs();
            if (remainingMs <= 0) {
                beforeLastReport.run();
            }
            idleTimer = loop.scheduleTask(Math.max(0, Math.min(idleTimeoutMs, remainingMs)), onLimitReached);
            onStopped.accept(report);
        });
    }

    private static boolean hasCheck(BuildRequest request) {
        return request.kind() == BuildKind.MAINLINE_CHECK
                || !request.checkTargets().isEmpty();
    }

    @Override
    public List<WorkerProblem> listProblems() {
        return delegate.listProblems();
    }

    @Override
    public List<String> listUnreachableRepositories() {
        return delegate.listUnreachableRepositories();
    }
}
