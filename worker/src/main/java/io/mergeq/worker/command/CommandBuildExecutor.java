package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.api.ApiJson;
import io.mergeq.api.BuildTests;
import io.mergeq.config.BuildConfig;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSource;
import io.mergeq.git.CloneLimiter;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.logs.LogChunk;
import io.mergeq.protocol.session.WorkerProblem;
import io.mergeq.sandbox.Sandbox;
import io.mergeq.worker.BuildExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each build as a shell command in a checkout, on a thread of its own. */
public final class CommandBuildExecutor implements BuildExecutor, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommandBuildExecutor.class);
    private static final long LOG_STORE_TIMEOUT_MS = 10_000;
    private static final long CLOSE_TIMEOUT_MS = 5_000;

    /** After this time without a successful fetch, the build is given up, so that another worker can try. */
    private static final Duration FETCH_RETRY_TIMEOUT = Duration.ofMinutes(2);

    /** Delays the report of a build that is lost or given up, so that it is not funded again in a tight loop. */
    private static final Duration ERROR_BACKOFF = Duration.ofSeconds(3);

    /** By default, a worker keeps this many checkouts more than it has slots. */
    private static final int SPARE_CHECKOUT_COUNT = 16;

    private final EventLoop loop;
    private final Path directory;
    private final BuildLogSink logSink;
    private final ExecutorService buildThreads = Executors.newCachedThreadPool(createThreadFactory("mergeq-build-%d"));

    private final ScheduledExecutorService diskThread =
            Executors.newSingleThreadScheduledExecutor(createThreadFactory("mergeq-disk"));
    private final ProblemTracker problems = new ProblemTracker();
    private final UnreachableRemotes outages = new UnreachableRemotes(buildThreads);
    private final BuildConfig config;
    private final Duration fetchRetryTimeout;
    private final WorkerRepositories repositories;
    private final DiskGuard guard;
    private volatile CompletableFuture<?> firstClone = CompletableFuture.allOf();
    private final Deadline firstCloneDeadline;

    /**
     * Creates an executor, after killing every build process that an earlier worker on {@code dataDirectory} left.
     *
     * @param primaries maps {@link BuildSource#repository} to the copy that the coordinators read
     * @param checksAccount see {@link PushAccessCheck#hasPushCredential}
     */
    public CommandBuildExecutor(
            EventLoop loop,
            BuildConfig config,
            Path dataDirectory,
            int slotCount,
            BuildLogSink logSink,
            Function<String, PrimaryRepository> primaries,
            boolean checksAccount)
            throws IOException {
        this(
                loop,
                config,
                dataDirectory,
                slotCount,
                logSink,
                primaries,
                checksAccount,
                FETCH_RETRY_TIMEOUT,
                new DiskProbe());
    }

    CommandBuildExecutor(
            EventLoop loop,
            BuildConfig config,
            Path dataDirectory,
            int slotCount,
            BuildLogSink logSink,
            Function<String, PrimaryRepository> primaries,
            boolean checksAccount,
            Duration fetchRetryTimeout,
            DiskProbe diskProbe)
            throws IOException {
        this.loop = loop;
        this.logSink = logSink;
        this.config = config;
        this.fetchRetryTimeout = fetchRetryTimeout;
        this.firstCloneDeadline = Deadline.after(fetchRetryTimeout);
        this.directory = Files.createDirectories(WorkerDisk.getBuildsDirectory(dataDirectory))
                .toRealPath();
        ProcessMarker marker = ProcessMarker.forWorker(directory);
        marker.killProcesses();
        WorkerDisk disk = new WorkerDisk(diskProbe, dataDirectory, Sandbox.listWritablePaths(config.sandbox()));
        disk.freeSpaceForStart();
        this.repositories = new WorkerRepositories(
                config,
                dataDirectory,
                new WorkerRepositories.Services(primaries, checksAccount, () -> createFetchExecutor(slotCount)));
        int maxCheckoutCount = Math.max(slotCount, config.maxCheckoutCount().orElse(slotCount + SPARE_CHECKOUT_COUNT));
        this.guard = new DiskGuard(
                new WorkspacePool(dataDirectory, slotCount, maxCheckoutCount, marker, repositories),
                disk,
                problems,
                diskThread,
                buildThreads);
        repositories.deleteUnusedMirrors();
    }

    @Override
    public List<WorkerProblem> listProblems() {
        List<WorkerProblem> recorded = problems.listProblems();
        return outages.findProblem()
                .or(this::findSlowClone)
                .map(outage -> Stream.concat(
                                Stream.of(outage), recorded.stream().filter(problem -> problem.kind() != outage.kind()))
                        .toList())
                .orElse(recorded);
    }

    @Override
    public List<String> listUnreachableRepositories() {
        return firstClone.isDone()
                ? outages.listRepositories()
                : Stream.concat(Stream.of(BuildSource.DEFAULT.repository()), outages.listRepositories().stream())
                        .toList();
    }

    @Override
    public RunningBuild startBuild(BuildRequest request, long deadlineMs, Consumer<BuildReport> onStopped) {
        BuildControl control = new BuildControl(loop, deadlineMs);
        loop.handleCompletion(
                CompletableFuture.supplyAsync(() -> runBuild(request, control), buildThreads), onStopped, error -> {
                    throw new IllegalStateException("the thread of build " + request.id() + " failed", error);
                });
        return control;
    }

    /** Kills the builds that still run. */
    @Override
    public void close() {
        buildThreads.shutdownNow();

        diskThread.shutdownNow();
        try {
            buildThreads.awaitTermination(CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);

        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private BuildReport runBuild(BuildRequest request, BuildControl control) {
        try {
            BuildReport report = runLoggedBuild(request, control);
            if (!report.result().isConclusive() && !report.message().isEmpty()) {
                LOGGER.warn("Build {} has no result: {}", request.id(), report.message());
                control.awaitStopRequest(ERROR_BACKOFF);
            }
            return report;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return BuildRunner.createReport(BuildResult.LOST, "the worker is shutting down");
        }
    }

    private BuildReport runLoggedBuild(BuildRequest request, BuildControl control) throws InterruptedException {
        try (BoundedLog log = openLog(request)) {
            logSink.openLog(request.id(), offset -> readChunk(log, offset));
            AtomicReference<BuildTests> reports = new AtomicReference<>(BuildTests.EMPTY);
            // With check targets, a failure counts only once the mainline has passed on this machine.
            TestListener tests = new TestListener(control::addFailedTests, reports::set)
                    .dropFailuresIf(() -> !request.checkTargets().isEmpty());
            BuildReport report;
            try {
                report = runInRepository(request, control, log, tests);
            } catch (IOException e) {
                report = BuildRunner.createErrorReport(e);
            }
            storeLog(request.id(), report, log, Objects.requireNonNull(reports.get()));
            return report;
        } catch (IOException e) {
            return BuildRunner.createErrorReport(e);
        }
    }

    /** Makes the fetches from the cluster's own repository wait until its remote has refused a push. It must precede the first build. */
    public void requireOwnPushCheck() {
        repositories.requireOwnPushCheck();
    }

    /** {@code limiters} maps the URL of a remote to its limiter. This call must precede the first fetch. */
    public void limitClones(Function<String, CloneLimiter> limiters) {
        repositories.limitClones(limiters);
    }

    /**
     * Starts to clone the cluster's own repository unless the mirror has it, and refuses its builds meanwhile, so that no change waits
     * for a clone. After an error it accepts them, and their fetches repeat the clone and report the error.
     */
    public void startFirstClone() {
        WorkerRepository repository = repositories.getOwnRepository();
        try {
            if (repository.mirror().hasMainline()) {
                return;
            }
        } catch (GitException e) {
            LOGGER.warn("Cannot read the mirror: {}", e.getMessage());
        }
        firstClone = CompletableFuture.runAsync(() -> cloneRepository(repository), repository.fetchThreads());
    }

    private Optional<WorkerProblem> findSlowClone() {
        return firstClone.isDone() || !firstCloneDeadline.hasPassed()
                ? Optional.empty()
                : Optional.of(
                        new WorkerProblem(
                                WorkerProblem.Kind.CANNOT_FETCH,
                                "is still cloning the repository or waiting for its turn, and takes no build of it until then"));
    }

    private static void cloneRepository(WorkerRepository repository) {
        String url = Git.redactCredentials(repository.url());
        LOGGER.info("Refusing the builds of {} until it is cloned", url);
        try {
            repository.remoteCheck().checkRemote();
            repository.mirror().fetchMainline();
            LOGGER.info("Cloned {}", url);
        } catch (GitException e) {
            LOGGER.warn("Cannot clone {}, which the first build repeats: {}", url, e.getMessage());
        }
    }

    private BuildReport runInRepository(BuildRequest request, BuildControl control, BoundedLog log, TestListener tests)
            throws IOException, InterruptedException {
        CheckoutKey key = CheckoutKey.fromSource(request.source());
        repositories.retainRepository(key);
        try {
            WorkerRepository repository = repositories.openRepository(request.source());
            BuildRunner runner = new BuildRunner(
                    Optional.ofNullable(request.source().command()).or(config::command),
                    config.sandbox().variables(),
                    Optional.ofNullable(request.source().timeoutMs())
                            .map(Duration::ofMillis)
                            .orElse(config.timeout()),
                    repository,
                    new CommitFetcher(repository, outages, new Random(), fetchRetryTimeout, problems),
                    buildThreads);
            BuildRequest localRequest = request.withSource(repositories.addOwnUrls(request.source()));
            return addOwnCheck(
                    runner, localRequest, guard.runBuild(runner, localRequest, control, log, tests), control, log);
        } finally {
            repositories.releaseRepository(key);
        }
    }

    private BoundedLog openLog(BuildRequest request) {
        return new BoundedLog(directory.resolve(request.id() + ".log"), LogChunk.HEAD_BYTES, LogChunk.TAIL_BYTES);
    }

    /** Runs the check that {@code request} demands after a failure. Its output would hide the errors at the end of {@code log}. */
    private BuildReport addOwnCheck(
            BuildRunner runner, BuildRequest request, BuildReport report, BuildControl control, BoundedLog log)
            throws IOException, InterruptedException {
        boolean mayBeCausedByMachine = report.result() == BuildResult.LOST
                || (report.result() == BuildResult.FAILED && report.mergeFailure() == null);
        if (request.checkTargets().isEmpty() || !mayBeCausedByMachine || control.isStopRequested()) {
            return report;
        }
        try (BoundedLog checkLog = BoundedLog.createInMemory()) {
            BuildReport check = guard.runBuild(
                    runner, request.toMainlineCheck(request.checkTargets()), control, checkLog, TestListener.NONE);
            if (control.isStopRequested()) {
                return BuildRunner.createStopReport(control);
            }
            boolean hasPassed = check.result() == BuildResult.PASSED;
            log.writeNote(
                    hasPassed
                            ? "the mainline alone passes on this machine"
                            : "the mainline alone does not pass on this machine either: " + check.message());
            // A loss counts without a check too, because a build can end its job.
            return report.result() == BuildResult.LOST && !hasPassed
                    ? BuildRunner.createReport(BuildResult.CANCELLED, report.message())
                    : report.withPassedCheck(hasPassed);
        }
    }

    /** Only a failure waits for its log to be stored, so that its author finds the log as soon as the verdict. */
    private void storeLog(BuildId build, BuildReport report, BoundedLog log, BuildTests tests) {
        log.writeNote(
                ApiJson.formatEnum(report.result()) + (report.message().isEmpty() ? "" : ": " + report.message()));
        CompletableFuture<Void> stored = logSink.storeLog(build, report.result(), readLog(log), tests);
        if (report.result() == BuildResult.FAILED) {
            stored.copy()
                    .completeOnTimeout(null, LOG_STORE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private static byte[] readLog(BoundedLog log) {
        try {
            return log.readContent();
        } catch (IOException e) {
            return formatLostLog(e);
        }
    }

    private static LogChunk readChunk(BoundedLog log, long offset) {
        try {
            return log.readChunk(offset);
        } catch (IOException e) {
            return LogChunk.fromLog(formatLostLog(e), offset, false);
        }
    }

    private static byte[] formatLostLog(IOException error) {
        return ("mergeq: the worker lost this log: " + error.getMessage() + "\n").getBytes(UTF_8);
    }

    /** Returns an executor that runs at most {@code maxTaskCount} tasks at once, and has no thread while it is idle. */
    private Executor createFetchExecutor(int maxTaskCount) {
        Semaphore permits = new Semaphore(maxTaskCount, true);
        return task -> buildThreads.execute(() -> {
            try {
                permits.acquire();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return;
            }
            try {
                task.run();
            } finally {
                permits.release();
            }
        });
    }

    private static ThreadFactory createThreadFactory(String nameFormat) {
        return new ThreadFactoryBuilder()
                .setNameFormat(nameFormat)
                .setDaemon(true)
                .build();
    }
}
