package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change is checked against the graph at its landing, which can differ from that at its submission. */
class CurrentGraphTest {
    private final LandingFixture queue;

    CurrentGraphTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
    }

    @Test
    void rebuildsAChangeWhoseTargetsAnotherTargetCommandNames() throws IOException {
        new BranchFixture(queue).submitNewBranch("edit", "main", Map.of("x/file", "1"));
        queue.runBuilds("edit");
        queue.targetCommand = Optional.of("sed 's,name: ,name: //,' .mergeq/targets.yaml");
        queue.replaceLeader();
        queue.runLander();

        queue.assertLanded();
        assertThat(queue.getChange("edit").getSpec().affectsAllTargets()).isTrue();
    }

    @Test
    void buildsTwoChangesTogetherThatNameOneTargetDifferently() throws IOException {
        new BranchFixture(queue).submitNewBranch("earlier", "main", Map.of("x/earlier", "1"));
        queue.targetCommand = Optional.of("sed 's,name: ,name: ./,' .mergeq/targets.yaml");
        queue.replaceLeader();
        BranchFixture branches = new BranchFixture(queue);
        branches.submitNewBranch("later", "main", Map.of("x/later", "1"));
        assertThat(queue.getChange("later").hasDependencies()).isFalse();

        branches.buildAndLand("earlier", "later");
        queue.assertLanded("later");

        branches.buildAndLand("earlier");
        queue.assertLandedAsBuilt("earlier");
    }

    @Test
    void buildsAChainOfConcurrentLinksWithAnEditThatItReaches() throws IOException {
        BranchFixture branches = new BranchFixture(queue);
        submitLink(branches, "first", "x/config", "../y/config");
        submitLink(branches, "second", "y/config", "../z/config");
        branches.buildAndLand("first");
        branches.submitNewBranch("edit", "main", Map.of("z/config", "edited"));
        branches.buildAndLand("second", "edit");

        // Only the commit of the second link shows that x reads the edited file.
        queue.assertLanded("first");
        assertThat(queue.getChange("second").getSpec().affectsTarget("x")).isTrue();
        branches.buildAndLand("edit", "second");
        queue.assertLanded("first", "edit", "second");
        queue.assertLandedAsBuilt("second");
    }

    @ParameterizedTest
    @ValueSource(strings = {"paths: [elsewhere/]", "paths: [elsewhere/]}\n  - {name: w, paths: [z/]"})
    void rebuildsAnEditWhosePathLosesItsOwner(String fields) throws IOException {
        BranchFixture branches = new BranchFixture(queue);
        branches.submitNewBranch("edit", "main", Map.of("z/file", "edited"));
        queue.remote.pushToMainline(
                Map.of(TargetAnalyzer.TARGETS_FILE, LandingFixture.TARGETS.replace("paths: [z/]", fields)));
        queue.runLander();
        queue.runBuilds();
        branches.buildAndLand("edit");

        assertThat(
                        queue.getChange("edit") == null
                                ? queue.history
                                        .findChange(new ChangeId("edit"))
                                        .outcome()
                                        .spec()
                                : queue.getChange("edit").getSpec())
                .matches(ChangeSpec::affectsAllTargets);
    }

    @Test
    void failsAChangeThatBreaksTheOutputOfTheTargetCommandOnlyAfterAnother() throws IOException {
        queue.remote.pushToMainline(
                Map.of("x/target", "- {name: x, paths: [x]}\n", "y/target", "- {name: y, paths: [y]}\n"));
        queue.runLander();
        queue.runBuilds();
        queue.targetCommand = Optional.of("printf 'format: mergeq-targets/1\\ntargets:\\n'; cat */target");
        queue.replaceLeader();
        BranchFixture branches = new BranchFixture(queue);
        branches.submitNewBranch("use", "main", Map.of("x/target", "- {name: x, paths: [x], dependencies: [y]}\n"));
        branches.pushEdit("delete", "main", "rm", "y/target");
        branches.submitBranch("delete");
        branches.buildAndLand("use", "delete");

        queue.assertLanded("use");
        queue.assertFailed("delete", FailureReason.INVALID_TARGET_GRAPH, "'y' is not the name of a target");
    }

    @ParameterizedTest
    @ValueSource(strings = {"landing", "direct push", "absent"})
    void rebuildsAChangeThatGainsADependencyOnlyAfterAnother(String dependency) throws IOException {
        queue.targetCommand =
                Optional.of("if [ -e x/uses ] && [ -e y/package ]; then edge=', dependencies: [y]'; else edge=; fi;"
                        + " sed \"s|\\[x/]|&$edge|\" .mergeq/targets.yaml");
        queue.replaceLeader();
        BranchFixture branches = new BranchFixture(queue);
        if (dependency.equals("landing")) {
            branches.submitNewBranch("import", "main", Map.of("y/package", "1"));
        }
        branches.submitNewBranch("caller", "main", Map.of("x/uses", "y"));
        queue.runBuilds("caller");
        switch (dependency) {
            case "landing" -> queue.runBuilds("import");
            case "direct push" -> queue.remote.pushToMainline(Map.of("y/package", "1"));
            default -> {}
        }

        queue.runLander();

        if (dependency.equals("absent")) {
            queue.assertLanded("caller");
        } else {
            assertThat(queue.remote.listLandedChangeIds()).doesNotContain("caller");
            assertThat(queue.getChange("caller").getSpec().affectsAllTargets()).isTrue();
        }
    }

    private void submitLink(BranchFixture branches, String id, String path, String destination) throws IOException {
        queue.remote.checkOutRevision("main");
        Path link = queue.remote.getCloneDirectory().resolve(path);
        Files.createDirectories(link.getParent());
        Files.createSymbolicLink(link, Path.of(destination));
        queue.remote.commitAndPush(id, id);
        branches.submitBranch(id);
    }
}
