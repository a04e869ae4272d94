package io.mergeq.cli.simulation;

import static io.mergeq.cli.testing.InProcessCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.mergeq.api.simulation.Defect;
import io.mergeq.cli.ExitStatus;
import io.mergeq.git.Git;
import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportCommandTest {
    private final StringBuilder fastImportStream = new StringBuilder();

    @TempDir
    Path directory;

    @Test
    void takesOrderAuthorsSizesAndTargetsFromTheMainline() throws IOException {
        addCommit("main", "Zoë", 100, 2, "app/ui/a b.txt", "README");
        addCommit("main", "Li", 90, 0);
        addCommit("topic", "Li", 150, 3, "lib/数/x");
        fastImportStream.append("commit refs/heads/main\ncommitter Wu <> 80 +0000\ndata 0\nmerge refs/heads/topic\n");
        addFiles(150, 3, "lib/数/x");
        addCommit("main", "Li", 300, 1, "CHANGELOG.md");
        createRepository();

        assertThat(importWorkload("--exclude", "^CHANGELOG").changes())
                .extracting(WorkloadChange::author, WorkloadChange::linesChanged, WorkloadChange::targets)
                .containsExactly(tuple("Zoë", 4, List.of("//", "//app/ui")), tuple("Wu", 3, List.of("//lib/数")));
        assertThat(importWorkload("--target-depth", 1, "--revision", "HEAD~1").changes())
                .extracting(WorkloadChange::targets)
                .containsExactly(List.of("//", "//app"), List.of("//lib"));
    }

    @Test
    void stacksConsecutiveCommitsOfOneAuthor() throws IOException {
        addCommit("main", "Li", 1, 1, "a/x");
        addCommit("main", "Li", 2, 1, "b/x");
        addCommit("main", "Li", 3, 1, "c/x");
        addCommit("main", "Wu", 4, 1, "d/x");
        createRepository();

        List<WorkloadChange> changes = importWorkload("--max-stack-length", 2).changes();

        assertThat(changes)
                .map(WorkloadChange::parent)
                .containsExactly(null, changes.get(0).id(), null, null);
        assertThat(changes.get(1).targets()).containsExactly("//a", "//b");
    }

    @Test
    void drawsOnlyTheSizesThatMissingBlobsHide() throws IOException {
        addCommit("main", "Li", 1, 5, "a");
        addCommit("main", "Li", 2, 6, "b");
        addCommit("main", "Li", 3, 7, "c");
        String blob = createRepository().runCommand("rev-parse", "HEAD:b").getFirstLine();
        Files.delete(directory.resolve("objects/" + blob.substring(0, 2) + "/" + blob.substring(2)));

        assertThat(importWorkload().changes())
                .extracting(WorkloadChange::linesChanged)
                .hasSize(3)
                .startsWith(5)
                .endsWith(7);
        assertThat(runCommand("workload", "import", directory).standardError())
                .contains("sizes of 1 commits were drawn", "ends early");
    }

    @Test
    void keepsBurstsRemovesSlowRateChangesAndReachesTheMeanDependencyCount() throws IOException {
        Random random = new Random(1);
        long timeS = 0;
        for (int index = 0; index < 1_200; index++) {
            // Commits come in pairs, 20 times less often in the second half.
            timeS += index % 2 == 1 ? 1 : index < 600 ? 10_000 : 200_000;
            addCommit("main", "Li", timeS, 1, "d" + random.nextInt(1 + random.nextInt(30)) + "/f" + random.nextInt(20));
        }
        createRepository();

        Workload workload = importWorkload("--mean-dependencies", 8, "--report-failed-targets", false);

        List<WorkloadChange> changes = workload.changes();
        assertThat(changes.get(600).submitS()).isBetween(1_600.0, 2_000.0);
        assertThat(changes.get(1_199).submitS()).isBetween(3_300.0, 3_900.0);
        assertThat(changes.get(251).submitS() - changes.get(250).submitS()).isLessThan(0.01);
        assertThat(Oracle.computeMeanDependencyCount(workload)).isBetween(7.0, 9.0);
        assertThat(changes)
                .filteredOn(change -> !change.simulation().defects().isEmpty())
                .hasSizeBetween(10, 150);
        assertThat(workload.header().reportFailedTargets()).isFalse();
    }

    @Test
    void takesTargetsFromAGraphAndRelatesEditsOfOnePackage() throws IOException {
        addCommit("main", "Li", 1, 1, "lib/x", "moved/x");
        addCommit("main", "Li", 2, 1, "app/x");
        addCommit("main", "Li", 3, 1, "Makefile");
        addCommit("main", "Li", 4, 1, "lib/y");
        fastImportStream.append("D moved/x\n");
        createRepository();
        Path file = writeTargetsFile();

        List<WorkloadChange> changes = importWorkload(
                        "--targets-file", file, "--load", "mixed", "--pair-conflict-rate", 1, "--defect-rate", 0)
                .changes();

        assertThat(changes)
                .map(WorkloadChange::targets)
                .containsExactly(
                        List.of("app", "lib"), List.of("app"), List.of("app", "lib", "tool"), List.of("app", "lib"));
        assertThat(changes)
                .flatMap(change -> change.simulation().defects())
                .extracting(Defect::target, Defect::with)
                .containsExactly(tuple("lib", changes.get(0).id()));
        assertThat(importWorkload("--target-command", "cat targets.yaml"))
                .isEqualTo(importWorkload("--targets-file", file));
        assertUsageError("exited with status 7", "--target-command", "exit 7");
        assertUsageError("mutually exclusive", "--targets-file", file, "--target-depth", 1);
        assertUsageError("{seed}", "--seeds", "1-2");
    }

    @Test
    void dividesTheHistoryAmongCopiesOfTheGraphForEachSeed() throws IOException {
        for (int index = 0; index < 600; index++) {
            addCommit("main", "Li", index, 1, "lib/x");
        }
        createRepository();

        runCommand(
                        "workload",
                        "import",
                        directory,
                        "--targets-file",
                        writeTargetsFile(),
                        "--mean-dependencies",
                        10,
                        "--seeds",
                        "1-2",
                        "-o",
                        directory.resolve("{seed}.jsonl"))
                .assertSuccess();

        for (int seed = 1; seed <= 2; seed++) {
            Workload workload = WorkloadFile.readWorkload(directory.resolve(seed + ".jsonl"));
            assertThat(workload.header().seed()).isEqualTo(seed);
            assertThat(workload.changes()).map(WorkloadChange::id).hasSize(600).doesNotHaveDuplicates();
            assertThat(Oracle.computeMeanDependencyCount(workload)).isBetween(9.0, 11.0);
        }
    }

    @Test
    void namesTheCauseOfBadInput() throws IOException {
        assertUsageError("not a git repository");
        addCommit("main", "Li", 1, 1, "a");
        createRepository();
        assertUsageError("bad revision 'absent'", "--revision", "absent");
        assertUsageError("no commit of HEAD", "--exclude", ".");
        assertUsageError("mutually exclusive", "--target-depth", 1, "--mean-dependencies", 3);
    }

    private Path writeTargetsFile() throws IOException {
        return Files.writeString(directory.resolve("targets.yaml"), """
                format: mergeq-targets/1
                targets:
                  - {name: lib, paths: [lib]}
                  - {name: app, paths: [app], dependencies: [lib]}
                  - {name: tool, paths: [tool]}
                """);
    }

    private void assertUsageError(String expectedMessage, Object... flags) {
        assertThat(runCommand(createArguments(flags))
                        .assertExitStatus(ExitStatus.USAGE_ERROR)
                        .standardError())
                .contains(expectedMessage);
    }

    private Workload importWorkload(Object... flags) throws IOException {
        runCommand(createArguments(flags)).assertSuccess();
        return WorkloadFile.readWorkload(directory.resolve("workload.jsonl"));
    }

    private Object[] createArguments(Object... flags) {
        return Stream.concat(
                        Stream.of("workload", "import", directory, "-o", directory.resolve("workload.jsonl")),
                        Stream.of(flags))
                .toArray();
    }

    private void addCommit(String branch, String author, long timeS, int linesPerFile, String... paths) {
        fastImportStream.append(
                "commit refs/heads/" + branch + "\ncommitter " + author + " <> " + timeS + " +0000\ndata 0\n");
        addFiles(timeS, linesPerFile, paths);
    }

    private void addFiles(long timeS, int linesPerFile, String... paths) {
        for (String path : paths) {
            fastImportStream.append(
                    "M 644 inline " + path + "\ndata <<END\n" + (timeS + "\n").repeat(linesPerFile) + "END\n");
        }
    }

    private Git createRepository() throws IOException {
        Git git = new Git(directory);
        git.runCommand("init", "--bare", "--initial-branch=main");
        git.runWithInput(fastImportStream.toString(), "fast-import");
        return git;
    }
}
