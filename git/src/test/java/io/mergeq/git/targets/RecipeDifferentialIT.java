package io.mergeq.git.targets;

import static io.mergeq.git.targets.RandomProject.CHECKOUT;
import static io.mergeq.git.targets.RandomProject.DEFECT;
import static io.mergeq.git.targets.RandomProject.FLAKE;
import static io.mergeq.git.targets.RandomProject.INCOMPATIBILITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Applies seeded edits to a {@link RandomProject}, one at a time. The recipe's build of the affected targets must have the result of the
 * tool's own full build without the quarantined test. The system properties {@code recipes.seed} and {@code recipes.editCount} set the
 * seed and the number of further edits.
 */
class RecipeDifferentialIT {
    private static final long SEED = Long.getLong("recipes.seed", 1);
    private static final int EDIT_COUNT = Integer.getInteger("recipes.editCount", 1);

    private final Random random = new Random(SEED);

    @TempDir
    Path checkout;

    @TempDir
    Path output;

    @Test
    void bazelRecipeAgreesWithTheFullBuild() throws Exception {
        assumeTrue(
                runShell("command -v python3 >/dev/null && command -v bazel") == 0, "python3 or bazel is not on PATH");
        writeProgram(
                "bazel",
                "exec '%s' --output_base='%s/base' --max_idle_secs=60 \"$@\""
                        .formatted(readOutput().strip(), output));
        try {
            compareBuilds(
                    RandomProject.createForBazel(random),
                    "bazel/print_targets.py",
                    "bazel/build.sh",
                    "bazel test //...");
        } finally {
            runShell("bazel shutdown");
        }
    }

    @Test
    void mavenRecipeAgreesWithTheFullBuild() throws Exception {
        assumeTrue(runShell("command -v python3") == 0, "python3 is not on PATH");
        writeProgram(
                "mvn",
                "rm -rf */target */*/target; MAVEN_OPTS=-XX:TieredStopAtLevel=1 exec '" + CHECKOUT + "/mvnw' \"$@\"");
        compareBuilds(
                RandomProject.createForMaven(random),
                "maven.py targets",
                "maven.py build --skip-dependency-tests",
                "mvn --batch-mode verify");
    }

    @Test
    void npmRecipeAgreesWithTheFullBuild() throws Exception {
        assumeTrue(runShell("command -v python3 && command -v npm") == 0, "python3 or npm is not on PATH");
        writeProgram("jest", "exec node '" + CHECKOUT + "/worker/src/test/resources/jest.cjs' \"$@\"");
        RandomProject project = RandomProject.createForNpm(random);
        writeFiles(project.files());
        assertThat(runShell("npm install")).as(readOutput()).isZero();
        compareBuilds(project, "npm.py targets", "npm.py build", "npm test --workspaces");
    }

    private void compareBuilds(RandomProject project, String targetCommand, String buildCommand, String fullBuild)
            throws Exception {
        Map<String, String> files = new HashMap<>(project.files());
        project.sourcePaths().forEach(path -> files.put(path, "valid"));
        writeFiles(files);
        Files.write(output.resolve("quarantined-tests"), List.of(project.quarantinedTest()));
        Files.write(
                output.resolve("quarantined-targets"),
                List.of(project.quarantinedTarget() + "\t" + project.quarantinedTest()));
        TargetGraph baseGraph = readGraph(targetCommand);
        List<Boolean> results = new ArrayList<>();

        for (Map<String, String> edit : listEdits(project)) {
            writeFiles(edit);
            boolean editsGraph = project.structuralEdits().contains(edit);
            GraphUnion graph = new GraphUnion(List.of(baseGraph, editsGraph ? readGraph(targetCommand) : baseGraph));
            Set<String> owners = graph.findOwners(List.copyOf(edit.keySet()));
            Files.write(
                    output.resolve("targets"), owners.isEmpty() ? Set.of("*") : graph.findTransitiveDependents(owners));
            boolean hasPassed = runShell("'" + CHECKOUT + "'/recipes/" + buildCommand) == 0;
            String recipeOutput = readOutput();

            assertThat(runShell(RandomProject.REFERENCE_VARIABLE + "=1 " + fullBuild) == 0)
                    .as("seed=%d, edit=%s%n%s%nThe full build:%n%s", SEED, edit, recipeOutput, readOutput())
                    .isEqualTo(hasPassed);
            results.add(hasPassed);
            writeFiles(files);
        }
        assertThat(results).as(readOutput()).contains(true, false);
    }

    private List<Map<String, String>> listEdits(RandomProject project) {
        List<String> paths = project.sourcePaths();
        List<Map<String, String>> edits = new ArrayList<>(project.structuralEdits());
        edits.add(Map.of(paths.get(0), FLAKE));
        edits.add(Map.of(paths.get(0), FLAKE + " " + DEFECT));
        edits.add(Map.of(paths.get(1 + random.nextInt(paths.size() - 1)), FLAKE));
        List<String> contents = List.of(INCOMPATIBILITY, DEFECT, FLAKE, "edited");
        for (int index = 0; index < EDIT_COUNT; index++) {
            edits.add(Map.of(paths.get(random.nextInt(paths.size())), contents.get(index % contents.size())));
        }
        Collections.shuffle(edits, random);
        return edits;
    }

    private TargetGraph readGraph(String targetCommand) throws Exception {
        assertThat(runShell("'" + CHECKOUT + "'/recipes/" + targetCommand + " 2>/dev/null"))
                .isZero();
        return GraphParser.parseGraph("output", readOutput(), path -> true);
    }

    private int runShell(String command) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", command)
                .directory(checkout.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.resolve("log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "PATH", output + "/bin:" + System.getenv("PATH"),
                        "MERGEQ_TARGETS_FILE", output + "/targets",
                        "MERGEQ_QUARANTINED_TESTS_FILE", output + "/quarantined-tests",
                        "MERGEQ_QUARANTINED_TARGETS_FILE", output + "/quarantined-targets",
                        "npm_config_cache", output + "/npm",
                        "npm_config_offline", "true",
                        "npm_config_update_notifier", "false"));
        return builder.start().waitFor();
    }

    private String readOutput() throws IOException {
        return Files.readString(output.resolve("log"));
    }

    private void writeProgram(String name, String script) throws IOException {
        Path file = Files.createDirectories(output.resolve("bin")).resolve(name);
        Files.writeString(file, "#!/bin/sh\n" + script + "\n");
        assertThat(file.toFile().setExecutable(true)).isTrue();
    }

    private void writeFiles(Map<String, String> files) throws IOException {
        for (Map.Entry<String, String> entry : files.entrySet()) {
            Path file = checkout.resolve(entry.getKey());
            Files.createDirectories(file.getParent());
            Files.writeString(file, entry.getValue());
        }
    }
}
