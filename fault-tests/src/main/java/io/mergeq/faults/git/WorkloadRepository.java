package io.mergeq.faults.git;

import com.google.common.collect.Lists;
import io.mergeq.api.simulation.Defect;
import io.mergeq.git.Git;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bare repository in which each target of a workload is a directory, and each change can become a branch. Its
 * {@code build.sh} has the workload's durations, flakes and defects, but every failure shows at the end of a build.
 */
public final class WorkloadRepository {
    private static final String MAINLINE_REF = "refs/heads/" + PlantedRepository.MAINLINE;
    private static final int TARGETS_PER_DIRECTORY = 64;
    private static final int LINES_PER_FILE = 64;
    private static final int FILES_PER_IMPORT = 5_000;
    private static final int FILES_PER_COMMIT = 3;
    private static final int COMMITS_PER_TAG = 20;
    private static final int COMMITS_PER_OLD_BRANCH = 5;

    /** Git merges edits that have an unchanged line between them. */
    private static final int EDIT_LINE_DISTANCE = 2;

    /** Each change adds {@code ID.change} to its targets, and {@code ID.defect} to those of its defects. */
    private static final String BUILD_SCRIPT = """
            # Usage: bash build.sh SPEEDUP
            shopt -s nullglob
            targets=($(sed 's,^[*]$,p*/t*,' "$MERGEQ_TARGETS_FILE"))
            duration_ms=0 failed_target=
            for id in $MERGEQ_CHANGE_IDS; do
              for target in "${targets[@]}"; do
                [[ -e $target/$id.change ]] || continue
                read -r own_ms flakes_per_million <"$target/$id.change"
                ((own_ms <= duration_ms)) || duration_ms=$own_ms
                ((SRANDOM % 1000000 >= flakes_per_million)) || failed_target=$target
                break
              done
            done
            [[ $MERGEQ_CHANGE_IDS ]] || read -r duration_ms <check-duration-ms
            for target in "${targets[@]}"; do
              for file in "$target"/*.defect; do
                while read -r with without; do
                  [[ -e $with && ! -e $without ]] && failed_target=$target
                done <"$file"
              done
            done
            sleep "$((duration_ms / $1))e-3"
            [[ -z $failed_target ]] || { echo "$failed_target" | tee "$MERGEQ_FAILED_TARGETS_FILE"; exit 1; }
            """;

    private final Path directory;
    private final Workload workload;
    private final Git git;

    /** Each directory is also the name of its target in the repository. */
    private final Map<String, String> directoriesByTarget = new LinkedHashMap<>();

    private final Map<String, WorkloadChange> changesById = new HashMap<>();

    /** For each change, the number of earlier changes with the same first target. */
    private final Map<String, Integer> editIndexesById = new HashMap<>();

    /** Does not access {@code directory}. */
    public WorkloadRepository(Path directory, Workload workload) {
        this.directory = directory;
        this.workload = workload;
        this.git = new Git(directory).withTimeout(Duration.ofHours(1));
        Map<String, Integer> editCounts = new HashMap<>();
        for (WorkloadChange change : workload.changes()) {
            changesById.put(change.id(), change);
            editIndexesById.put(change.id(), editCounts.merge(change.targets().get(0), 1, Integer::sum) - 1);
            for (String target : change.targets()) {
                int index = directoriesByTarget.size();
                directoriesByTarget.putIfAbsent(target, "p" + index / TARGETS_PER_DIRECTORY + "/t" + index);
            }
        }
    }

    /** Creates the repository as one pack, with at least one file for each target, and with tags and old branches. */
    public void createRepository(int fileCount, int commitCount) throws IOException {
        Files.createDirectories(directory);
        git.runCommand("init", "--bare", "--initial-branch=" + PlantedRepository.MAINLINE);
        List<String> directories = List.copyOf(directoriesByTarget.values());
        List<String> paths = IntStream.range(0, Math.max(fileCount, directories.size()))
                .mapToObj(index -> directories.get(index % directories.size()) + "/f" + index / directories.size())
                .toList();
        long timeS = Instant.now().minus(Duration.ofMinutes(commitCount)).getEpochSecond();
        importCommits(formatCommit(MAINLINE_REF, timeS, null, createBuildFiles()));
        for (List<String> part : Lists.partition(paths, FILES_PER_IMPORT)) {
            Map<String, String> files = new TreeMap<>();
            part.forEach(path -> files.put(path, generateFile(path, 0)));
            importCommits(formatCommit(MAINLINE_REF, timeS, MAINLINE_REF + "^0", files));
        }
        Random random = new Random(workload.header().seed());
        StringBuilder history = new StringBuilder();
        for (int number = 1; number <= commitCount; number++) {
            Map<String, String> files = new TreeMap<>();
            for (int index = 0; index < FILES_PER_COMMIT; index++) {
                String path = paths.get(random.nextInt(paths.size()));
                files.put(path, generateFile(path, number));
            }
            timeS += Duration.ofMinutes(1).toSeconds();
            history.append(formatCommit(MAINLINE_REF, timeS, number == 1 ? MAINLINE_REF + "^0" : null, files));
            if (number % COMMITS_PER_TAG == 0) {
                history.append("reset refs/tags/v" + number + "\nfrom " + MAINLINE_REF + "\n");
            }
            if (number % COMMITS_PER_OLD_BRANCH == 0) {
                history.append(
                        formatCommit("refs/heads/old/" + number, timeS, MAINLINE_REF, Map.of("NOTES", "Draft\n")));
            }
        }
        importCommits(history.toString());
        git.runCommand("gc", "--quiet");
    }

    /** Creates the branch {@code change.id()} on the branch {@code parent}, or else on the mainline's tip. Thread-safe. */
    void createBranch(WorkloadChange change, @Nullable String parent) throws IOException {
        String base = git.runCommand("rev-parse", parent == null ? MAINLINE_REF : "refs/heads/" + parent)
                .getFirstLine();
        Map<String, String> files = createAddedFiles(change);
        String firstDirectory = getDirectory(change.targets().get(0));
        List<String> paths = git.runCommand("ls-tree", "--name-only", base, firstDirectory + "/")
                .output()
                .lines()
                .filter(path -> !path.contains("."))
                .toList();
        int editIndex = Objects.requireNonNull(editIndexesById.get(change.id()));
        String path = paths.get(editIndex % paths.size());
        List<String> lines = new ArrayList<>(
                git.runCommand("show", base + ":" + path).output().lines().toList());
        lines.set(editIndex / paths.size() * EDIT_LINE_DISTANCE % LINES_PER_FILE, change.id());
        files.put(path, String.join("\n", lines) + "\n");
        String author = change.author() + " <" + change.author() + "@localhost> "
                + Instant.now().getEpochSecond();
        importCommits(PlantedRepository.formatCommit(
                "refs/heads/" + change.id(), author, "Apply " + change.id(), base, files));
    }

    /** Returns the change ids in the mainline's trailers, oldest first. */
    List<String> listLandedIds() throws IOException {
        return git.runCommand("log", "--reverse", "--format=%(trailers:key=Mergeq-Change-Id,valueonly)", MAINLINE_REF)
                .output()
                .lines()
                .filter(line -> !line.isEmpty())
                .toList();
    }

    /** Returns the mainline's files that changes have added. */
    List<String> listAddedPaths() throws IOException {
        return git.runCommand("ls-tree", "-r", "--name-only", MAINLINE_REF)
                .output()
                .lines()
                .filter(path -> path.endsWith(".change") || path.endsWith(".defect"))
                .toList();
    }

    Map<String, String> createAddedFiles(WorkloadChange change) {
        String content = Math.round(change.simulation().durationS() * 1e3) + " "
                + Math.round(change.simulation().flakeProbability() * 1e6) + "\n"
                + (change.id() + "\n")
                        .repeat(change.linesChanged() / change.targets().size());
        Map<String, String> files = new TreeMap<>();
        change.targets().forEach(target -> files.put(getDirectory(target) + "/" + change.id() + ".change", content));
        for (Defect defect : change.simulation().defects()) {
            files.merge(
                    getDirectory(defect.target()) + "/" + change.id() + ".defect",
                    getChangePath(Objects.requireNonNullElse(defect.with(), change.id()))
                            + (defect.without() == null ? "" : " " + getChangePath(defect.without())) + "\n",
                    String::concat);
        }
        return files;
    }

    private String getChangePath(String id) {
        return getDirectory(
                        Objects.requireNonNull(changesById.get(id)).targets().get(0)) + "/" + id + ".change";
    }

    private String getDirectory(String target) {
        return Objects.requireNonNull(directoriesByTarget.get(target));
    }

    private Map<String, String> createBuildFiles() {
        double meanDurationMs = workload.changes().stream()
                .collect(
                        Collectors.averagingDouble(change -> change.simulation().durationS() * 1e3));
        String targets = directoriesByTarget.values().stream()
                .map(name -> "- {name: " + name + ", paths: [" + name + "]}\n")
                .collect(Collectors.joining("", "format: mergeq-targets/1\ntargets:\n", ""));
        return Map.of(
                "build.sh",
                BUILD_SCRIPT,
                "check-duration-ms",
                Math.round(meanDurationMs) + "\n",
                TargetAnalyzer.TARGETS_FILE,
                targets);
    }

    private void importCommits(String commands) throws IOException {
        git.runWithInput(commands, "fast-import", "--quiet");
    }

    /** Returns about 2.4 kB, which git compresses to 1 kB. Versions differ in their last line. */
    private static String generateFile(String path, int version) {
        return new Random(path.hashCode())
                .longs(LINES_PER_FILE)
                .mapToObj(value -> "    total += read(0x" + Long.toHexString(value) + ");\n")
                .collect(Collectors.joining("", "", "// Version " + version + "\n"));
    }

    private static String formatCommit(String ref, long timeS, @Nullable String parent, Map<String, String> files) {
        return PlantedRepository.formatCommit(ref, "Author <author@localhost> " + timeS, "Edit files", parent, files);
    }
}
