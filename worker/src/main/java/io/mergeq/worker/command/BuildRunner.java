package io.mergeq.worker.command;

import com.google.common.base.Ascii;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.Values;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.LegacyRestorer;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.OutputLimitException;
import io.mergeq.git.landing.JobFile;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes a build through fetch, merge, checkout and command, while the calling thread waits. Thread-safe. */
final class BuildRunner {
    /** Delays the cancellation of a build that needs a landing first, so that it is not funded again in a tight loop. */
    private static final Duration PENDING_SETTINGS_BACKOFF = Duration.ofSeconds(3);

    /** One failure without a {@link JobRepair} may be a flake. */
    private static final int REQUIRED_BASE_FAILURE_COUNT = 2;

    private static final long WORKSPACE_POLL_INTERVAL_MS = 100;

    /** {@code EX_TEMPFAIL} of {@code sysexits.h}. */
    private static final int INFRASTRUCTURE_ERROR_STATUS = 75;

    private static final String INVALID_TREE_PREFIX = "cannot check out the tree: ";
    private static final int MAX_MESSAGE_LENGTH = 1_000;
    private static final BuildReport MIRROR_DAMAGED =
            createReport(BuildResult.CANCELLED, "git reported damage in the worker's mirror");

    private final BuildConfig config;
    private final CommitFetcher fetcher;
    private final Mirror mirror;
    private final WatchdogClient watchdog;
    private final Executor threads;

    /** A stack, so that builds use few checkouts, and the most recently updated ones. */
    private final BlockingDeque<Workspace> freeWorkspaces;

    /** What the commands of one build share. */
    private record BuildContext(
            BuildRequest request, Workspace workspace, BuildOrigins origins, BuildControl control, BoundedLog log) {}

    BuildRunner(
            BuildConfig config,
            CommitFetcher fetcher,
            Mirror mirror,
            WatchdogClient watchdog,
            Executor threads,
            List<Workspace> workspaces) {
        this.config = config;
        this.fetcher = fetcher;
        this.mirror = mirror;
        this.watchdog = watchdog;
        this.threads = threads;
        this.freeWorkspaces = new LinkedBlockingDeque<>(workspaces);
    }

    /** Returns the report once no process of the build is left. An exception is an infrastructure error. */
    BuildReport runBuild(BuildRequest request, BuildControl control, BoundedLog log)
            throws IOException, InterruptedException {
        int generation = mirror.getGeneration();
        Workspace workspace = takeWorkspace(control);
        if (workspace == null) {
            return createStopReport(control);
        }
        try {
            workspace.startCleaning();
            BuildReport report = runSteps(request, workspace, control, log);
            if (report.result() == BuildResult.FAILED) {
                // The build's own git commands read the mirror's objects.
                mirror.verifyPacks();
            }
            return report.result() == BuildResult.FAILED && !mirror.isIntactSince(generation) ? MIRROR_DAMAGED : report;
        } catch (GitException e) {
            if (!mirror.isIntactSince(generation)) {
                return MIRROR_DAMAGED;
            }
            throw e;
        } finally {
            workspace.runWhenIdle(() -> {
                workspace.releaseCache();
                freeWorkspaces.addFirst(workspace);
            });
        }
    }

    /** Waits if every workspace still finishes a step of a stopped build. Returns null if a stop is requested meanwhile. */
    private @Nullable Workspace takeWorkspace(BuildControl control) throws InterruptedException {
        Workspace workspace;
        do {
            workspace = freeWorkspaces.pollFirst(WORKSPACE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
        } while (workspace == null && !control.isStopRequested());
        return workspace;
    }

    private BuildReport runSteps(BuildRequest request, Workspace workspace, BuildControl control, BoundedLog log)
            throws IOException, InterruptedException {
        String mainlineCommit = request.mainlineCommit();
        if (mainlineCommit == null) {
            throw new IOException("the worker has a build command, but the coordinators have no repository");
        }
        log.writeNote((request.job() == null ? "build " : "job " + request.job().name() + ", run ") + request.id()
                + " of mainline " + mainlineCommit
                + request.changes().stream().map(change -> " + " + change.id()).collect(Collectors.joining()));
        Optional<String> fetchError = fetcher.fetchCommits(request, control);
        if (control.isStopRequested()) {
            return createStopReport(control);
        } else if (fetchError.isPresent()) {
            // A build that its worker cancels is funded again, and never counts against the change.
            return createReport(
                    Mirror.MISSING_COMMIT_ERROR.matcher(fetchError.get()).find()
                            ? BuildResult.LOST
                            : BuildResult.CANCELLED,
                    "cannot fetch from the repository: " + fetchError.get());
        }
        LegacyRestorer restorer = new LegacyRestorer(mirror);
        Optional<ApplyResult> merge = workspace.runStep(
                threads,
                control,
                () -> new ChangeApplier(mirror)
                        .applyFetchedChanges(
                                mainlineCommit, request.changes(), Instant.now().getEpochSecond(), restorer));
        if (merge.isEmpty()) {
            return createStopReport(control);
        }
        ApplyResult applied = merge.get();
        ApplyResult.Failure failure = applied.failure();
        if (failure != null) {
            return failure.toBuildReport();
        }
        boolean mayHaveDiverged = mayHaveDivergedChange(request, applied, log);
        BuildReport report = buildCommit(request, workspace, applied, control, log);
        // A named target would attribute the failure to the head, although a diverged dependency may have broken it.
        return restorer.amendReport(
                request, mayHaveDiverged ? createReport(report.result(), report.message()) : report);
    }

    private boolean mayHaveDivergedChange(BuildRequest request, ApplyResult applied, BoundedLog log)
            throws IOException {
        try {
            Set<ChangeId> diverged = ModifiedPaths.findDivergedChanges(
                    mirror.getGit().withOutputLimit(BuildCommits.MAX_DIFF_BYTES), request, applied.commits());
            if (!diverged.isEmpty()) {
                log.writeNote("these changes modify other paths than at their submission: " + diverged);
            }
            return !diverged.isEmpty();
        } catch (OutputLimitException e) {
            log.writeNote("the changes modify too many files for this build to report failed targets");
            return true;
        }
    }

    private BuildReport buildCommit(
            BuildRequest request, Workspace workspace, ApplyResult applied, BuildControl control, BoundedLog log)
            throws IOException, InterruptedException {
        String mainlineCommit = Objects.requireNonNull(request.mainlineCommit());
        BuildCommits commits = BuildCommits.fromResult(mainlineCommit, applied);
        BuildOrigins origins = new BuildOrigins(mirror.getGit(), mainlineCommit, applied);
        BuildContext build = new BuildContext(request, workspace, origins, control, log);
        RequiredJob job = request.job();
        // A leader of an earlier release accepts such a job, and would land the change on a pass that hides a failure.
        Optional<String> refusal = job == null || request.changes().isEmpty()
                ? Optional.empty()
                : JobRepair.findRefusal(mirror.getGit(), commits, job);
        if (refusal.isPresent()) {
            control.awaitStopRequest(PENDING_SETTINGS_BACKOFF);
            return createReport(
                    BuildResult.CANCELLED, "waiting for the repair of " + JobFile.PATH + ": " + refusal.get());
        }
        BuildReport report = runCommand(build, commits, job == null ? config.command() : job.command());
        if (report.result() == BuildResult.PASSED) {
            workspace.retainCache(origins);
        } else if (isCommandFailure(report)) {
            // The mirror's own runner would take an error message that quotes a path for damage.
            Git git = new Git(mirror.getDirectory());
            report = report.withHints(
                    HintFinder.findHints(git, request, applied.commits(), workspace.readErrorLocations()));
            return job == null ? report : tryRepair(build, commits, job).orElse(report);
        }
        return report;
    }

    /** Returns the result of the head as a {@link JobRepair}, unless the failure of {@code job} counts against it. */
    private Optional<BuildReport> tryRepair(BuildContext build, BuildCommits commits, RequiredJob job)
            throws IOException, InterruptedException {
        Optional<JobRepair> repair = JobRepair.findRepair(mirror.getGit(), commits, job);
        if (repair.isEmpty()) {
            return Optional.empty();
        }
        build.log.writeNote("the change only edits the jobs, so job " + job.name() + " runs again without it");
        for (int count = 0; count < REQUIRED_BASE_FAILURE_COUNT; count++) {
            BuildReport baseReport = runCommand(build, commits.withoutHead(), job.command());
            if (!isCommandFailure(baseReport)) {
                return Optional.of(baseReport).filter(report -> report.result() != BuildResult.PASSED);
            }
        }
        build.log.writeNote(
                "job " + job.name() + " fails without the change too, so the change's version of it decides");
        Optional<String> command = repair.get().command();
        return Optional.of(
                command.isEmpty() ? BuildReport.of(BuildResult.PASSED) : runCommand(build, commits, command.get()));
    }

    private static boolean isCommandFailure(BuildReport report) {
        return report.result() == BuildResult.FAILED && !report.message().startsWith(INVALID_TREE_PREFIX);
    }

    private BuildReport runCommand(BuildContext build, BuildCommits commits, String command)
            throws IOException, InterruptedException {
        BuildRequest request = build.request;
        Workspace workspace = build.workspace;
        BuildControl control = build.control;
        try {
            Callable<Workspace> preparation = () -> {
                workspace.releaseCache();
                workspace.prepareCache(build.origins, request.kind() == BuildKind.MAINLINE_CHECK || commits.isCheck());
                workspace.prepareBuild(commits, command, request.targets());
                return workspace;
            };
            Optional<String> error =
                    fetcher.retryFetch(request, control, () -> tryPrepareWorkspace(workspace, control, preparation));
            if (control.isStopRequested()) {
                return createStopReport(control);
            } else if (error.isPresent()) {
                // Repeated losses fail the change if checks of the mainline pass, so an unknown error cannot block the
                // queue.
                return createReport(
                        CheckoutErrors.isTemporary(error.get()) ? BuildResult.CANCELLED : BuildResult.LOST,
                        "cannot fetch the tree's files: " + error.get());
            }
            Map<String, String> environment = BuildEnvironment.createVariables(request, commits, workspace);
            return toReport(watchdog.runCommand(workspace, environment, control, build.log), workspace);
        } catch (GitException e) {
            if (CheckoutErrors.hasPendingSettings(e)) {
                control.awaitStopRequest(PENDING_SETTINGS_BACKOFF);
                return createReport(BuildResult.CANCELLED, String.valueOf(e.getMessage()));
            } else if (CheckoutErrors.isInvalidTree(e)) {
                return createReport(BuildResult.FAILED, INVALID_TREE_PREFIX + e.getMessage());
            }
            throw e;
        }
    }

    /** Returns the error if the server of a submodule or of Git LFS is unavailable. */
    private Optional<String> tryPrepareWorkspace(Workspace workspace, BuildControl control, Callable<?> step)
            throws IOException, InterruptedException {
        try {
            workspace.runStep(threads, control, step);
            return Optional.empty();
        } catch (GitException e) {
            if (!CheckoutErrors.isOutage(e)) {
                throw e;
            }
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private BuildReport toReport(CommandOutcome outcome, Workspace workspace) throws IOException {
        return switch (outcome.cause()) {
            case EXITED ->
                switch (outcome.exitStatus()) {
                    case 0 -> BuildReport.of(BuildResult.PASSED);
                    case INFRASTRUCTURE_ERROR_STATUS ->
                        createReport(
                                BuildResult.LOST,
                                "the command reported an infrastructure error with status "
                                        + INFRASTRUCTURE_ERROR_STATUS);
                    default ->
                        new BuildReport(
                                BuildResult.FAILED,
                                workspace.readFailedTargets(),
                                "the command exited with status " + outcome.exitStatus());
                };
            case TIMED_OUT ->
                new BuildReport(
                        BuildResult.FAILED,
                        workspace.readFailedTargets(),
                        BuildReport.TIMEOUT_MESSAGE_PREFIX + Values.formatDuration(config.timeout()));
            case CANCELLED -> BuildReport.of(BuildResult.CANCELLED);
            case LEASE_ENDED -> BuildReport.SESSION_END;
        };
    }

    private static BuildReport createStopReport(BuildControl control) {
        return control.isAborted() ? BuildReport.SESSION_END : BuildReport.of(BuildResult.CANCELLED);
    }

    /** Creates a report that names no target. {@code message} is truncated, because the report is replicated. */
    static BuildReport createReport(BuildResult result, String message) {
        return new BuildReport(result, List.of(), Ascii.truncate(message, MAX_MESSAGE_LENGTH, "..."));
    }
}
