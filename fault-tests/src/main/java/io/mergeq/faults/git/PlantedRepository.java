package io.mergeq.faults.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.config.BuildConfig;
import io.mergeq.git.Git;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A bare repository with generated branches, in the order of their submission. */
public record PlantedRepository(Path directory, List<PlantedBranch> branches) {
    /** The number of branches that includes every planted kind except the endless build. */
    public static final int MIN_BRANCH_COUNT = 25;

    static final String MAINLINE = "main";

    /** Checks the modules in its arguments. */
    private static final String CHECK_SCRIPT = """
            status=0
            for module; do
              for file in "$module"/*; do
                case $file in
                  *.defect | *.endless) ;;
                  *.call) read -r function <"$file"; [ -e "$function" ] && continue ;;
                  *) continue ;;
                esac
                echo "error: $file"
                echo "$module" >>"${MERGEQ_FAILED_TARGETS_FILE:-/dev/null}"
                status=1
              done
            done
            exit $status
            """;

    /**
     * Starts a daemon, waits, and checks the targets. Every tenth build outlasts a lease, so that only its watchdog keeps
     * it within the budget if its worker is killed or paused. Its processes have the tag {@code $1} in their arguments.
     */
    private static final String BUILD_SCRIPT = """
            (cd / && env -i "$(command -v setsid)" "$BASH" -c 'exec -a "$0" sleep 900' "$1" >/dev/null 2>&1 &)
            modules=$(sed 's/^[*]$/m*/' "$MERGEQ_TARGETS_FILE")
            case $MERGEQ_BUILD_ID in *0) seconds=12 ;; *) seconds=0.${MERGEQ_BUILD_ID: -1} ;; esac
            for module in $modules; do
              compgen -G "$module/*.endless" && seconds=900
            done
            (exec -a "$1" sleep "$seconds")
            sh check.sh $modules
            """;

    private static final Duration BUILD_TIMEOUT = Duration.ofSeconds(25);

    public static PlantedRepository create(Path directory, int branchCount, long seed) throws IOException {
        BranchGenerator generator = new BranchGenerator(branchCount, seed);
        Map<String, String> initialFiles = new TreeMap<>(generator.getInitialFiles());
        initialFiles.putAll(Map.of("check.sh", CHECK_SCRIPT, "build.sh", BUILD_SCRIPT));
        StringBuilder commands = new StringBuilder(formatCommit(MAINLINE, null, initialFiles));
        for (PlantedBranch branch : generator.getBranches()) {
            commands.append(formatCommit(
                    branch.name(),
                    "refs/heads/" + Objects.requireNonNullElse(branch.parent(), MAINLINE),
                    branch.files()));
        }
        Git git = new Git(Files.createDirectories(directory));
        git.runCommand("init", "--bare", "--initial-branch=" + MAINLINE);
        git.runWithInput(commands.toString(), "fast-import", "--quiet");
        return new PlantedRepository(directory.toAbsolutePath(), generator.getBranches());
    }

    /** Returns the configuration of builds whose processes have {@code processTag} and the build id in an argument. */
    public BuildConfig createBuildConfig(String processTag) {
        return new BuildConfig(
                directory.toString(), "exec bash build.sh " + processTag + "$MERGEQ_BUILD_ID", BUILD_TIMEOUT);
    }

    /** Returns whether the build with id {@code build} outlasts a lease. */
    public static boolean isLongBuild(String build) {
        return build.endsWith("0");
    }

    /** Returns the input of {@code git fast-import} for one commit on the revision {@code parent}. */
    public static String formatCommit(String branch, @Nullable String parent, Map<String, String> files) {
        return formatCommit(
                "refs/heads/" + branch,
                "Test Author <author@example.com> 1700000000",
                "Apply " + branch,
                parent,
                files);
    }

    /** Like {@link #formatCommit(String, String, Map)}, for any {@code ref}. {@code committer} has a name, an address and a time. */
    public static String formatCommit(
            String ref, String committer, String message, @Nullable String parent, Map<String, String> files) {
        StringBuilder command = new StringBuilder("commit " + ref + "\n")
                .append("committer " + committer + " +0000\n")
                .append(formatData(message))
                .append(parent == null ? "" : "from " + parent + "\n");
        files.forEach((path, content) -> command.append(
                content.isEmpty() ? "D " + path + "\n" : "M 644 inline " + path + "\n" + formatData(content)));
        return command.append('\n').toString();
    }

    private static String formatData(String text) {
        return "data " + text.getBytes(UTF_8).length + "\n" + text + "\n";
    }
}
