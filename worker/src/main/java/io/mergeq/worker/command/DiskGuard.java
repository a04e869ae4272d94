package io.mergeq.worker.command;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.git.Mirror;
import io.mergeq.protocol.session.WorkerProblem;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs builds so that a full disk is no evidence against a change. Thread-safe.
 *
 * <p>Before each build it evicts slots until the disk has its reserve. A build that still runs out of space is repeated alone, with
 * every cache evicted. If that is not enough, the build fails only if it had ample space in which the mainline alone fits easily.
 * Otherwise the worker gives it up, and reports a problem.
 */
final class DiskGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskGuard.class);
    private static final long SAMPLE_INTERVAL_MS = 1_000;
    private static final String PROBLEM_SUBJECT = "disk";

    /** Exceeds the time between two failures of a long build. */
    private static final Duration PROBLEM_RETENTION = Duration.ofHours(1);

    private final WorkspacePool pool;
    private final WorkerDisk disk;

    private final ProblemTracker problems;
    private final ScheduledExecutorService samplers;
    private final ExecutorService threads;

    private record Attempt(BuildReport report, DiskUsage usage, boolean lackedSpace) {}

    DiskGuard(
            WorkspacePool pool,
            WorkerDisk disk,
            ProblemTracker problems,
            ScheduledExecutorService samplers,
            ExecutorService threads) {
        this.threads = threads;
        this.pool = pool;
        this.disk = disk;
        this.problems = problems;
        this.samplers = samplers;
    }

    /** Returns the report once no process of the build is left. An exception is an infrastructure error. */
    BuildReport runBuild(
            BuildRunner runner, BuildRequest request, BuildControl control, BoundedLog log, TestListener tests)
            throws IOException, InterruptedException {
        Attempt first = runAttempt(runner, request, control, log, tests, /* isAlone= */ false);
        if (!first.lackedSpace) {
            return first.report;
        } else if (!pool.tryReserve(control)) {
            return createFullDiskReport(first);
        }
        try {
            log.writeNote("the disk may have been full (" + first.usage.describeShortage()
                    + "), so the build runs again, alone and without caches");
            return repeatBuildAlone(runner, request, control, log, tests);
        } catch (IOException e) {
            LOGGER.warn("Cannot free disk space: {}", e.toString());
            return giveUpBuild(first);
        } finally {
            pool.endReservation();
        }
    }

    private BuildReport repeatBuildAlone(
            BuildRunner runner, BuildRequest request, BuildControl control, BoundedLog log, TestListener tests)
            throws IOException, InterruptedException {
        Attempt second = runWithoutCaches(runner, request, control, log, tests);
        if (!second.lackedSpace) {
            return second.report;
        } else if (request.changes().isEmpty()) {
            return giveUpBuild(second);
        }
        log.writeNote("the disk was full again, so the mainline is built alone, for comparison");
        Attempt mainline;
        try (BoundedLog discardedLog = BoundedLog.createInMemory()) {
            mainline = runWithoutCaches(
                    runner, request.toMainlineCheck(request.targets()), control, discardedLog, TestListener.NONE);
        }
        if (control.isStopRequested()) {
            return BuildRunner.createStopReport(control);
        } else if (mainline.lackedSpace
                || !mainline.report.result().isConclusive()
                || !second.usage.hadAmpleSpace(mainline.usage)) {
            return giveUpBuild(second);
        }
        return BuildRunner.createReport(
                BuildResult.FAILED, "the build filled the worker's disk, of which the mainline needs less than half");
    }

    private Attempt runWithoutCaches(
            BuildRunner runner, BuildRequest request, BuildControl control, BoundedLog log, TestListener tests)
            throws IOException, InterruptedException {
        if (!pool.evictAllWorkspaces(control)) {
            return createStoppedAttempt(control);
        }
        Mirror mirror = runner.getMirror();
        disk.deleteSlotFiles();
        boolean isMirrorEvicted = disk.tryEvictMirror(mirror);
        Attempt attempt = runAttempt(runner, request, control, log, tests, /* isAlone= */ true);
        if (isMirrorEvicted && request.changes().isEmpty()) {
            disk.recordMinimalMirror(mirror);
        }
        return attempt;
    }

    private Attempt runAttempt(
            BuildRunner runner,
            BuildRequest request,
            BuildControl control,
            BoundedLog log,
            TestListener tests,
            boolean isAlone)
            throws IOException, InterruptedException {
        Workspace workspace = pool.takeWorkspace(CheckoutKey.fromSource(request.source()), control)
                .orElse(null);
        if (workspace == null) {
            return createStoppedAttempt(control);
        }
        DiskUsage usage = new DiskUsage(disk, isAlone);
        try {
            pool.evictSurplus();
            restoreReserve(workspace);
            long logOffset = log.getLength();
            BuildReport report;
            Future<?> sampling = samplers.scheduleWithFixedDelay(
                    () -> takeSample(usage), 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
            Future<?> watching = threads.submit(usage::watchBlocks);
            try {
                report = runner.runBuild(request, workspace, control, log, tests.dropFailuresIf(() -> {
                    takeSample(usage);
                    return usage.mayExplainFailure(log.readText(logOffset));
                }));
            } finally {
                sampling.cancel(false);
                watching.cancel(true);
            }
            if (report.result() == BuildResult.PASSED && !request.changes().isEmpty()) {
                problems.clearProblem(WorkerProblem.Kind.DISK_FULL, PROBLEM_SUBJECT);
            }
            if (report.result() == BuildResult.PASSED || control.isStopRequested()) {
                if (isAlone) {
                    takeSample(usage);
                }
                return new Attempt(report, usage, false);
            }
            takeSample(usage);
            boolean lackedSpace = usage.mayExplainFailure(report.message() + log.readText(logOffset));
            if (lackedSpace) {
                // Other builds need the space now.
                workspace.evictFiles();
            }
            return new Attempt(report, usage, lackedSpace);
        } finally {
            workspace.runWhenIdle(() -> {
                workspace.releaseCache();
                pool.returnWorkspace(workspace);
            });
        }
    }

    /** Evicts the idle slots, the least recently used first, and last {@code ownWorkspace}. */
    private void restoreReserve(Workspace ownWorkspace) throws IOException, InterruptedException {
        while (disk.isBelowReserve()) {
            LOGGER.info("Evicting the checkout and the cache of a slot, because the disk is nearly full");
            if (!pool.tryEvictWorkspace()) {
                ownWorkspace.evictFiles();
                return;
            }
        }
    }

    private static void takeSample(DiskUsage usage) {
        try {
            usage.takeSample();
        } catch (IOException e) {
            LOGGER.warn("Cannot read the free disk space: {}", e.toString());
        }
    }

    private BuildReport giveUpBuild(Attempt attempt) {
        problems.recordProblem(
                WorkerProblem.Kind.DISK_FULL,
                PROBLEM_SUBJECT,
                "has too little disk space for a build, even without its caches: " + attempt.usage.describeShortage()
                        + "; delete other files, or enlarge the disk",
                PROBLEM_RETENTION);
        return createFullDiskReport(attempt);
    }

    private static BuildReport createFullDiskReport(Attempt attempt) {
        return BuildRunner.createReport(
                BuildResult.CANCELLED, "the worker's disk is full: " + attempt.usage.describeShortage());
    }

    private Attempt createStoppedAttempt(BuildControl control) {
        return new Attempt(BuildRunner.createStopReport(control), new DiskUsage(disk, false), false);
    }
}
