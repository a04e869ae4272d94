package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.git.Git;
import io.mergeq.git.Mirror;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@RequiresSandbox
class TargetAnalyzerTest {
    private static final String GRAPH = """
            format: mergeq-targets/1
            targets:
            - {name: lib, paths: [lib]}
            - {name: app, paths: [app], dependencies: [lib]}
            - {name: 文档, paths: ['-文 "档"']}
            """;

    private final Path directory;
    private final TestRemote remote;
    private final Mirror mirror;
    private String mainline;

    TargetAnalyzerTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        remote = new TestRemote(directory);
        mainline = remote.pushToMainline(Map.of(TargetAnalyzer.TARGETS_FILE, GRAPH, "lib/a", "a\n", "app/b", "b\n"));
        mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
    }

    @Test
    void ignoredPathAffectsOnlyTheTargetsThatListIt() throws IOException {
        mainline = remote.pushToMainline(
                Map.of(TargetAnalyzer.TARGETS_FILE, GRAPH + "ignored_paths: [README.md, app/b]\n"));
        TargetAnalyzer analyzer = TargetAnalyzer.create(mirror, RepositoryConfig.of(remote.getUrl()));

        assertThat(analyzeEntries(analyzer, formatEntry("100644", "1", "README.md"))
                        .targets())
                .containsExactly("ignored:README.md");
        assertThat(analyzeEntries(analyzer, formatEntry("100644", "1", "app/b")).targets())
                .containsExactly("app", "ignored:app/b");
        TargetImpact global = analyzeEntries(
                analyzer,
                formatEntry("100644", "1", "LICENSE")
                        + formatEntry("100644", "2", "NEWS")
                        + formatEntry("100644", "3", "README.md"));
        assertThat(UnownedPaths.parseReason(global.reason())).containsExactlyInAnyOrder("LICENSE", "NEWS");
    }

    @Test
    void findsTargetsOfEveryKindOfEdit() throws IOException {
        TargetAnalyzer analyzer = TargetAnalyzer.create(mirror, RepositoryConfig.of(remote.getUrl()));
        String unusualPath = "-文 \"档\"/a\tb\nc";

        assertThat(analyzeEntries(analyzer, formatEntry("100755", "a\n", "lib/a"))
                        .targets())
                .as("mode")
                .containsExactly("app", "lib");
        assertThat(analyzeEntries(analyzer, formatEntry("100644", "\0\1", "app/b"))
                        .targets())
                .as("binary")
                .containsExactly("app");
        assertThat(analyzeEntries(analyzer, formatEntry("120000", "../lib/a", "app/b"))
                        .targets())
                .as("symlink")
                .containsExactly("app");
        assertThat(analyzeEntries(analyzer, "160000 " + mainline + "\tapp/module\0")
                        .targets())
                .as("submodule")
                .containsExactly("app");
        assertThat(analyzeEntries(analyzer, formatEntry("0", "", "app/b")).targets())
                .as("deletion")
                .containsExactly("app");
        assertThat(analyzeEntries(analyzer, formatEntry("100644", "1", unusualPath))
                        .targets())
                .as("unusual path")
                .containsExactly("文档");
        assertThat(analyzeEntries(analyzer, formatEntry("0", "", "app/b") + formatEntry("100644", "b\n", unusualPath))
                        .targets())
                .as("rename")
                .containsExactly("app", "文档");
        assertThat(analyzeEntries(analyzer, formatEntry("100644", "1", "Makefile")))
                .isEqualTo(TargetImpact.forAllTargets(
                        "no target in .mergeq/targets.yaml has the path 'Makefile'", GraphEdit.NONE));
    }

    @ParameterizedTest
    @CsvSource({
        "lib/link=../app/b, app lib",
        "lib/link=.././app/, app lib",
        "lib/link=../app/sub app/sub/link=../b, app lib",
        "lib/link=../app/self/b app/self=., app lib",
        "lib/link=link lib/outside=../../app/b lib/absolute=/app/b, app",
        "unowned=app/b, *"
    })
    void editAffectsTargetsThatReadItThroughSymbolicLinks(String links, String expectedTargets) throws IOException {
        StringBuilder entries = new StringBuilder();
        for (Map.Entry<String, String> link :
                Splitter.on(' ').withKeyValueSeparator('=').split(links).entrySet()) {
            entries.append(formatEntry("120000", link.getValue(), link.getKey()));
        }
        TargetAnalyzer analyzer = TargetAnalyzer.create(mirror, RepositoryConfig.of(remote.getUrl()));
        analyzeEntries(analyzer, entries.toString());
        mainline = remote.resolveRevision("edit");

        assertThat(analyzeEntries(analyzer, formatEntry("100644", "edited", "app/b"))
                        .targets())
                .containsExactly(expectedTargets.split(" "));
    }

    @ParameterizedTest
    @CsvSource({"README, *", "new-file, docs"})
    void assigningUnownedFileDoesNotHideItsEdit(String path, String expectedTarget) throws IOException {
        mainline =
                remote.pushToMainline(Map.of(TargetAnalyzer.TARGETS_FILE, GRAPH + "- {name: docs, paths: [.mergeq]}"));
        String entries = formatEntry("100644", "edited", path)
                + formatEntry(
                        "100644",
                        GRAPH + "- {name: docs, paths: [.mergeq, " + path + "]}",
                        TargetAnalyzer.TARGETS_FILE);

        assertThat(analyzeEntries(TargetAnalyzer.create(mirror, RepositoryConfig.of(remote.getUrl())), entries)
                        .targets())
                .containsExactly(expectedTarget);
    }

    @ParameterizedTest
    @ValueSource(strings = {"docs\\api.md", "docs/{a,b}.md", "docs/[ab].md", "docs/?.md", "!docs", "docs, lib"})
    void pathThatResemblesPatternMustExist(String path) throws IOException {
        mainline =
                remote.pushToMainline(Map.of(TargetAnalyzer.TARGETS_FILE, GRAPH + "- {name: docs, paths: [.mergeq]}"));
        TargetAnalyzer analyzer = TargetAnalyzer.create(mirror, RepositoryConfig.of(remote.getUrl()));
        String entry = formatEntry(
                "100644", GRAPH + "- {name: docs, paths: [.mergeq, '" + path + "']}", TargetAnalyzer.TARGETS_FILE);

        assertThat(analyzeEntries(analyzer, entry).reason())
                .contains("targets.yaml:6", "'" + path + "' matches no file");
        assertThat(analyzeEntries(analyzer, entry + formatEntry("100644", "", path))
                        .targets())
                .containsExactly("docs");
    }

    @Test
    void submoduleAffectsTargetThatListsPathInsideIt() throws IOException {
        mainline = remote.pushToMainline(
                Map.of(TargetAnalyzer.TARGETS_FILE, GRAPH + "- {name: headers, paths: [app/module/include]}"));
        TargetAnalyzer analyzer = TargetAnalyzer.create(mirror, RepositoryConfig.of(remote.getUrl()));

        assertThat(analyzeEntries(analyzer, "160000 " + mainline + "\tapp/module\0")
                        .targets())
                .containsExactly("app", "headers");
    }

    @Test
    void oversizedFileAffectsAllTargets() throws IOException {
        TargetAnalyzer analyzer = TargetAnalyzer.create(mirror, RepositoryConfig.of(remote.getUrl()));
        String entry = formatEntry("100644", GRAPH + "\n".repeat(4 << 20), TargetAnalyzer.TARGETS_FILE);

        assertThat(analyzeEntries(analyzer, entry).reason()).contains("must have at most 4194304 bytes");
    }

    @Test
    void diffBeyondRenameLimitAffectsAllTargets() throws IOException {
        mirror.getGit().runCommand("config", "diff.renameLimit", "1");
        String entries = formatEntry("0", "", "app/b")
                + formatEntry("100644", "c", "app/c")
                + formatEntry("100644", "d", "app/d");

        assertThat(analyzeEntries(TargetAnalyzer.create(mirror, RepositoryConfig.of(remote.getUrl())), entries)
                        .reason())
                .contains("too many files to detect renames");
    }

    @Test
    void replacesDamagedCheckoutAfterRestart() throws IOException {
        String command = "cat .mergeq/targets.yaml";
        String entry = formatEntry("100644", "c", "app/b");
        analyzeEntries(createAnalyzer(command, Duration.ofMinutes(1)), entry);
        for (String file : List.of("index", "index.lock", "checkout/.mergeq/targets.yaml")) {
            Files.write(directory.resolve("mirror-targets/0").resolve(file), new byte[GRAPH.length()]);
        }

        assertThat(analyzeEntries(createAnalyzer(command, Duration.ofMinutes(1)), entry)
                        .targets())
                .containsExactly("app");
    }

    @Test
    void runsCommandOncePerTreeInCleanCheckout() throws IOException {
        Path log = Files.createFile(directory.resolve("runs"));
        String command = "test ! -e stale && cat app/b >>'" + log
                + "' && touch stale && cat .mergeq/targets.yaml && rm -r .mergeq";
        TargetAnalyzer analyzer = TargetAnalyzer.create(
                mirror,
                new RepositoryConfig(remote.getUrl(), Optional.of(command), Duration.ofMinutes(1))
                        .withSandbox(SandboxConfig.DEFAULT.withWritablePaths(log)));

        assertThat(analyzeEntries(analyzer, formatEntry("100644", "c\n", "app/b"))
                        .targets())
                .containsExactly("app");
        assertThat(analyzeEntries(analyzer, formatEntry("100644", "d\n", "app/b"))
                        .targets())
                .containsExactly("app");
        assertThat(Files.readAllLines(log)).containsExactly("b", "c", "d");
    }

    @ParameterizedTest
    @CsvSource({
        "echo no such package >&2; exit 7, exited with status 7: no such package",
        "echo lib, output:1: must be a mapping",
        "true, is empty",
        "head -c 40000000 /dev/zero, must have at most"
    })
    void failedCommandAffectsAllTargets(String command, String expectedReason) throws IOException {
        TargetImpact impact =
                analyzeEntries(createAnalyzer(command, Duration.ofMinutes(1)), formatEntry("100644", "c", "app/b"));

        assertThat(impact.targets()).containsExactly("*");
        assertThat(impact.reason()).contains(expectedReason);
    }

    @Test
    void timeoutEndsCommandAndItsChildren() throws IOException {
        String marker = directory.resolve("child").toString();
        TargetImpact impact = analyzeEntries(
                createAnalyzer("sh -c 'sleep 600; true' '" + marker + "' & wait", Duration.ofMillis(500)),
                formatEntry("100644", "c", "app/b"));

        assertThat(impact.reason()).contains("exceeded its timeout of 500ms");
        await().until(() -> ProcessHandle.allProcesses()
                .noneMatch(process -> process.info().commandLine().orElse("").contains(marker)));
    }

    private TargetAnalyzer createAnalyzer(String command, Duration timeout) throws IOException {
        return TargetAnalyzer.create(mirror, new RepositoryConfig(remote.getUrl(), Optional.of(command), timeout));
    }

    /** Returns one record of {@code git update-index --index-info}. Mode 0 deletes the path. */
    private String formatEntry(String mode, String content, String path) throws IOException {
        return mode + " "
                + remote.getCloneGit()
                        .runWithInput(content, "hash-object", "-w", "--stdin")
                        .getFirstLine() + "\t" + path + "\0";
    }

    private TargetImpact analyzeEntries(TargetAnalyzer analyzer, String entries) throws IOException {
        Git clone = remote.getCloneGit();
        clone.runCommand("reset", mainline);
        clone.runWithInput(entries, "update-index", "-z", "--index-info");
        clone.runCommand("commit", "--message=Edit");
        clone.runCommand("push", remote.getUrl(), "+HEAD:refs/heads/edit");
        String commit = remote.resolveRevision("edit");
        mirror.fetchCommits(List.of(commit));
        return analyzer.analyzeDiff(mainline, commit).computeImpact(Map.of(), Integer.MAX_VALUE);
    }
}
