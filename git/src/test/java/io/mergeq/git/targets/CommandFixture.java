package io.mergeq.git.targets;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.Mirror;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A repository whose target command prints {@code app/graph.json}, and names that file and {@code app/BUILD} as its inputs. Each run logs
 * the content of {@code app/BUILD}. If that starts with "blocked", it then waits for {@link #releaseRun}.
 */
final class CommandFixture implements AutoCloseable {
    static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
    static final String GRAPH = """
            {"format": "mergeq-targets/1", "inputs": {"contents": ["**/BUILD", "app/graph.json"], "names": ["lib/*.c"]},
             "targets": [{"name": "app", "paths": ["app"]}, {"name": "lib", "paths": ["lib"]}]}""";

    final TestRemote remote;
    final Mirror mirror;
    final TargetAnalyzer analyzer;
    private final Path controlDirectory;
    private final RepositoryConfig config;
    private final AtomicLong timeNs = new AtomicLong();
    private int branchCount;

    /** An analysis that has been attempted once. */
    record Analysis(String oldCommit, String newCommit, AnalysisTicket ticket) {}

    CommandFixture(Path directory, CommandScheduler scheduler) throws IOException {
        this(directory, scheduler, GRAPH, Duration.ofMinutes(10));
    }

    CommandFixture(Path directory, CommandScheduler scheduler, String graph, Duration timeout) throws IOException {
        remote = new TestRemote(Files.createDirectories(directory));
        remote.pushToMainline(Map.of("app/graph.json", graph, "app/BUILD", "main", "app/a", "a", "lib/b.c", "b"));
        controlDirectory = Files.createDirectory(directory.resolve("control"));
        Files.createFile(controlDirectory.resolve("log"));
        String command = """
                name=$(cat ap?/BUILD)
                echo "$name" >>'%1$s/log'
                case $name in blocked*) until test -e "%1$s/$name"; do sleep 0.02; done ;; esac
                cat ap?/graph.json""".formatted(controlDirectory);
        config = new RepositoryConfig(remote.getUrl(), Optional.of(command), timeout)
                .withSandbox(SandboxConfig.DEFAULT.withWritablePaths(controlDirectory));
        mirror = Mirror.open(directory.resolve("coordinator/mirror"), remote.getUrl());
        analyzer = createAnalyzer(mirror, scheduler);
    }

    /** Returns the analyzer of the coordinator that has {@code ownMirror}. */
    TargetAnalyzer createAnalyzer(Mirror ownMirror, CommandScheduler scheduler) {
        Path dataDirectory = ownMirror.getDirectory().resolveSibling("");
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return timeNs.get();
            }
        };
        return TargetAnalyzer.create(
                ownMirror,
                config,
                new TargetAnalyzer.Environment(
                        QueueName.DEFAULT,
                        dataDirectory,
                        () -> Sandbox.open(config.sandbox(), dataDirectory),
                        scheduler,
                        ticker));
    }

    /** Loads the mainline's graph, and returns its tip. */
    String loadMainline() throws IOException {
        String tip = mirror.fetchMainline();
        analyzer.analyzeDiff(tip, tip);
        return tip;
    }

    void advanceTime(Duration duration) {
        timeNs.addAndGet(duration.toNanos());
    }

    /** Returns a fetched commit that writes {@code files} on {@code base}. */
    String createCommit(String base, Map<String, String> files) throws IOException {
        String commit =
                remote.createBranch("branch-" + branchCount++, base, files).commit();
        mirror.fetchCommits(List.of(commit));
        return commit;
    }

    /** Starts the analysis of a change whose run logs {@code name}. */
    Analysis startAnalysis(String name, AnalysisPriority priority) throws IOException {
        String tip = mirror.fetchMainline();
        Analysis analysis =
                new Analysis(tip, createCommit(tip, Map.of("app/BUILD", name)), new AnalysisTicket(priority));
        analyzer.tryAnalyzeDiff(tip, analysis.newCommit(), analysis.ticket());
        return analysis;
    }

    TargetImpact awaitImpact(Analysis analysis) {
        return await().atMost(WAIT_TIMEOUT)
                .until(
                        () -> analysis.ticket().getReadiness().isDone()
                                ? analyzer.tryAnalyzeDiff(analysis.oldCommit(), analysis.newCommit(), analysis.ticket())
                                : Optional.<DiffAnalysis>empty(),
                        Optional::isPresent)
                .orElseThrow()
                .computeImpact(Map.of(), Integer.MAX_VALUE);
    }

    List<String> analyzeTargets(String oldCommit, String newCommit) throws IOException {
        return analyzer.analyzeDiff(oldCommit, newCommit)
                .computeImpact(Map.of(), Integer.MAX_VALUE)
                .targets();
    }

    List<String> listRuns() throws IOException {
        return Files.readAllLines(controlDirectory.resolve("log"));
    }

    void awaitRun(String name) {
        await().atMost(WAIT_TIMEOUT).until(() -> listRuns().contains(name));
    }

    void releaseRun(String name) throws IOException {
        Files.createFile(controlDirectory.resolve(name));
    }

    @Override
    public void close() {
        analyzer.close();
    }
}
