package io.mergeq.benchmarks.cluster;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.benchmarks.worker.CountingGitServer;
import io.mergeq.git.Git;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real repositories of {@link QueuesBenchmark}, behind a server that records each request and can delay those to one repository. */
final class QueueRepositories implements Closeable {
    private static final int TARGET_COUNT = 50;
    private static final long MINUTE_MS = 60_000;

    private final Path directory = Files.createTempDirectory("mergeq-repositories-");
    private final ListMultimap<Path, Long> requestTimesMs =
            Multimaps.synchronizedListMultimap(ArrayListMultimap.create());
    private final Map<Path, Duration> delays = new ConcurrentHashMap<>();
    private final CountingGitServer server = new CountingGitServer(directory, this::observeRequest);

    /** One branch that has a queue. */
    record Mainline(String queue, String repository, String branch) {}

    /** A branch that adds one file to a target of {@code mainline}. Its name is its id. */
    record Change(String id, Mainline mainline) {}

    QueueRepositories() throws IOException {}

    String getUrl(String repository) {
        return server.getUrl(directory.resolve(repository));
    }

    /** Creates {@code repository}, in which each of {@code branches} has its own commit on a common root. */
    void createRepository(String repository, List<String> branches) throws IOException {
        Files.createDirectory(directory.resolve(repository));
        getGit(repository).runCommand("init", "--quiet", "--bare", "--initial-branch=main");
        // As on a code host, a push starts no garbage collection.
        getGit(repository).runCommand("config", "receive.autogc", "false");
        String targets = IntStream.range(0, TARGET_COUNT)
                .mapToObj(index -> "- name: m" + index + "\n  paths: [m" + index + "]\n")
                .collect(Collectors.joining("", "format: mergeq-targets/1\ntargets:\n", ""));
        StringBuilder stream = new StringBuilder(formatCommit("root", null, TargetAnalyzer.TARGETS_FILE, targets));
        IntStream.range(0, TARGET_COUNT)
                .forEach(index -> stream.append(formatFile("m" + index + "/README", repository)));
        branches.forEach(branch -> stream.append(formatCommit(branch, "refs/heads/root", "BRANCH", branch)));
        importCommits(repository, stream.toString());
    }

    /** Creates the branches of {@code changes} at the present tips of their mainlines. */
    void createBranches(List<Change> changes) throws IOException {
        for (var entry : Multimaps.index(changes, change -> change.mainline().repository())
                .asMap()
                .entrySet()) {
            importCommits(
                    entry.getKey(),
                    entry.getValue().stream()
                            .map(QueueRepositories::formatChange)
                            .collect(Collectors.joining()));
        }
    }

    void pushFile(Mainline mainline, String path, String content) throws IOException {
        importCommits(
                mainline.repository(),
                formatCommit(mainline.branch(), "refs/heads/" + mainline.branch() + "^0", path, content));
    }

    void setDelay(String repository, Duration delay) {
        delays.put(directory.resolve(repository), delay);
    }

    /** Returns the ids in the trailers of {@code mainline}, with repetitions. */
    List<String> listLandedIds(Mainline mainline) throws IOException {
        return getGit(mainline.repository())
                .runCommand(
                        "log", "--format=%(trailers:key=Mergeq-Change-Id,valueonly)", "refs/heads/" + mainline.branch())
                .output()
                .lines()
                .filter(line -> !line.isEmpty())
                .toList();
    }

    void clearRequests() {
        requestTimesMs.clear();
    }

    int countRequests() {
        return requestTimesMs.size();
    }

    /** Returns the most requests that one repository has had within a minute. */
    long countMaxRequestsPerMinute() {
        synchronized (requestTimesMs) {
            return requestTimesMs.entries().stream()
                    .mapToLong(first -> requestTimesMs.get(first.getKey()).stream()
                            .filter(timeMs -> timeMs >= first.getValue() && timeMs < first.getValue() + MINUTE_MS)
                            .count())
                    .max()
                    .orElse(0);
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private void observeRequest(Path repository) throws InterruptedException {
        long startMs = System.currentTimeMillis();
        requestTimesMs.put(repository, startMs);
        // The end of a delay also releases the requests that wait.
        while (System.currentTimeMillis() - startMs
                < delays.getOrDefault(repository, Duration.ZERO).toMillis()) {
            Thread.sleep(100);
        }
    }

    private void importCommits(String repository, String stream) throws IOException {
        getGit(repository).runWithInput(stream, "fast-import", "--quiet");
    }

    private Git getGit(String repository) {
        return new Git(directory.resolve(repository));
    }

    private static String formatChange(Change change) {
        String path = "m" + new SplittableRandom(change.id().hashCode()).nextInt(TARGET_COUNT) + "/" + change.id();
        return formatCommit(change.id(), "refs/heads/" + change.mainline().branch() + "^0", path, change.id());
    }

    /** The format is in git-fast-import(1). */
    private static String formatCommit(String branch, @Nullable String parent, String path, String content) {
        return "commit refs/heads/" + branch + "\ncommitter Author <author@localhost> "
                + Instant.now().getEpochSecond() + " +0000\n"
                + formatData("Edit " + path)
                + (parent == null ? "" : "from " + parent + "\n")
                + formatFile(path, content);
    }

    private static String formatFile(String path, String content) {
        return "M 100644 inline " + path + "\n" + formatData(content);
    }

    private static String formatData(String text) {
        return "data " + text.length() + "\n" + text + "\n";
    }
}
