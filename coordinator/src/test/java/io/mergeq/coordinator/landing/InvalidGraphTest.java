package io.mergeq.coordinator.landing;

import static io.mergeq.core.model.FailureReason.INVALID_TARGET_GRAPH;
import static io.mergeq.git.targets.TargetAnalyzer.TARGETS_FILE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidGraphTest {
    private static final String GRAPH = LandingFixture.TARGETS;

    private final LandingFixture queue;
    private final BranchFixture branches;

    InvalidGraphTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        branches = new BranchFixture(queue);
    }

    @ParameterizedTest
    @CsvSource({"'path: [y/]'", "'paths: [y/*]'", "'paths: [y/], dependencies: [w]'", "'paths: [y/'"})
    void failsTypoAtSubmission(String fields) throws IOException {
        submitGraph("typo", GRAPH.replace("paths: [y/]", fields));

        queue.assertFailed("typo", INVALID_TARGET_GRAPH, TARGETS_FILE + ":4");
    }

    @Test
    void failsSecondOfTwoEditsThatAreInvalidTogether() throws IOException {
        submitGraph("rename", GRAPH.replace("name: z", "name: w"));
        submitGraph("edge", addDependency("z"));

        branches.buildAndLand("rename", "edge");

        queue.assertLanded("rename");
        queue.assertFailed("edge", INVALID_TARGET_GRAPH, TARGETS_FILE + ":3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForChangeThatAddsMissingTarget(boolean additionLands) throws IOException {
        submitGraph("addition", GRAPH + "  - {name: w, paths: [w/]}\n");
        submitGraph("edge", addDependency("w"));

        if (additionLands) {
            branches.buildAndLand("addition", "edge");
            queue.assertLanded("addition", "edge");
        } else {
            queue.cancelChange("addition");
            branches.buildAndLand("edge");
            queue.assertFailed("edge", INVALID_TARGET_GRAPH, "'w' is not the name of a target");
        }
    }

    @Test
    void failsDeletionOfFileWhosePathResemblesPattern() throws IOException {
        branches.submitNewBranch(
                "page", "main", Map.of(TARGETS_FILE, GRAPH.replace("[y/]", "[y/, 'a;b']"), "a;b", "page"));
        branches.buildAndLand("page");

        branches.pushEdit("deletion", "main", "rm", "a;b");
        branches.submitBranch("deletion");

        queue.assertFailed("deletion", INVALID_TARGET_GRAPH, "'a;b' matches no file");
    }

    @Test
    void landsChangesAfterDirectPushOfInvalidGraph() throws IOException {
        queue.remote.pushToMainline(Map.of(TARGETS_FILE, addDependency("w")));
        queue.runLander();
        queue.runBuilds();

        branches.submitNewBranch("edit", "main", Map.of("x/file", "1"));
        submitGraph("repair", GRAPH);
        branches.buildAndLand("edit", "repair");

        queue.assertLanded("edit", "repair");
    }

    private static String addDependency(String name) {
        return GRAPH.replace("[x/]", "[x/], dependencies: [" + name + "]");
    }

    private void submitGraph(String branch, String graph) throws IOException {
        branches.submitNewBranch(branch, "main", Map.of(TARGETS_FILE, graph));
    }
}
