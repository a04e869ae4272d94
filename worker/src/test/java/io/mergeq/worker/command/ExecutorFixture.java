package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildTests;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.git.CloneLimiter;
import io.mergeq.git.GitChange;
import io.mergeq.loop.ThreadEventLoop;
import io.mergeq.protocol.session.WorkerProblem;
import io.mergeq.worker.BuildExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A command executor with two slots on a real event loop. */
final class ExecutorFixture implements AutoCloseable {
    static final Duration LONG_DURATION = Duration.ofMinutes(10);
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

    private final ThreadEventLoop loop = new ThreadEventLoop("test-worker");
    private final Map<BuildId, String> logs = new ConcurrentHashMap<>();
    private final Map<BuildId, BuildTests> storedTests = new ConcurrentHashMap<>();
    private final CommandBuildExecutor executor;
    private volatile PrimaryRepository primary = PrimaryRepository.NONE;
    private long nextBuildId = 1;
    private BuildSource source = BuildSource.DEFAULT;
    private List<BuildRequest.Member> groupMembers = List.of();
    private List<String> quarantinedTests = List.of("Cart#adds an item", "目标#b");
    private List<String> checkTargets = List.of();
    private List<String> reusedTargets = List.of();
    private String reusedCommandDigest = "";
    private boolean forbidsJobRepair;

    record StartedBuild(BuildId id, BuildExecutor.RunningBuild control, CompletableFuture<BuildReport> report) {
        BuildReport awaitReport() {
            return report.orTimeout(WAIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
        }
    }

    ExecutorFixture(Path dataDirectory, BuildConfig config, Duration fetchRetryTimeout) throws IOException {
        this(dataDirectory, config, fetchRetryTimeout, new DiskProbe());
    }

    ExecutorFixture(Path dataDirectory, BuildConfig config, Duration fetchRetryTimeout, DiskProbe diskProbe)
            throws IOException {
        BuildLogSink sink = (build, result, content, tests) -> {
            storedTests.put(build, tests);
            logs.put(build, new String(content, UTF_8));
            return CompletableFuture.completedFuture(null);
        };
        executor = new CommandBuildExecutor(
                loop,
                config,
                dataDirectory,
                2,
                sink,
                repository -> (urls, commit) -> primary.findSubmoduleCommit(urls, commit),
                /* checksAccount= */ false,
                fetchRetryTimeout,
                diskProbe);
    }

    /**
     * Acts as a worker with one build. Takes the data directory, URL, command, mainline commit, sandbox type and lease in
     * seconds.
     */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Duration lease = Duration.ofSeconds(Long.parseLong(arguments[5]));
        try (ExecutorFixture fixture = new ExecutorFixture(
                Path.of(arguments[0]),
                new BuildConfig(
                        arguments[1],
                        arguments[2],
                        WAIT_TIMEOUT.multipliedBy(2),
                        SandboxConfig.of(SandboxConfig.Type.parse(arguments[4]))),
                LONG_DURATION)) {
            StartedBuild build = fixture.startBuild(arguments[3]);
            while (!build.report().isDone()) {
                fixture.setRemainingLease(build, lease);
                Thread.sleep(100);
            }
        }
    }

    void startFirstClone(CloneLimiter limiter) {
        executor.limitClones(url -> limiter);
        executor.startFirstClone();
    }

    void requireOwnPushCheck() {
        executor.requireOwnPushCheck();
    }

    StartedBuild startBuild(String mainlineCommit, GitChange... changes) {
        return startBuild(BuildKind.SPECULATIVE, mainlineCommit, changes);
    }

    StartedBuild startBuild(BuildKind kind, String mainlineCommit, GitChange... changes) {
        return startJob(null, kind, mainlineCommit, changes);
    }

    StartedBuild startJob(@Nullable RequiredJob job, BuildKind kind, String mainlineCommit, GitChange... changes) {
        List<BuildRequest.TreeChange> tree = Stream.of(changes)
                .map(change -> new BuildRequest.TreeChange(new ChangeId(change.branch()), change.toPayload()))
                .toList();
        return startTree(job, kind, mainlineCommit, tree);
    }

    StartedBuild startTree(
            @Nullable RequiredJob job, BuildKind kind, String mainlineCommit, List<BuildRequest.TreeChange> tree) {
        BuildId id = new BuildId(nextBuildId++);
        BuildRequest request = new BuildRequest(
                id,
                kind,
                0,
                List.of("//a:b", "//目标 c"),
                tree,
                Set.of(),
                mainlineCommit,
                List.of(),
                0,
                job,
                checkTargets,
                groupMembers,
                source,
                reusedTargets,
                quarantinedTests,
                Map.of("Cart#adds an item", List.of("cart", "shop")),
                reusedCommandDigest,
                forbidsJobRepair);
        CompletableFuture<BuildReport> report = new CompletableFuture<>();
        return new StartedBuild(
                id, executor.startBuild(request, loop.getNowMs() + LONG_DURATION.toMillis(), report::complete), report);
    }

    void setQuarantinedTests(String... names) {
        quarantinedTests = List.of(names);
    }

    /** Sets the source of the builds that start from now on. */
    void setSource(BuildSource newSource) {
        source = newSource;
    }

    List<String> listUnreachableRepositories() {
        return executor.listUnreachableRepositories();
    }

    void setPrimary(PrimaryRepository newPrimary) {
        primary = newPrimary;
    }

    void setGroupMembers(String... ids) {
        groupMembers = Stream.of(ids)
                .map(id -> new BuildRequest.Member(new ChangeId(id), 0, List.of("//a:b")))
                .toList();
    }

    void setReusedTarget(String target, String commandDigest) {
        reusedTargets = List.of(target);
        reusedCommandDigest = commandDigest;
    }

    void forbidJobRepair() {
        forbidsJobRepair = true;
    }

    void setCheckTargets(String... targets) {
        checkTargets = List.of(targets);
    }

    List<WorkerProblem> listProblems() {
        return executor.listProblems();
    }

    void setRemainingLease(StartedBuild build, Duration remaining) {
        build.control().extendDeadline(loop.getNowMs() + remaining.toMillis());
    }

    String getLog(StartedBuild build) {
        build.awaitReport();
        return Objects.requireNonNull(logs.get(build.id()));
    }

    BuildTests getStoredTests(StartedBuild build) {
        build.awaitReport();
        return Objects.requireNonNull(storedTests.get(build.id()));
    }

    static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
        Deadline deadline = Deadline.after(WAIT_TIMEOUT);
        while (!condition.getAsBoolean()) {
            assertThat(deadline.hasPassed()).as("timeout before " + description).isFalse();
            Thread.sleep(10);
        }
    }

    @Override
    public void close() {
        loop.close();
        executor.close();
    }
}
