package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.RepositoryConfig;
import io.mergeq.core.command.Command;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.targets.TargetImpact;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraphConflictTest {
    private static final String GRAPH = """
            format: mergeq-targets/1
            targets:
            - {name: graph, paths: [.mergeq]}
            - {name: X, paths: [x], dependencies: [%s]}
            - {name: Y, paths: [y]}
            - {name: Z, paths: [z]}
            """;
    private static final Map<String, String> EDGE_FROM_X_TO_Y = Map.of(TargetAnalyzer.TARGETS_FILE, formatGraph("Y"));

    private final TestQueue queue;

    GraphConflictTest(@TempDir Path directory) throws IOException {
        queue = new TestQueue(directory);
        queue.pushToMainline(Map.of(TargetAnalyzer.TARGETS_FILE, formatGraph("")));
        queue.remote.createBranch("edge", EDGE_FROM_X_TO_Y);
        for (String name : List.of("x", "y", "z")) {
            queue.remote.createBranch(name, Map.of(name + "/file", name));
        }
    }

    @Test
    void changesOfUnrelatedTargetsAreIndependent() throws IOException {
        queue.submitBranch("y");

        assertThat(queue.submitBranch("x").spec().targets()).containsExactly("X");
        assertThat(queue.listDependencies("x")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"edge, y", "y, edge"})
    void newEdgeConflictsWithEditOfItsDestination(String first, String second) throws IOException {
        queue.submitBranch(first);

        assertThat(queue.submitBranch(second).spec().targets()).contains("X").doesNotContain("Z");
        assertThat(queue.listDependencies(second)).containsExactly(first);
    }

    @Test
    void computesConflictsOnUnionOfGraphs() throws IOException {
        for (String branch : List.of("y", "edge", "x", "z")) {
            queue.submitBranch(branch);
        }

        assertThat(queue.listDependencies("x")).containsExactly("y", "edge");
        assertThat(queue.listDependencies("z")).isEmpty();
    }

    @Test
    void usesEdgeThatAnotherCoordinatorAcceptsConcurrently() throws IOException {
        queue.submitBranch("y");
        queue.interleavedActions.add(
                () -> queue.createSubmitter("other").submitBranch(TestQueue.createRequest("edge", "edge")));
        queue.submitBranch("x");

        assertThat(queue.listDependencies("x")).containsExactly("y", "edge");
    }

    @Test
    void usesEdgeThatLandsDuringAnalysisWithoutRepeatingIt() throws IOException {
        queue.submitBranch("edge");
        queue.interleavedActions.add(() -> queue.landChange("edge"));

        assertThat(queue.submitBranch("y").spec().targets()).containsExactly("X", "Y");
        assertThat(queue.listPinnedCommits()).doesNotHaveDuplicates();
    }

    @Test
    void usesEdgeThatIsPushedDirectlyDuringAnalysis() throws IOException {
        queue.interleavedActions.add(() -> queue.pushToMainline(EDGE_FROM_X_TO_Y));

        assertThat(queue.submitBranch("y").spec().targets()).containsExactly("X", "Y");
    }

    @Test
    void directPushOfEdgeAffectsPendingEditOfItsDestination() throws IOException {
        queue.submitBranch("y");
        queue.submitBranch("z");
        String oldCommit = queue.mirror.fetchMainline();
        queue.remote.pushToMainline(EDGE_FROM_X_TO_Y);

        TargetAnalyzer analyzer = TargetAnalyzer.create(queue.mirror, RepositoryConfig.of(queue.remote.getUrl()));
        TargetImpact impact = MainlineInspector.computeMainlineImpact(
                analyzer.analyzeDiff(oldCommit, queue.mirror.fetchMainline()),
                queue.readSubmissionLog(null).submissions());

        assertThat(impact.targets()).containsExactly("X", "Y", "graph");
        assertThat(impact.extendsGraph()).isTrue();
    }

    @Test
    void unknownGraphOfPendingChangeMakesLaterChangesConflictUntilItIsFinal() throws IOException {
        // A change that names a missing target stays pending only if an earlier one adds that target.
        AcceptedBranch addition = queue.submitNewBranch(
                "addition", "main", Map.of(TargetAnalyzer.TARGETS_FILE, formatGraph("") + "- {name: W, paths: [w]}\n"));
        AcceptedBranch invalid =
                queue.submitNewBranch("invalid", "main", Map.of(TargetAnalyzer.TARGETS_FILE, formatGraph("W")));
        queue.executeCommand(new Command.CancelChange(addition.getId(), "mei", false));

        assertThat(invalid.analysis().allTargetsReason())
                .contains(".mergeq/targets.yaml:4", "'W' is not the name of a target");
        assertThat(queue.submitBranch("x").analysis().allTargetsReason()).contains("pending change invalid is unknown");
        queue.executeCommand(new Command.CancelChange(invalid.getId(), "mei", false));
        assertThat(queue.submitBranch("y").spec().targets()).containsExactly("Y");
    }

    private static String formatGraph(String dependencyOfX) {
        return GRAPH.replace("%s", dependencyOfX);
    }
}
