package io.mergeq.worker.command;

import com.google.common.base.Ascii;
import io.mergeq.config.Values;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.TestResults;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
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
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Takes a build through fetch, merge, checkout and command, while the calling thread waits. Thread-safe. */
final class BuildRunner {
    /** One failure without a {@link JobRepair} may be a flake. */
    private static final int REQUIRED_BASE_FAILURE_COUNT = 2;

    /** {@code EX_TEMPFAIL} of {@code sysexits.h}. */
    private static final int INFRASTRUCTURE_ERROR_STATUS = 75;

    private static final String INVALID_TREE_PREFIX = "cannot check out the tree: ";
    private static final int MAX_MESSAGE_LENGTH = 1_000;
    private static final BuildReport MIRROR_DAMAGED =
            createReport(BuildResult.CANCELLED, "git reported damage in the worker's mirror");

    private final Optional<String> defaultCommand;
    private final List<String> variables;
    private final Duration timeout;
    private final WorkerRepository repository;
    private final CommitFetcher fetcher;
    private final Mirror mirror;
    private final WatchdogClient watchdog;
    private final Executor threads;

    /** What the commands of one build share. */
    private record BuildContext(
            BuildRequest request,
            Workspace workspace,
            BuildOrigins origins,
            BuildControl control,
            BoundedLog log,
            boolean hidesUnknownCaches) {
        BuildContext withoutUnknownCaches() {
            return new BuildContext(request, workspace, origins, control, log, /* hidesUnknownCaches= */ true);
        }
    }

    /** Creates a runner for one queue. {@code defaultCommand} builds a request without a job, and {@code variables} are those of the sandbox. */
    BuildRunner(
            Optional<String> defaultCommand,
            List<String> variables,
            Duration timeout,
            WorkerRepository repository,
            CommitFetcher fetcher,
            Executor threads) {
        this.defaultCommand = defaultCommand;
        this.variables = variables;
        this.timeout = timeout;
        this.repository = repository;
        this.fetcher = fetcher;
        this.mirror = repository.mirror();
        this.watchdog = new WatchdogClient(threads, timeout);
        this.threads = threads;
    }

    Mirror getMirror() {
        return mirror;
    }

    /** Returns the report once no process of the build is left. */
    BuildReport runBuild(
            BuildRequest request, Workspace workspace, BuildControl control, BoundedLog log, TestListener tests)
            throws InterruptedException {
        try {
            return runWithIntactMirror(request, workspace, control, log, tests);
        } catch (IOException | IllegalArgumentException e) {
            return createErrorReport(e);
        }
    }

    private BuildReport runWithIntactMirror(
            BuildRequest request, Workspace workspace, BuildControl control, BoundedLog log, TestListener tests)
            throws IOException, InterruptedException {
        int generation = mirror.getGeneration();
        try {
            workspace.startCleaning(repository);
            BuildReport report = runSteps(request, workspace, control, log, tests);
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
        }
    }

    private BuildReport runSteps(
            BuildRequest request, Workspace workspace, BuildControl control, BoundedLog log, TestListener tests)
            throws IOException, InterruptedException {
        String mainlineCommit = request.mainlineCommit();
        if (mainlineCommit == null) {
            throw new IOException("the worker has a build command, but the coordinators have no repository");
        }
        log.writeNote((request.job() == null ? "build " : "job " + request.job().name() + ", run ") + request.id()
                + " of mainline " + mainlineCommit
                + request.changes().stream().map(change -> " + " + change.id()).collect(Collectors.joining()));
        if (request.groupMembers().size() > 1) {
            log.writeNote("it tests a group: "
                    + request.groupMembers().stream()
                            .map(member -> member.id().value())
                            .collect(Collectors.joining(", ")));
        }
        if (request.changes().stream().anyMatch(change -> GitChange.isFromUnsupportedLeader(change.payload()))) {
            return createReport(
                    BuildResult.CANCELLED,
                    "the leader runs release 0.4 or earlier; stop every coordinator and upgrade it");
        }
        Optional<String> fetchError = fetcher.fetchCommits(request, control);
        if (control.isStopRequested()) {
            return createStopReport(control);
        } else if (fetchError.isPresent()) {
            // A build that its worker cancels is funded again, and never counts against the change. That includes a
            // missing
            // commit, because this remote may lag behind the one that the leader reads.
            return createReport(BuildResult.CANCELLED, fetchError.get());
        }

        Optional<ApplyResult> merge = workspace.runStep(
                threads,
                control,
                () -> new ChangeApplier(mirror)
                        .applyFetchedChanges(
                                mainlineCommit, request.changes(), Instant.now().getEpochSecond()));
        if (merge.isEmpty()) {
            return createStopReport(control);
        }
        ApplyResult applied = merge.get();
        ApplyResult.Failure failure = applied.failure();
        if (failure != null) {
            return failure.toBuildReport();
        }
        boolean mayHaveDiverged = mayHaveDivergedChange(request, applied, log);
        BuildReport report =
                buildCommit(request, workspace, applied, control, log, tests.dropFailuresIf(() -> mayHaveDiverged));
        // A named target would attribute the failure to the head, although a diverged dependency may have broken it.
        return mayHaveDiverged ? TestReportCollector.removeTargets(report).withHints(List.of()) : report;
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
            BuildRequest request,
            Workspace workspace,
            ApplyResult applied,
            BuildControl control,
            BoundedLog log,
            TestListener tests)
            throws IOException, InterruptedException {
        String mainlineCommit = Objects.requireNonNull(request.mainlineCommit());
        BuildCommits appliedCommits = BuildCommits.fromResult(mainlineCommit, request, applied);
        BuildCommits commits = request.groupMembers().size() > 1
                ? appliedCommits.squashMembers(mirror, Instant.now().getEpochSecond())
                : appliedCommits;
        BuildOrigins origins = new BuildOrigins(mirror.getGit(), commits);
        BuildContext build =
                new BuildContext(request, workspace, origins, control, log, /* hidesUnknownCaches= */ false);
        RequiredJob job = request.job();
        // A leader of an earlier release accepts such a job, and would land the change on a pass that hides a failure.
        Optional<String> refusal = job == null || request.changes().isEmpty()
                ? Optional.empty()
                : JobRepair.findRefusal(mirror.getGit(), commits, job);
        if (refusal.isPresent()) {
            return createReport(
                    BuildResult.CANCELLED, "waiting for the repair of " + JobFile.PATH + ": " + refusal.get());
        }
        Optional<String> command = job == null ? defaultCommand : Optional.of(job.command());
        if (command.isEmpty()) {
            return createReport(
                    BuildResult.LOST, "this worker has no build.command, and the mainline has no " + JobFile.PATH);
        }
        // An early failure could get the build cancelled before it tries the repair.
        BuildReport report = runCommand(
                build,
                commits,
                command.get(),
                tests.dropFailuresIf(() -> job != null
                        && JobRepair.findRepair(mirror.getGit(), commits, job).isPresent()));
        if (report.result() == BuildResult.PASSED) {
            boolean mayBeCached = workspace.mayHaveUsedCachedResults();
            workspace.retainCache(origins);
            // Both runs must pass, because a damaged cache fails the builds of changes too.
            if (mayBeCached) {
                log.writeNote("the check runs again without the unknown caches in $HOME; a command that uses no cached"
                        + " test result in a check can prevent that by creating $HOME/"
                        + UnknownCaches.OPT_OUT_FILE_NAME);
                return runCommand(build.withoutUnknownCaches(), commits, command.get(), tests);
            }
        } else if (isCommandFailure(report)) {
            // The mirror's own runner would take an error message that quotes a path for damage.
            Git git = new Git(mirror.getDirectory());
            report = report.withHints(
                    HintFinder.findHints(git, request, applied.commits(), workspace.readErrorLocations()));
            // A group that edits the jobs cannot land, so only a build of the edit alone tries it as a repair.
            return job == null || request.groupMembers().size() > 1
                    ? report
                    : tryRepair(build, commits, job).orElse(report);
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
            BuildReport baseReport = runCommand(build, commits.withoutHead(), job.command(), TestListener.NONE);
            if (!isCommandFailure(baseReport)) {
                return Optional.of(baseReport).filter(report -> report.result() != BuildResult.PASSED);
            }
        }
        if (build.request.forbidsJobRepair()) {
            return Optional.of(
                    createReport(
                            BuildResult.LOST,
                            "job " + job.name()
                                    + " fails on this worker without the change too; its repair waits until it has failed on another worker"));
        }
        build.log.writeNote(
                "job " + job.name() + " fails without the change too, so the change's version of it decides");
        Optional<String> command = repair.get().command();
        if (command.isEmpty()) {
            return Optional.of(BuildReport.of(BuildResult.PASSED));
        }
        // The results of another command say nothing about this job.
        return Optional.of(
                runCommand(build, commits, command.get(), TestListener.NONE).withTestResults(TestResults.NONE));
    }

    private static boolean isCommandFailure(BuildReport report) {
        return report.result() == BuildResult.FAILED && !report.message().startsWith(INVALID_TREE_PREFIX);
    }

    private BuildReport runCommand(BuildContext build, BuildCommits commits, String command, TestListener tests)
            throws IOException, InterruptedException {
        CommandIdentity identity = new CommandIdentity(command, variables);
        BuildRequest request = identity.restoreTargets(build.request, build.log);
        Workspace workspace = build.workspace;
        BuildControl control = build.control;
        try (WatchdogClient.Session session = watchdog.startWatchdog(workspace)) {
            threads.execute(repository.sandbox()::prefetchHiddenPaths);
            Callable<Workspace> preparation = () -> {
                workspace.releaseCache();
                workspace.prepareCache(build.origins, request.kind() == BuildKind.MAINLINE_CHECK || commits.isCheck());
                if (build.hidesUnknownCaches) {
                    workspace.hideUnknownCaches();
                }
                workspace.prepareBuild(commits, command, request);
                return workspace;
            };
            Optional<String> error = fetcher.retryFetch(
                    request, "the tree's files", control, () -> tryPrepareWorkspace(workspace, control, preparation));
            if (control.isStopRequested()) {
                return createStopReport(control);
            } else if (error.isPresent()) {
                // Repeated losses fail the change if checks of the mainline pass, so an unknown error cannot block the
                // queue.
                return createReport(
                        CheckoutErrors.isTemporary(error.get()) ? BuildResult.CANCELLED : BuildResult.LOST,
                        error.get());
            }
            Map<String, String> environment = BuildEnvironment.createVariables(request, commits, workspace);
            TestReportCollector collector = new TestReportCollector(workspace, command, request.targets(), tests);
            CommandOutcome outcome =
                    collector.watchCommand(threads, () -> session.runCommand(environment, control, build.log));
            return identity.addDigest(collector.addResults(toReport(outcome, workspace), build.log));
        } catch (GitException e) {
            if (CheckoutErrors.hasPendingSettings(e)) {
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
            case TIMED_OUT -> BuildReport.createTimeout(workspace.readFailedTargets(), Values.formatDuration(timeout));
            case CANCELLED -> BuildReport.of(BuildResult.CANCELLED);
            case LEASE_ENDED -> BuildReport.SESSION_END;
        };
    }

    static BuildReport createErrorReport(Exception error) {
        return createReport(BuildResult.LOST, "cannot run the build: " + error.getMessage());
    }

    static BuildReport createStopReport(BuildControl control) {
        return control.isAborted() ? BuildReport.SESSION_END : BuildReport.of(BuildResult.CANCELLED);
    }

    /** Creates a report that names no target. {@code message} is truncated, because the report is replicated. */
    static BuildReport createReport(BuildResult result, String message) {
        return new BuildReport(result, List.of(), truncateMessage(message));
    }

    static String truncateMessage(String message) {
        return Ascii.truncate(message, MAX_MESSAGE_LENGTH, "...");
    }
}
