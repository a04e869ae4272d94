package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.config.shell.ShellScript;
import io.mergeq.git.Git;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Applies seeded edits to a project. Whenever its inputs would let mergeq skip a recipe, the recipe runs anyway and must print the same
 * graph. The system property {@code recipeInputs.editCount} sets the number of random edits.
 */
class RecipeInputsIT {
    private static final Path RECIPES = Path.of("../recipes").toAbsolutePath().normalize();
    private static final long SEED = 1;
    private static final int EDIT_COUNT = Integer.getInteger("recipeInputs.editCount", 40);
    private static final List<String> NEW_NAMES = List.of("new.txt", "new.md", "new/file.txt", "[id].txt", ".hidden");
    private static final Map<String, String> COMMON_FILES =
            Map.of(".mergeq/ignored-paths", "**/*.md\ndocs\n", "docs/page.txt", "page", "README.md", "text");

    private final Path directory;
    private final TestRemote remote;
    private final Git git;
    private final Random random = new Random(SEED);

    RecipeInputsIT(@TempDir Path directory) throws IOException {
        this.directory = directory;
        remote = new TestRemote(directory);
        git = remote.getCloneGit();
    }

    @Test
    void maven() throws Exception {
        Map<String, String> files = new TreeMap<>(Map.of(
                "pom.xml", formatPom("root", formatModules("libs", "app", "linked", "alt/other.xml", "app/later.xml")),
                "libs/pom.xml", formatPom("libs", formatModules("group/text", "absent")),
                "libs/group/text/pom.xml", formatPom("text", ""),
                "libs/group/text/src/Text.java", "text",
                "libs/group/notes.txt", "notes",
                "app/pom.xml", formatPom("app", formatParent("../alt/parent.xml")),
                "app/src/App.java", "app",
                "app/src/linked.xml", formatPom("linked", ""),
                "alt/other.xml", formatPom("alt", ""),
                "alt/parent.xml", formatPom("parent", "")));
        files.put("linked/src/Linked.java", "linked");
        String dependency = "<dependencies><dependency><groupId>example</groupId><artifactId>text</artifactId>"
                + "</dependency></dependencies>";
        createLink("linked/pom.xml", "../app/src/linked.xml");

        compareGraphs(
                "'" + RECIPES + "/maven.py' targets",
                files,
                Map.of(
                        "app/pom.xml", formatPom("app", dependency),
                        "app/src/linked.xml", formatPom("linked", dependency),
                        "app/later.xml", formatPom("later", dependency),
                        "alt/other.xml", formatPom("alt", dependency),
                        "alt/parent.xml", formatPom("parent", dependency),
                        "libs/absent/pom.xml", formatPom("absent", ""),
                        "app/src/new.md", "ignored"));
    }

    @Test
    void npm() throws Exception {
        assumeTrue(runShell("command -v npm") == 0, "npm is not on PATH");
        String dependency = ", \"dependencies\": {\"text\": \"*\"}";
        createLink("packages/linked/package.json", "../app/src/linked.json");

        compareGraphs(
                "'" + RECIPES + "/npm.py' targets",
                Map.of(
                        "package.json",
                                formatManifest("root", ", \"workspaces\": [\"packages/*\", \"packages/*/plugins/*\"]"),
                        "packages/text/package.json", formatManifest("text", ""),
                        "packages/text/index.js", "text",
                        "packages/text/plugins/bold/package.json", formatManifest("bold", ""),
                        "packages/text/plugins/bold/index.js", "bold",
                        "packages/app/package.json", formatManifest("app", ""),
                        "packages/app/src/index.js", "app",
                        "packages/app/src/linked.json", formatManifest("linked", "")),
                Map.of(
                        "packages/app/package.json", formatManifest("app", dependency),
                        "packages/app/src/linked.json", formatManifest("linked", dependency),
                        "packages/app/plugins/new/package.json", formatManifest("new", dependency),
                        "packages/app/src/new.md", "ignored"));
    }

    @Test
    void bazel() throws Exception {
        assumeTrue(runShell("command -v bazel") == 0, "bazel is not on PATH");
        Path wrapper = Files.createDirectory(directory.resolve("bin")).resolve("bazel");
        Files.writeString(
                wrapper,
                "#!/bin/sh\nexec '%s' --output_user_root='%s' --max_idle_secs=60 \"$@\"\n"
                        .formatted(readOutput().strip(), directory.resolve("bazel")));
        assertThat(wrapper.toFile().setExecutable(true)).isTrue();
        String rule =
                "filegroup(name = 'all_files', srcs = glob(['**'], allow_empty = True) + %s, visibility = ['//visibility:public'])\n";
        String library = "['//lib:all_files']";
        createLink("linked/BUILD", "../lib/linked.txt");

        try {
            compareGraphs(
                    "'" + RECIPES + "/bazel/print_targets.py'",
                    Map.of(
                            "WORKSPACE", "",
                            ".bazelrc", "common --noenable_bzlmod\nimport %workspace%/lib/options.txt\n",
                            "lib/options.txt", "",
                            "lib/BUILD", rule.formatted("[]"),
                            "lib/a.txt", "a",
                            "lib/linked.txt", rule.formatted("[]"),
                            "app/BUILD.bazel", "load(':inputs.bzl', 'INPUTS')\n" + rule.formatted("INPUTS"),
                            "app/inputs.bzl", "INPUTS = []",
                            "app/src/b.txt", "b",
                            "app/src/c.txt", "c"),
                    Map.of(
                            "app/BUILD.bazel",
                            rule.formatted(library),
                            "app/inputs.bzl",
                            "INPUTS = " + library,
                            "app/src/BUILD",
                            rule.formatted("[]"),
                            "lib/linked.txt",
                            rule.formatted(library),
                            "lib/options.txt",
                            "common --deleted_packages=app",
                            "lib/new.txt",
                            "new"));
        } finally {
            runShell("bazel shutdown");
        }
    }

    /** Each of {@code graphEdits} changes the graph of {@code files}. */
    private void compareGraphs(String command, Map<String, String> files, Map<String, String> graphEdits)
            throws Exception {
        assumeTrue(runShell("command -v python3") == 0, "python3 is not on PATH");
        remote.writeFiles(COMMON_FILES);
        remote.writeFiles(files);
        String base = remote.commitAndPush("main", "Base");
        GraphParser.Document document = runRecipe(command, base);
        CommandGraph known = new CommandGraph(base + "^{tree}", document.graph(), document.inputs(), Set.of(), 0);
        InputCheck check = new InputCheck(git, new SymlinkReader(git), new CommandProgram(command));
        List<String> paths = new ArrayList<>(files.keySet());
        paths.addAll(COMMON_FILES.keySet());
        Collections.sort(paths);

        for (Map.Entry<String, String> edit : graphEdits.entrySet()) {
            resetClone(base);
            remote.writeFiles(Map.ofEntries(edit));
            String tree = writeTree();
            assertThat(hasGraph(runRecipe(command, tree), known))
                    .as(edit.getKey())
                    .isFalse();
            assertThat(check.hasSameInputs(known, tree)).as(edit.getKey()).isFalse();
        }
        List<String> edits = new ArrayList<>();
        paths.forEach(path -> edits.add("echo edited >>'" + path + "'"));
        for (int index = 0; index < EDIT_COUNT; index++) {
            edits.add(createRandomEdit(paths));
        }
        int skipCount = 0;
        for (String edit : edits) {
            resetClone(base);
            assertThat(runShell(edit)).as(edit).isZero();
            String tree = writeTree();
            if (check.hasSameInputs(known, tree)) {
                skipCount++;
                assertThat(hasGraph(runRecipe(command, tree), known)).as(edit).isTrue();
            }
        }
        System.out.println(command + ": skipped " + skipCount + " of " + edits.size());
        assertThat(skipCount).isPositive().isLessThan(edits.size());
    }

    /** Returns a shell script. */
    private String createRandomEdit(List<String> paths) {
        String path = paths.get(random.nextInt(paths.size()));
        String newPath = Path.of(paths.get(random.nextInt(paths.size())))
                .resolveSibling(NEW_NAMES.get(random.nextInt(NEW_NAMES.size())))
                .toString();
        List<String> scripts = List.of(
                "echo edited >>'%1$s'",
                "echo edited >'%1$s'",
                "chmod +x '%1$s'",
                "rm '%1$s'",
                "rm -r \"./$(dirname '%1$s')\"/*",
                "%3$s && echo new >'%2$s'",
                "%3$s && echo new >'%2$s' && echo edited >>'%1$s'",
                "%3$s && mv '%1$s' '%2$s'",
                "%3$s && ln -sr '%1$s' '%2$s'",
                "git init -q '%2$s' && git -C '%2$s' -c user.name=n -c user.email=e commit -qm m --allow-empty");
        return scripts.get(random.nextInt(scripts.size()))
                .formatted(path, newPath, "mkdir -p \"$(dirname '" + newPath + "')\"");
    }

    private static boolean hasGraph(GraphParser.Document document, CommandGraph known) {
        return document.graph().findDifferentTargets(known.graph()).isEmpty()
                && known.graph().findDifferentTargets(document.graph()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"python3 %s targets, false", "sh wrapper.sh, true", "true && %s targets, true"})
    void everyFileIsAnInputOfACommandThatWrapsARecipe(String command, boolean expectsAllFiles) throws Exception {
        String recipe = "'" + RECIPES + "/npm.py'";
        remote.writeFiles(Map.of("package.json", "{}", "wrapper.sh", "exec " + recipe + " targets"));

        runRecipe(command.replace("%s", recipe), writeTree());

        assertThat(readOutput().contains("\"contents\": [\n\"**\"\n]")).isEqualTo(expectsAllFiles);
    }

    /** Runs {@code command} on exactly {@code tree}, which is in the index. */
    private GraphParser.Document runRecipe(String command, String tree) throws Exception {
        git.runCommand("clean", "-ffdxq");
        assertThat(runShell(ShellScript.formatProgramExport(command) + command))
                .as(Files.readString(directory.resolve("errors")))
                .isZero();
        return GraphParser.parseDocument("output", readOutput(), new TreePaths(git, tree));
    }

    private void resetClone(String commit) throws IOException {
        git.runCommand("reset", "--hard", commit);
        git.runCommand("clean", "-ffdxq");
    }

    private String writeTree() throws IOException {
        git.runCommand("add", "--all");
        return git.runCommand("write-tree").getFirstLine();
    }

    private void createLink(String path, String destination) throws IOException {
        Path link = remote.getCloneDirectory().resolve(path);
        Files.createDirectories(link.getParent());
        Files.createSymbolicLink(link, Path.of(destination));
    }

    private int runShell(String command) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", "PATH='" + directory + "/bin':$PATH; " + command)
                .directory(remote.getCloneDirectory().toFile())
                .redirectOutput(directory.resolve("output").toFile())
                .redirectError(directory.resolve("errors").toFile());
        builder.environment()
                .putAll(Map.of(
                        "MERGEQ_ACCEPTS_INPUTS", "1",
                        "npm_config_cache", directory + "/npm",
                        "npm_config_update_notifier", "false"));
        return builder.start().waitFor();
    }

    private String readOutput() throws IOException {
        return Files.readString(directory.resolve("output"));
    }

    private static String formatPom(String artifactId, String content) {
        return "<project><groupId>example</groupId><artifactId>" + artifactId + "</artifactId>" + content
                + "</project>";
    }

    private static String formatModules(String... names) {
        return "<modules><module>" + String.join("</module><module>", names) + "</module></modules>";
    }

    private static String formatParent(String path) {
        return "<parent><artifactId>parent</artifactId><relativePath>" + path + "</relativePath></parent>";
    }

    private static String formatManifest(String name, String fields) {
        return "{\"name\": \"" + name + "\", \"version\": \"1.0.0\"" + fields + "}";
    }
}
