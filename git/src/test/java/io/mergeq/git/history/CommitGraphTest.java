package io.mergeq.git.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitTask;
import io.mergeq.git.history.CommitGraph.Commit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory of a graph is bounded, however old its branch is. */
class CommitGraphTest {
    private final Path directory;
    private final Git git;

    CommitGraphTest(@TempDir Path directory) throws GitException {
        this.directory = directory;
        git = new Git(directory);
        git.runCommand("init", "--bare");
    }

    @Test
    void readsLargeMessagesInPagesAndKeepsOnlyTheirTrailers() throws IOException {
        createHistory(10, "text ".repeat(200_000));
        Path traceFile = directory.resolve("trace");

        CommitGraph graph = readGraph(
                git.withVariable("GIT_TRACE", traceFile.toString()), new GraphBudget(100).createReservation());

        List<Commit> commits =
                graph.findAncestors(resolveRevision("main")).stream().toList();
        assertThat(commits.stream().skip(1).map(commit -> commit.change().value()))
                .containsExactly("1", "2", "3", "4", "5", "6", "7", "8", "9", "10");
        assertThat(commits.toString().length()).isLessThan(10_000);
        assertThat(Files.readAllLines(traceFile))
                .filteredOn(line -> line.contains("git log"))
                .hasSizeGreaterThan(1);
    }

    @Test
    void refusesBranchThatLeftTheMainlineTooLongAgo() throws IOException {
        createHistory(100, "text");
        List<String> arguments = List.of(
                "rebase", "--reapply-cherry-picks", resolveRevision("main").substring(0, 12));

        assertThatThrownBy(() -> readGraph(git, new GraphBudget(100).createReservation()))
                .isInstanceOf(UnclearContentException.class)
                .hasMessageContainingAll("more than 100 commits ago", "`git " + String.join(" ", arguments) + "`");
        git.runCommand("worktree", "add", "checkout", "branch");
        new Git(directory.resolve("checkout"))
                .withVariable("GIT_COMMITTER_NAME", "Ada")
                .withVariable("GIT_COMMITTER_EMAIL", "ada@example.test")
                .runUnchecked("", arguments)
                .requireSuccess();
        assertThat(readGraph(git, new GraphBudget(100).createReservation()).getCommits())
                .hasSize(2);
    }

    @Test
    void readsSecondLargeGraphOnceTheFirstIsReleased() throws IOException {
        createHistory(60, "text");
        GraphBudget budget = new GraphBudget(100);
        GitTask<CommitGraph> second;
        try (GraphBudget.Reservation reservation = budget.createReservation()) {
            readGraph(git, reservation);
            second = GitTask.startTask(() -> readGraph(git, budget.createReservation()));
            String tip = resolveRevision("main");
            assertThat(CommitGraph.readGraph(git, tip, List.of(tip), budget.createReservation())
                            .getForkPoint())
                    .as("a small graph does not wait")
                    .isEqualTo(tip);
        }

        assertThat(second.run().getCommits().listIds()).hasSize(62);
    }

    /** Creates {@code branch}, and {@code landingCount} landings on {@code main} after its fork point. */
    private void createHistory(int landingCount, String text) throws GitException {
        StringBuilder input = new StringBuilder(formatCommit("main", "Start"))
                .append(formatCommit("branch", "Edit"))
                .append("from refs/heads/main\n");
        for (int index = 1; index <= landingCount; index++) {
            input.append(formatCommit("main", text + "\n\nMergeq-Change-Id: " + index));
        }
        git.runWithInput(input.toString(), "fast-import", "--quiet");
    }

    private static String formatCommit(String branch, String message) {
        return "commit refs/heads/%s\ncommitter Ada <ada@example.test> 1 +0000\ndata <<END\n%s\nEND\n"
                .formatted(branch, message);
    }

    private CommitGraph readGraph(Git runner, GraphBudget.Reservation reservation) throws GitException {
        return CommitGraph.readGraph(runner, resolveRevision("main"), List.of(resolveRevision("branch")), reservation);
    }

    private String resolveRevision(String revision) throws GitException {
        return git.runCommand("rev-parse", revision).getFirstLine();
    }
}
