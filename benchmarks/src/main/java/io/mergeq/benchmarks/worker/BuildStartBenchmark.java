package io.mergeq.benchmarks.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.config.BuildConfig;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import io.mergeq.loop.ThreadEventLoop;
import io.mergeq.sandbox.FileTrees;
import io.mergeq.worker.command.CommandBuildExecutor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times a warm worker from the receipt of a build to the start of its command. The mainline and all changes are new for each
 * build. A change edits three files, mostly in a few of 200 modules, and every tenth also edits one shared file.
 */
@Command(name = "build-start", mixinStandardHelpOptions = true)
public final class BuildStartBenchmark implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int MODULE_COUNT = 200;
    private static final int FILES_PER_MODULE = 500;

    @Option(names = "--dependencies", split = ",", defaultValue = "0,400")
    private List<Integer> dependencyCounts = List.of();

    @Option(names = "--tags")
    private int tagCount = 5_000;

    @Option(names = "--builds")
    private int buildCount = 5;

    private final Random random = new Random();
    private long nextId = 1;
    private volatile String log = "";

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BuildStartBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("mergeq-build-start");
        Path remoteDirectory = Files.createDirectory(directory.resolve("remote.git"));
        Git remote = createRemote(remoteDirectory);
        BuildConfig config = new BuildConfig(remoteDirectory.toString(), "date +%s%3N; cat edited/* | wc -l", TIMEOUT);
        try (ThreadEventLoop loop = new ThreadEventLoop("benchmark")) {
            for (int dependencyCount : dependencyCounts) {
                try (CommandBuildExecutor executor = new CommandBuildExecutor(
                        loop, config, directory.resolve("worker"), 1, (build, result, content) -> {
                            log = new String(content, UTF_8);
                            return CompletableFuture.completedFuture(null);
                        })) {
                    List<Long> timesMs = new ArrayList<>();
                    for (int index = 0; index <= buildCount; index++) {
                        timesMs.add(measureStartMs(loop, executor, createRequest(remote, dependencyCount + 1)));
                    }
                    System.out.printf(
                            "%d dependencies: %d ms in a new process, then %s ms%n",
                            dependencyCount, timesMs.get(0), timesMs.subList(1, timesMs.size()));
                }
            }
        } finally {
            FileTrees.deletePaths(directory);
        }
        return 0;
    }

    private long measureStartMs(ThreadEventLoop loop, CommandBuildExecutor executor, BuildRequest request) {
        CompletableFuture<BuildReport> report = new CompletableFuture<>();
        long receivedAtMs = System.currentTimeMillis();
        executor.startBuild(request, loop.getNowMs() + TIMEOUT.toMillis(), report::complete);
        boolean passed = report.join().result() == BuildResult.PASSED;
        List<String> lines = log.lines().toList();
        if (!passed || Integer.parseInt(lines.get(2)) != request.changes().size()) {
            throw new IllegalStateException("the build failed or lacks a change: " + log);
        }
        return Long.parseLong(lines.get(1)) - receivedAtMs;
    }

    private Git createRemote(Path directory) throws IOException {
        Git remote = new Git(directory);
        remote.runCommand("init", "--bare", "--initial-branch=main");
        Map<String, String> files = new HashMap<>(Map.of("shared", formatSharedFile(-1), "edited/none", ""));
        for (int index = 0; index < MODULE_COUNT * FILES_PER_MODULE; index++) {
            files.put(formatPath(index % MODULE_COUNT, index / MODULE_COUNT), index + "\n");
        }
        String tags = IntStream.range(0, tagCount)
                .mapToObj(
                        index -> "tag v" + index + "\nfrom refs/heads/main\ntagger A <a@example.com> 0 +0000\ndata 0\n")
                .collect(Collectors.joining());
        remote.runWithInput(formatCommit("main", "", files) + tags, "fast-import", "--quiet");
        remote.runCommand("pack-refs", "--all");
        return remote;
    }

    private BuildRequest createRequest(Git remote, int changeCount) throws IOException {
        BuildId id = new BuildId(nextId++);
        String base = remote.runCommand("rev-parse", "main").getFirstLine();
        String parentLine = "from " + base + "\n";
        StringBuilder commits = new StringBuilder(formatCommit("main", parentLine, Map.of("landed", id + "\n")));
        Set<String> usedPaths = new HashSet<>();
        for (int index = 0; index < changeCount; index++) {
            Map<String, String> files = new HashMap<>(Map.of("edited/" + index, id + "\n"));
            while (files.size() < 3) {
                String path = formatPath(
                        (int) (MODULE_COUNT * Math.pow(random.nextDouble(), 3)), random.nextInt(FILES_PER_MODULE));
                if (usedPaths.add(path)) {
                    files.put(path, id + "\n");
                }
            }
            if (index % 10 == 0) {
                files.put("shared", formatSharedFile(index));
            }
            commits.append(formatCommit(id + "/" + index, parentLine, files));
        }
        remote.runWithInput(commits.toString(), "fast-import", "--quiet");
        List<BuildRequest.TreeChange> changes = remote.runCommand(
                        "for-each-ref", "--format=%(objectname)", "refs/heads/" + id)
                .output()
                .lines()
                .map(commit -> new BuildRequest.TreeChange(
                        new ChangeId(commit), new GitChange(commit, commit, List.of(base)).toPayload()))
                .toList();
        String mainline = remote.runCommand("rev-parse", "main").getFirstLine();
        return new BuildRequest(id, BuildKind.SPECULATIVE, 0, List.of("all"), changes, Set.of(), mainline);
    }

    private static String formatPath(int moduleIndex, int fileIndex) {
        return "m" + moduleIndex + "/d" + fileIndex / 50 + "/f" + fileIndex;
    }

    private static String formatSharedFile(int editedIndex) {
        return IntStream.range(0, 1_000)
                .mapToObj(index -> index + (index == editedIndex ? " edited\n" : "\n"))
                .collect(Collectors.joining());
    }

    private static String formatCommit(String branch, String parentLine, Map<String, String> files) {
        StringBuilder commit =
                new StringBuilder("commit refs/heads/%s\ncommitter A <a@example.com> %d +0000\ndata 2\na\n%s"
                        .formatted(branch, System.currentTimeMillis() / 1_000, parentLine));
        files.forEach((path, text) ->
                commit.append("M 100644 inline " + path + "\ndata " + text.length() + "\n" + text + "\n"));
        return commit.toString();
    }
}
