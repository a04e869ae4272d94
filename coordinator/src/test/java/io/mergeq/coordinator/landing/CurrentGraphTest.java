package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
        queue.assertLanded();

        branches.buildAndLand("earlier", "later");
        queue.assertLanded("earlier", "later");
        queue.assertLandedAsBuilt("earlier");
    }

    @Test
    void widensAllOutdatedChangesTogetherAfterTwoSeparateOnes() throws IOException {
        BranchFixture branches = new BranchFixture(queue);
        String[] ids = {"c0", "c1", "c2", "c3", "c4"};
        for (String id : ids) {
            branches.submitNewBranch(id, "main", Map.of("x/" + id, "1"));
        }
        queue.targetCommand = Optional.of("sed 's,name: ,name: //,' .mergeq/targets.yaml");
        queue.replaceLeader();
        for (int index = 0; index < 4; index++) {
            queue.runBuilds(queue.getView().getPendingChanges().stream()
                    .map(Object::toString)
                    .toArray(String[]::new));
            queue.runLander();
        }

        queue.assertLanded(ids);
    }

    @Test
    void rebuildsAnEditThatAChainOfConcurrentLinksReaches() throws IOException {
        BranchFixture branches = new BranchFixture(queue);
        submitLink(branches, "first", "x/config", "../y/config");
        submitLink(branches, "second", "y/config", "../z/config");
        branches.buildAndLand("first");
        branches.submitNewBranch("edit", "main", Map.of("z/config", "edited"));
        branches.buildAndLand("second", "edit");

        queue.assertLanded("first", "second");
        assertThat(queue.getChange("edit").getSpec().affectsTarget("x")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void landsAChainOfLinksOnBuildsThatHadEveryEditOfItsDestination(boolean isReversed) throws IOException {
        BranchFixture branches = new BranchFixture(queue);
        branches.submitNewBranch("earlier", "main", Map.of("z/config", "edited"));
        List<String> links = isReversed ? List.of("y", "x") : List.of("x", "y");
        for (String link : links) {
            submitLink(branches, link, link + "/config", link.equals("x") ? "../y/config" : "../z/config");
        }
        branches.submitNewBranch("later", "main", Map.of("y/later", "1"));

        branches.buildAndLand("earlier", links.get(0), links.get(1), "later");

        queue.assertLanded("earlier", links.get(0), links.get(1), "later");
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
        BranchFixture branches = enableJointDependency("y/package");
        if (dependency.equals("landing")) {
            branches.submitNewBranch("import", "main", Map.of("y/package", "1"));
        }
        branches.submitNewBranch("caller", "main", Map.of("x/uses", "y"));
        branches.submitNewBranch("later", "main", Map.of("x/later", "1"));
        queue.runBuilds("caller", "later");
        switch (dependency) {
            case "landing" -> queue.runBuilds("import");
            case "direct push" -> queue.remote.pushToMainline(Map.of("y/package", "1"));
            default -> {}
        }

        queue.runLander();

        if (!dependency.equals("absent")) {
            assertThat(queue.remote.listLandedChangeIds()).doesNotContain("caller", "later");
            assertThat(queue.getChange("caller").getConclusiveBuilds()).isEmpty();
            assertThat(queue.getChange("later").getConclusiveBuilds()).isEmpty();
            branches.buildAndLand("caller", "later");
        }
        assertThat(queue.remote.listLandedChangeIds()).endsWith("caller", "later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildsAChangeOnceIfAFileOfAnotherTargetEnablesItsDependency(boolean isPushed) throws IOException {
        BranchFixture branches = enableJointDependency("z/members");
        if (!isPushed) {
            branches.submitNewBranch("register", "main", Map.of("z/members", "y"));
        }
        branches.submitNewBranch("caller", "main", Map.of("x/uses", "y"));
        queue.runBuilds("caller");
        if (isPushed) {
            queue.remote.pushToMainline(Map.of("z/members", "y"));
        } else {
            queue.runBuilds("register");
        }
        queue.runLander();
        assertThat(queue.remote.listLandedChangeIds()).doesNotContain("caller");

        queue.runBuilds("caller");
        queue.remote.pushToMainline(Map.of("z/unrelated", "1"));
        queue.runLander();
        assertThat(queue.remote.listLandedChangeIds()).endsWith("caller");
    }

    @Test
    void rebuildsOnlyTheDependentWhoseBuildLacksTheNewDependency() throws IOException {
        BranchFixture branches = submitImportAndCaller();
        branches.submitNewBranch("later", "main", Map.of("x/later", "1"));
        branches.buildAndLand("later", "import");
        queue.runBuilds("caller");
        queue.remote.pushToMainline(Map.of("z/file", "unrelated"));
        queue.runLander();

        queue.assertLanded("import", "caller");
        assertThat(queue.getChange("later").getConclusiveBuilds()).isEmpty();
    }

    @Test
    void widensAChangeWhoseNewDependencyIsEditedDuringEachOfItsBuilds() throws IOException {
        BranchFixture branches = submitImportAndCaller();
        branches.buildAndLand("import");
        for (int count = 0; count < 3; count++) {
            assertThat(queue.getChange("caller").getSpec().affectsAllTargets()).isFalse();
            queue.runBuilds("caller");
            queue.remote.pushToMainline(Map.of("y/package", "edit " + count));
            queue.runLander();
        }

        assertThat(queue.getChange("caller").getSpec().affectsAllTargets()).isTrue();
    }

    /** Makes {@code x} depend on {@code y} once the files {@code x/uses} and {@code path} both exist. */
    private BranchFixture enableJointDependency(String path) throws IOException {
        queue.targetCommand =
                Optional.of("if [ -e x/uses ] && [ -e " + path + " ]; then edge=', dependencies: [y]'; else edge=; fi;"
                        + " sed \"s|\\[x/]|&$edge|\" .mergeq/targets.yaml");
        queue.replaceLeader();
        return new BranchFixture(queue);
    }

    private BranchFixture submitImportAndCaller() throws IOException {
        BranchFixture branches = enableJointDependency("y/package");
        branches.submitNewBranch("import", "main", Map.of("y/package", "1"));
        branches.submitNewBranch("caller", "main", Map.of("x/uses", "y"));
        return branches;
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
