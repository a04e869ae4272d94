package io.mergeq.faults.pulls;

import com.google.common.io.MoreFiles;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.faults.TaskGroup;
import io.mergeq.faults.git.PlantedRepository;
import io.mergeq.simulator.workload.WorkloadChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns the changes of a workload into pull requests, whose builds take and fail as the simulator's do. */
final class BacklogRepository {
    static final String REVIEWER = TestHost.WRITERS.get(1);

    /** Matches a build's first output: the time in milliseconds, and the directory of its slot. */
    static final Pattern START_LINE = Pattern.compile("(?m)^started (\\d+) (.*)$");

    private static final String AUTHOR = TestHost.WRITERS.get(0);
    private static final int DIRECTORY_COUNT = 64;
    private static final int FIRST_OLD_PULL_NUMBER = 1_000_000;

    /** {@code ID.build} holds a duration and a flake rate in parts per million. {@code ID.defect} names the changes that activate it. */
    private static final String BUILD_SCRIPT = """
            echo "started $(date +%s%3N) $PWD"
            [ -n "$MERGEQ_CHANGE_ID" ] || exec sleep "$(cat mainline-check-seconds)"
            read -r seconds flake_rate <"$(git diff-tree -r --name-only HEAD^ HEAD | grep '[.]build$')"
            sleep "$seconds"
            fail_target() { echo "$1" >"$MERGEQ_FAILED_TARGETS_FILE"; exit 1; }
            while read -r target; do
              for other in $(cat d*/"$target"/*.defect 2>/dev/null); do
                ! compgen -G "d*/$target/$other.change" || fail_target "$target"
              done
            done <"$MERGEQ_TARGETS_FILE"
            (($(shuf -n 1 -i 0-999999) >= flake_rate)) || fail_target "$(shuf -n 1 "$MERGEQ_TARGETS_FILE")"
            """;

    private final TestRepository repository;
    private final GiteaServer server;
    private final BacklogWorkload workload;
    private final BacklogOptions options;
    private final List<String> targets;
    private final Map<String, Long> numbersByBranch = new ConcurrentHashMap<>();

    /** Creates a mainline with one file for each target in {@code directory}. */
    BacklogRepository(Path directory, GiteaServer server, BacklogWorkload workload, BacklogOptions options)
            throws IOException {
        this.server = server;
        this.workload = workload;
        this.options = options;
        this.targets = workload.listChanges().stream()
                .flatMap(change -> change.targets().stream())
                .distinct()
                .toList();
        Map<String, String> files = Map.of(
                "build.sh", BUILD_SCRIPT,
                "mainline-check-seconds",
                        Double.toString(workload.backlog().stream()
                                .collect(Collectors.averagingDouble(
                                        change -> change.simulation().durationS()))),
                ".mergeq/targets.yaml", TestRepository.formatTargets(targets, BacklogRepository::formatDirectory));
        this.repository = new TestRepository(
                directory, addSourceFiles(PlantedRepository.formatCommit("main", null, files), targets.size()));
    }

    TestRepository getClone() {
        return repository;
    }

    long getNumber(WorkloadChange change) {
        return getNumber(change.id());
    }

    List<Long> listWaitingNumbers() {
        return IntStream.range(0, options.waitingCount)
                .mapToObj(index -> getNumber("unapproved" + index))
                .toList();
    }

    /** Opens the pull requests, approves those of the workload, and then adds the old refs and the other files. */
    void openPullRequests() throws IOException, InterruptedException {
        StringBuilder commits = new StringBuilder();
        Queue<String> branches = new ConcurrentLinkedQueue<>();
        long nowS = Instant.now().getEpochSecond();
        for (int index = 0; index < options.refCount; index++) {
            String ref =
                    index % 10 == 0 ? "refs/tags/v" + index : "refs/pull/" + (FIRST_OLD_PULL_NUMBER + index) + "/head";
            commits.append(formatCommit(ref, AUTHOR, nowS - 60L * (options.refCount - index), Map.of()));
        }
        String growthCommands =
                commits + addSourceFiles(formatCommit("refs/heads/main", AUTHOR, nowS, Map.of()), options.fileCount);
        commits.setLength(0);
        for (int index = 0; index < options.waitingCount + options.unlabelledCount; index++) {
            String branch = "unapproved" + index;
            branches.add(branch);
            commits.append(formatCommit("refs/heads/" + branch, AUTHOR, nowS, Map.of(branch + ".change", "text")));
        }
        for (WorkloadChange change : workload.listChanges()) {
            branches.add(change.id());
            commits.append(formatCommit(
                    "refs/heads/" + change.id(), change.author(), nowS - branches.size(), createFiles(change)));
        }
        repository.importCommits(commits.toString());
        server.setHooksEnabled(false, "update", "pre-receive");
        repository.runGit("push", "--quiet", server.getPushUrl(AUTHOR), "refs/heads/*");
        server.setHooksEnabled(false, "post-receive");
        server.collectGarbage();
        try (TaskGroup tasks = new TaskGroup()) {
            for (int index = 0; index < options.setupThreadCount; index++) {
                tasks.startTask(() -> Stream.generate(branches::poll)
                        .takeWhile(Objects::nonNull)
                        .forEach(this::openPullRequest));
            }
            tasks.awaitTasks();
        }
        // Gitea opens one pull request at a time, and needs about 2 s for each in the full repository.
        server.importCommits(growthCommands);
        server.collectGarbage();
        server.setHooksEnabled(true, "update", "pre-receive", "post-receive");
    }

    /** Returns the ids of the workload's changes that the mainline has, and the names of any unapproved branches on it. */
    Set<String> readLandedIds() {
        return repository.listRemoteFiles(server.getCloneUrl()).stream()
                .filter(path -> path.endsWith(".change"))
                .map(path -> MoreFiles.getNameWithoutExtension(Path.of(path)))
                .collect(Collectors.toSet());
    }

    private void openPullRequest(String branch) {
        long number = server.openConcurrentPullRequest(AUTHOR, branch, "main", branch);
        numbersByBranch.put(branch, number);
        if (!branch.startsWith("unapproved")) {
            String commit = repository.runGit("rev-parse", "refs/heads/" + branch);
            server.submitReview(number, REVIEWER, commit, true);
            server.setRequiredCheck(commit, true);
        }
    }

    /** Extends {@code commitCommand}. The files are empty, so that a worker's disk holds many checkouts. */
    private String addSourceFiles(String commitCommand, int fileCount) {
        return IntStream.range(0, fileCount)
                .mapToObj(index -> "M 644 inline " + formatDirectory(targets.get(index % targets.size())) + "/source"
                        + index + "\ndata 0\n")
                .collect(Collectors.joining("", commitCommand.stripTrailing() + "\n", ""));
    }

    private long getNumber(String branch) {
        return Objects.requireNonNull(numbersByBranch.get(branch));
    }

    private String formatCommit(String ref, String author, long timeS, Map<String, String> files) {
        return PlantedRepository.formatCommit(
                ref,
                author + " <" + author + "@example.com> " + timeS,
                "Create " + ref,
                repository.getInitialCommit(),
                files);
    }

    private static Map<String, String> createFiles(WorkloadChange change) {
        Map<String, String> files = new HashMap<>();
        UnaryOperator<String> pathPrefix = target -> formatDirectory(target) + "/" + change.id();
        String lines = (change.id() + "\n")
                .repeat(Math.max(1, change.linesChanged() / change.targets().size()));
        change.targets().forEach(target -> files.put(pathPrefix.apply(target) + ".change", lines));
        SimulationSpec build = change.simulation();
        files.put(
                pathPrefix.apply(change.targets().get(0)) + ".build",
                build.durationS() + " " + Math.round(build.flakeProbability() * 1e6) + "\n");
        build.defects()
                .forEach(defect -> files.merge(
                        pathPrefix.apply(defect.target()) + ".defect",
                        Objects.requireNonNullElse(defect.with(), change.id()) + "\n",
                        String::concat));
        return files;
    }

    private static String formatDirectory(String target) {
        return "d" + Math.floorMod(target.hashCode(), DIRECTORY_COUNT) + "/" + target;
    }
}
