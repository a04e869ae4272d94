package io.mergeq.faults.pulls;

import com.google.common.collect.ImmutableMap;
import io.mergeq.faults.git.PlantedRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The engineers' copy of a repository whose modules are independent targets. Thread-safe for distinct branches. */
final class TestRepository {
    static final int MODULE_COUNT = 40;

    /** Fails for a file {@code NAME.defect}, and for the pair {@code NAME.left} and {@code NAME.right}. */
    private static final String CHECK_SCRIPT = """
            status=0
            for file in m*/*.defect m*/*.left; do
              [ -e "$file" ] || continue
              case $file in *.left) [ -e "${file%.left}.right" ] || continue ;; esac
              echo "error: $file"
              dirname "$file" >>"${MERGEQ_FAILED_TARGETS_FILE:-/dev/null}"
              status=1
            done
            exit $status
            """;

    /** Takes {@code $2} seconds, or with a file {@code NAME.endless} an hour. Its processes have the tag {@code $1}. With a file {@code print-tree}, it lists its tree. */
    private static final String BUILD_SCRIPT = """
            seconds=$2
            [ -e print-tree ] && git ls-tree HEAD
            compgen -G 'm*/*.endless' && seconds=3600
            (exec -a "$1" sleep "$seconds")
            sh check.sh
            """;

    private final Path directory;
    private final String initialCommit;

    TestRepository(Path directory) throws IOException {
        this(directory, Map.of());
    }

    /** Creates the repository with the further {@code files}. */
    TestRepository(Path directory, Map<String, String> files) throws IOException {
        this(
                directory,
                PlantedRepository.formatCommit(
                        "main",
                        null,
                        ImmutableMap.<String, String>builder()
                                .put("check.sh", CHECK_SCRIPT)
                                .put("build.sh", BUILD_SCRIPT)
                                .put(
                                        ".mergeq/targets.yaml",
                                        formatTargets(
                                                IntStream.range(0, MODULE_COUNT)
                                                        .mapToObj(index -> "m" + index)
                                                        .toList(),
                                                name -> name))
                                .putAll(files)
                                .buildOrThrow()));
    }

    /** Creates another repository, whose branch {@code main} results from the {@code commands} of git fast-import. */
    TestRepository(Path directory, String commands) throws IOException {
        this.directory = Files.createDirectories(directory);
        Programs.runGit(directory, "init", "--initial-branch=unused");
        importCommits(commands);
        initialCommit = runGit("rev-parse", "refs/heads/main");
    }

    /** Returns a target graph without dependencies, in which {@code directory} maps each of {@code names} to its path. */
    static String formatTargets(List<String> names, UnaryOperator<String> directory) {
        return names.stream()
                .map(name -> "- {name: %s, paths: [%s]}\n".formatted(name, directory.apply(name)))
                .collect(Collectors.joining("", "format: mergeq-targets/1\ntargets:\n", ""));
    }

    /** Returns the paths on the default branch of the repository at {@code url}. */
    List<String> listRemoteFiles(String url) {
        runGit("fetch", url, "HEAD");
        return runGit("ls-tree", "-r", "--name-only", "FETCH_HEAD").lines().toList();
    }

    String getInitialCommit() {
        return initialCommit;
    }

    /** Creates a commit on {@code branch} that writes {@code files}. An empty content deletes a file. */
    String createCommit(String branch, @Nullable String parentCommit, Map<String, String> files) {
        importCommits(PlantedRepository.formatCommit(branch, parentCommit, files));
        return runGit("rev-parse", "refs/heads/" + branch);
    }

    void importCommits(String commands) {
        Programs.runProgram(directory, commands, "git", "fast-import", "--quiet", "--force");
    }

    /** Returns the directory of a random module. The busiest one has a probability of 16%. */
    static String selectModule(Random random) {
        return "m" + (int) (Math.pow(random.nextDouble(), 2) * MODULE_COUNT);
    }

    String runGit(String... arguments) {
        return Programs.runGit(directory, arguments);
    }

    /** Checks out {@code commit} and runs its check script. Only one thread may call this. */
    boolean passesCheck(String commit) {
        runGit("checkout", "--quiet", "--detach", commit);
        return Programs.runProgram(directory, "", "sh", "-c", "sh check.sh; echo $?")
                .equals("0");
    }
}
