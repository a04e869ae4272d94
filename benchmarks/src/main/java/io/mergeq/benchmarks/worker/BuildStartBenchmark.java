package io.mergeq.benchmarks.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.config.BuildConfig;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.loop.ThreadEventLoop;
import io.mergeq.sandbox.FileTrees;
import io.mergeq.worker.command.CommandBuildExecutor;
import io.mergeq.worker.command.PrimaryRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times a warm worker from the receipt of a build to the start of its command, and counts the bytes that it exchanges with the
 * remote. The mainline and all changes are new in each round.
 */
@Command(name = "build-start", mixinStandardHelpOptions = true)
public final class BuildStartBenchmark implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    @Option(names = "--dependencies", split = ",", defaultValue = "0,400")
    private List<Integer> dependencyCounts = List.of();

    @Option(names = "--tags")
    private int tagCount = 5_000;

    @Option(names = "--refs", description = "Further branches and pull refs on the remote.")
    private int refCount;

    @Option(names = "--builds", description = "The measured builds of each slot.")
    private int roundCount = 5;

    @Option(names = "--slots", description = "The builds that arrive at once in each round.")
    private int slotCount = 1;

    private final Map<BuildId, String> logs = new ConcurrentHashMap<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BuildStartBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("mergeq-build-start");
        Path remoteDirectory = directory.resolve("remote.git");
        try (ThreadEventLoop loop = new ThreadEventLoop("benchmark");
                CountingGitServer server = new CountingGitServer(remoteDirectory, repository -> {})) {
            SyntheticRemote remote =
                    SyntheticRemote.create(remoteDirectory, directory.resolve("coordinator.git"), tagCount, refCount);
            BuildConfig config =
                    new BuildConfig(server.getUrl(remoteDirectory), "date +%s%3N; cat edited/* | wc -l", TIMEOUT);
            for (int dependencyCount : dependencyCounts) {
                try (CommandBuildExecutor executor = new CommandBuildExecutor(
                        loop,
                        config,
                        directory.resolve("worker"),
                        slotCount,
                        (build, result, content, tests) -> {
                            logs.put(build, new String(content, UTF_8));
                            return CompletableFuture.completedFuture(null);
                        },
                        repository -> PrimaryRepository.NONE,
                        /* checksAccount= */ false)) {
                    for (int round = 0; round <= roundCount; round++) {
                        List<BuildRequest> requests = remote.createRequests(slotCount, dependencyCount + 1);
                        long initialByteCount = server.getByteCount();
                        List<Long> timesMs = measureStartTimesMs(loop, executor, requests);
                        System.out.printf(
                                Locale.ROOT,
                                "%d dependencies, %s: p50 %d ms, maximum %d ms, %d bytes per build%n",
                                dependencyCount,
                                round == 0 ? "new process" : "warm",
                                timesMs.get(slotCount / 2),
                                timesMs.get(slotCount - 1),
                                (server.getByteCount() - initialByteCount) / slotCount);
                    }
                }
            }
        } finally {
            FileTrees.deletePaths(directory);
        }
        return 0;
    }

    /** Runs {@code requests} at once, and returns their sorted times until the command. */
    private List<Long> measureStartTimesMs(
            ThreadEventLoop loop, CommandBuildExecutor executor, List<BuildRequest> requests) {
        long receivedAtMs = System.currentTimeMillis();
        List<CompletableFuture<Long>> startTimesMs = new ArrayList<>();
        for (BuildRequest request : requests) {
            CompletableFuture<BuildReport> report = new CompletableFuture<>();
            executor.startBuild(request, loop.getNowMs() + TIMEOUT.toMillis(), report::complete);
            startTimesMs.add(report.thenApply(result -> parseStartTimeMs(request, result) - receivedAtMs));
        }
        return startTimesMs.stream().map(CompletableFuture::join).sorted().toList();
    }

    private long parseStartTimeMs(BuildRequest request, BuildReport report) {
        List<String> lines = logs.getOrDefault(request.id(), "").lines().toList();
        if (report.result() != BuildResult.PASSED
                || Integer.parseInt(lines.get(2)) != request.changes().size()) {
            throw new IllegalStateException("build " + request.id() + " failed or lacks a change: " + lines);
        }
        return Long.parseLong(lines.get(1));
    }
}
