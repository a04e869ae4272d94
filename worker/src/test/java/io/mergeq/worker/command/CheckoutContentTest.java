package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.hash.Hashing;
import io.mergeq.config.BuildConfig;
import io.mergeq.git.CloneRefs;
import io.mergeq.git.GitChange;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RequiresSandbox
class CheckoutContentTest {
    private final Path directory;
    private final TestRemote remote;

    CheckoutContentTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.remote = new TestRemote(directory);
    }

    @Test
    void hasCurrentTagsAndDefaultBranch() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1"));
        remote.getRemoteGit().runCommand("tag", "v1", "main");
        try (ExecutorFixture fixture =
                createFixture("git describe --tags --abbrev=0; git diff --name-only origin/main")) {
            assertThat(runBuild(fixture, change)).endsWith("\nv1\na\nmergeq: passed\n");

            remote.getRemoteGit().runCommand("tag", "--delete", "v1");
            remote.getRemoteGit().runCommand("tag", "v2", "main");
            assertThat(runBuild(fixture, change)).endsWith("\nv2\na\nmergeq: passed\n");
        }
    }

    @Test
    void listsManyTagsOnlyAfterASubmissionWithOthersOrADirectPush() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1"));
        remote.getRemoteGit()
                .runWithInput(
                        IntStream.range(0, 100)
                                .mapToObj(index -> "create refs/tags/v" + index + " main\n")
                                .collect(Collectors.joining()),
                        "update-ref",
                        "--stdin");
        CloneRefs coordinatorRefs =
                Mirror.open(directory.resolve("coordinator"), remote.getUrl()).getCloneRefs();
        GitChange earlier =
                change.withTagVersion(coordinatorRefs.readTagVersion().orElseThrow());
        try (ExecutorFixture fixture = createFixture("git tag | wc -l")) {
            assertThat(runBuild(fixture, earlier)).endsWith("\n100\nmergeq: passed\n");

            remote.getRemoteGit().runCommand("tag", "new", "main");
            GitChange later =
                    change.withTagVersion(coordinatorRefs.readTagVersion().orElseThrow());
            assertThat(runBuild(fixture, earlier)).endsWith("\n100\nmergeq: passed\n");
            assertThat(runBuild(fixture, later)).endsWith("\n101\nmergeq: passed\n");

            remote.getRemoteGit().runCommand("tag", "release", "main");
            remote.checkOutRevision("main");
            remote.writeFiles(Map.of("landed", "1"));
            remote.commitAndPush("main", "Land\n\n" + SquashedMessage.CHANGE_ID_PREFIX + "landed");
            assertThat(runBuild(fixture, later)).endsWith("\n101\nmergeq: passed\n");
            remote.pushToMainline(Map.of("version", "2"));
            assertThat(runBuild(fixture, later)).endsWith("\n102\nmergeq: passed\n");
        }
    }

    @Test
    void commitIsNoOlderThanMainline() throws IOException {
        try (ExecutorFixture fixture =
                createFixture("test $(git log -1 --format=%ct) -ge $(git log -1 --format=%ct HEAD^)")) {
            assertThat(runBuild(fixture, remote.createBranch("a", Map.of("a", "1"))))
                    .endsWith("passed\n");
        }
    }

    @Test
    void failsIfFirstLineOfCommandFails() throws IOException {
        try (ExecutorFixture fixture = createFixture("false\ntrue")) {
            assertThat(runBuild(fixture)).endsWith("exited with status 1\n");
        }
    }

    @Test
    void buildCannotRemoveTheRemainingLinesOfItsCommand() throws IOException {
        try (ExecutorFixture fixture = createFixture("(: >\"$0\") || true\nfalse")) {
            assertThat(runBuild(fixture)).endsWith("exited with status 1\n");
        }
    }

    @Test
    void buildsAllTargetsIfHeadModifiesOtherPathsThanAtSubmission() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1", "b", "2"));
        try (ExecutorFixture fixture = createFixture("head -1 \"$MERGEQ_TARGETS_FILE\"")) {
            assertThat(runBuild(fixture, change.withSubmission(ModifiedPaths.computeDigest(List.of("a", "b")), "", "")))
                    .endsWith("\n//a:b\nmergeq: passed\n");
            assertThat(runBuild(fixture, change.withSubmission(ModifiedPaths.computeDigest(List.of("a")), "", "")))
                    .endsWith("\n*\nmergeq: passed\n");
        }
    }

    @Test
    void hasSubmoduleAtRecordedCommit() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        GitChange first = createSubmoduleChange(library.pushToMainline(Map.of("file", "first\n")));
        GitChange second = createSubmoduleChange(library.pushToMainline(Map.of("file", "second\n")));
        try (ExecutorFixture fixture = createFixture(
                "git status -s; cat a/lib/file; git -C a/lib rev-list --count HEAD; mkdir a/lib/output")) {
            assertThat(runBuild(fixture, first)).endsWith("module\nfirst\n2\nmergeq: passed\n");
            assertThat(runBuild(fixture, second)).endsWith("module\nsecond\n3\nmergeq: passed\n");
            assertThat(runBuild(fixture, createSubmoduleChange("1".repeat(40))))
                    .contains("mergeq: failed", "does not have commit");
        }
    }

    @Test
    void fetchesASubmoduleOverTheNetworkOnlyIfTheMainlineListsItsUrl() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        String commit = library.pushToMainline(Map.of("file", "private\n"));
        try (GitHttpServer server = new GitHttpServer(library);
                ExecutorFixture fixture = createFixture("cat a/lib/file")) {
            String settings = "[submodule \"lib\"]\npath = a/lib\nurl = " + server.getUrl() + "\n";
            assertThat(runBuild(fixture, createSubmoduleChange(commit, settings)))
                    .contains("mergeq: failed", "does not list")
                    .doesNotContain("private");

            remote.pushToMainline(Map.of(".gitmodules", settings));
            assertThat(runBuild(fixture, createSubmoduleChange(library.pushToMainline(Map.of("other", "x")), settings)))
                    .endsWith("private\nmergeq: passed\n");
        }
    }

    @Test
    void hasContentOfLfsFiles() throws IOException {
        String content = "large content\n";
        String hash = Hashing.sha256().hashString(content, UTF_8).toString();
        Path store = Files.createDirectories(
                Path.of(remote.getUrl(), "lfs/objects", hash.substring(0, 2), hash.substring(2, 4)));
        Files.writeString(store.resolve(hash), content);
        remote.pushToMainline(Map.of(".gitattributes", "*.bin filter=lfs -text\n"));
        String pointer =
                "version https://git-lfs.github.com/spec/v1\noid sha256:" + hash + "\nsize " + content.length() + "\n";
        assumeTrue(
                remote.getRemoteGit()
                                .runUnchecked("", List.of("lfs", "version"))
                                .exitStatus()
                        == 0,
                "git-lfs is not installed");
        try (ExecutorFixture fixture = createFixture("git status -s; cat a.bin")) {
            assertThat(runBuild(fixture, remote.createBranch("a", Map.of("a.bin", pointer))))
                    .endsWith(" + a\n" + content + "mergeq: passed\n");
            assertThat(runBuild(
                            fixture, remote.createBranch("b", Map.of("a.bin", pointer.replace(hash, "1".repeat(64))))))
                    .contains("mergeq: failed: cannot check out the tree");
        }
    }

    private GitChange createSubmoduleChange(String commit) throws IOException {
        return createSubmoduleChange(commit, "[submodule \"lib.name\"]\npath = a/lib\nurl = ../library/remote.git\n");
    }

    private GitChange createSubmoduleChange(String commit, String settings) throws IOException {
        String base = remote.checkOutRevision("main");
        remote.writeFiles(Map.of(".gitmodules", settings));
        Files.createDirectories(remote.getCloneDirectory().resolve("a/lib"));
        remote.getCloneGit().runCommand("update-index", "--add", "--cacheinfo", "160000," + commit + ",a/lib");
        return new GitChange("module", remote.commitAndPush("module-" + commit, "Add a submodule"), List.of(base));
    }

    private String runBuild(ExecutorFixture fixture, GitChange... changes) throws IOException {
        return fixture.getLog(fixture.startBuild(remote.resolveRevision("main"), changes));
    }

    private ExecutorFixture createFixture(String command) throws IOException {
        return new ExecutorFixture(
                directory.resolve("worker"),
                new BuildConfig(remote.getUrl(), command, ExecutorFixture.LONG_DURATION),
                Duration.ZERO);
    }
}
