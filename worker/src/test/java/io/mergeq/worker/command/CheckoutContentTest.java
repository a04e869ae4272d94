package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Payload;
import io.mergeq.git.CloneRefs;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.SubmoduleMirrors;
import io.mergeq.git.TagVersion;
import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@RequiresSandbox
class CheckoutContentTest {
    private static final String LOCAL_SETTINGS =
            "[submodule \"lib.name\"]\npath = a/lib\nurl = ../library/remote.git\n";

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
    void followsARenameOfTheDefaultBranch() throws IOException {
        try (ExecutorFixture fixture = createFixture("git for-each-ref --format='%(refname)' refs/heads")) {
            assertThat(runBuild(fixture)).contains("refs/heads/main");

            remote.getRemoteGit().runCommand("branch", "trunk", "main");
            remote.getRemoteGit().runCommand("symbolic-ref", "HEAD", "refs/heads/trunk");
            assertThat(runBuild(fixture)).contains("refs/heads/trunk");
        }
    }

    @Test
    void listsManyTagsOnlyAfterASubmissionWithOthersOrADirectPush() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1"));
        createManyTags();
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

    /** The fixture funds each build at time 0, so both submissions precede the first listing. */
    @Test
    void listingOfALaggingMirrorIsNotReusedForALaterSubmission() throws IOException {
        createManyTags();
        GitChange earlier = remote.createBranch("a", Map.of("a", "1")).withTagVersion(new TagVersion("old", -120_000));
        Path laggingMirror = directory.resolve("lagging.git");
        try (ExecutorFixture fixture = createMirrorFixture(laggingMirror)) {
            remote.getRemoteGit().runCommand("tag", "new", "main");
            GitChange later = remote.createBranch("b", Map.of("b", "1")).withTagVersion(new TagVersion("new", -60_000));
            assertThat(runBuild(fixture, earlier)).endsWith("\n100\nmergeq: passed\n");

            new Git(laggingMirror).runCommand("fetch");
            assertThat(runBuild(fixture, later)).endsWith("\n101\nmergeq: passed\n");

            new Git(laggingMirror).runCommand("tag", "unlisted", "main");
            assertThat(runBuild(fixture, later)).endsWith("\n101\nmergeq: passed\n");
            assertThat(runBuild(fixture, earlier)).endsWith("\n101\nmergeq: passed\n");
        }
    }

    /** An open bug: see journal/bugs/builds-stalled-mirror-fails-changes.md. */
    @Test
    void buildBehindALaggingMirrorHasATagThatIsNewerThanItsCommits() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1"));
        try (ExecutorFixture fixture = createMirrorFixture(directory.resolve("lagging.git"))) {
            remote.getRemoteGit().runCommand("tag", "new", "main");

            String log = runBuild(fixture, change);

            assertThatThrownBy(() -> assertThat(log).doesNotEndWith("\n0\nmergeq: passed\n"))
                    .as("expected to fail")
                    .isInstanceOf(AssertionError.class);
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
    void buildsOnlyItsTargetsIfHeadModifiesOtherPathsThanAtSubmission() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1", "b", "2"));
        try (ExecutorFixture fixture = createFixture("head -1 \"$MERGEQ_TARGETS_FILE\"")) {
            assertThat(runBuild(fixture, change.withSubmission(ModifiedPaths.computeDigest(List.of("a", "b")), "", "")))
                    .endsWith("\n//a:b\nmergeq: passed\n");
            assertThat(runBuild(fixture, change.withSubmission(ModifiedPaths.computeDigest(List.of("a")), "", "")))
                    .contains("modify other paths")
                    .endsWith("\n//a:b\nmergeq: passed\n");
        }
    }

    @Test
    void buildsThePayloadOfARelease05LeaderAndRefusesThatOfAnEarlierOne() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1"));
        var message = change.toProto();
        try (ExecutorFixture fixture = createFixture("test -f a")) {
            assertThat(buildMessage(fixture, message.build().toByteArray()).result())
                    .isEqualTo(BuildResult.PASSED);

            message.addSquashedBasesBuilder().setCommit(change.commit());
            BuildReport report = buildMessage(fixture, message.build().toByteArray());
            assertThat(report.result()).isEqualTo(BuildResult.CANCELLED);
            assertThat(report.message()).contains("the leader runs release 0.4 or earlier");
        }
    }

    @Test
    void reportsATimeoutIfHeadModifiesOtherPathsThanAtSubmission() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1", "b", "2"))
                .withSubmission(ModifiedPaths.computeDigest(List.of("a")), "", "");
        BuildConfig config = new BuildConfig(remote.getUrl(), "sleep 600", Duration.ofSeconds(1));
        try (ExecutorFixture fixture = new ExecutorFixture(directory.resolve("worker"), config, Duration.ZERO)) {
            assertThat(fixture.startBuild(remote.resolveRevision("main"), change)
                            .awaitReport()
                            .isTimeout())
                    .isTrue();
        }
    }

    @Test
    void hasSubmoduleAtRecordedCommit() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        remote.pushToMainline(Map.of(".gitmodules", LOCAL_SETTINGS));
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
    void submoduleCommitThatOnlyTheWorkersMirrorLacksDoesNotCountAgainstTheChange() throws IOException {
        new TestRemote(directory.resolve("library"));
        String commit = new TestRemote(directory.resolve("primary/library")).pushToMainline(Map.of("file", "new\n"));
        remote.pushToMainline(Map.of(".gitmodules", LOCAL_SETTINGS));
        try (ExecutorFixture fixture = createFixture("true")) {
            fixture.setPrimary((urls, id) -> FindCommitResponse.newBuilder()
                    .setIsPresent(assertDoesNotThrow(() -> SubmoduleMirrors.hasRemoteCommit(
                            directory.resolve("primary/remote.git").toString(),
                            urls,
                            id,
                            directory.resolve("scratch"))))
                    .build());

            assertThat(runBuild(fixture, createSubmoduleChange(commit))).contains("mergeq: cancelled", "lacks commit");
            assertThat(fixture.listProblems()).hasSize(1);
            assertThat(runBuild(fixture, createSubmoduleChange("1".repeat(40)))).contains("mergeq: failed");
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
    void fetchesALocalSubmoduleOnlyOnceItsEntryHasLanded() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        GitChange change = createSubmoduleChange(library.pushToMainline(Map.of("file", "private\n")));
        GitChange entry = remote.createBranch("entry", Map.of(".gitmodules", LOCAL_SETTINGS));
        try (ExecutorFixture fixture = createFixture("cat a/lib/file")) {
            assertThat(runBuild(fixture, change))
                    .contains("mergeq: failed", "does not list")
                    .doesNotContain("private");
            assertThat(runBuild(fixture, entry, change))
                    .contains("mergeq: cancelled", "the entry of the submodule")
                    .doesNotContain("private");
        }
    }

    @Test
    void movedSubmoduleKeepsItsNestedSubmodule() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        TestRemote inner = new TestRemote(directory.resolve("library/inner"));
        landSubmodule(library, inner.pushToMainline(Map.of("file", "inner\n")), "inner/remote.git");
        landSubmodule(remote, library.resolveRevision("main"), "library/remote.git");
        String base = remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("mv", "lib", "moved");
        GitChange change = new GitChange("move", remote.commitAndPush("move", "Move the submodule"), List.of(base));
        try (ExecutorFixture fixture = createFixture("cat moved/lib/file")) {
            assertThat(runBuild(fixture, change)).endsWith("\ninner\nmergeq: passed\n");
        }
    }

    @Test
    void replacesAPrunedCommitOfASubmoduleThatHasANestedOne() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        TestRemote inner = new TestRemote(directory.resolve("library/inner"));
        landSubmodule(library, inner.pushToMainline(Map.of("file", "inner\n")), "inner/remote.git");
        landSubmodule(remote, "1".repeat(40), "library/remote.git");
        try (ExecutorFixture fixture = createFixture("cat lib/lib/file")) {
            assertThat(runBuild(fixture, createPinChange(library.resolveRevision("main"))))
                    .endsWith("\ninner\nmergeq: passed\n");
        }
    }

    @Test
    void unlandedCommitOfASubmoduleDoesNotChooseItsLfsServer() throws IOException {
        String hash = Hashing.sha256().hashString("x\n", UTF_8).toString();
        Map<String, String> settings = createLfsStore(hash, "x\n");
        TestRemote library = new TestRemote(directory.resolve("library"));
        landSubmodule(
                remote,
                library.pushToMainline(Map.of(".gitattributes", "*.bin filter=lfs -text\n")),
                "library/remote.git");
        Map<String, String> files = new HashMap<>(settings);
        files.put("a.bin", "version https://git-lfs.github.com/spec/v1\noid sha256:" + hash + "\nsize 2\n");
        GitChange change = createPinChange(library.createBranch("server", files).commit());
        try (ExecutorFixture fixture = createFixture("cat lib/a.bin")) {
            assertThat(runBuild(fixture, change)).contains("mergeq: failed: cannot check out the tree");

            library.pushToMainline(settings);
            assertThat(runBuild(fixture, change)).endsWith("\nx\nmergeq: passed\n");
        }
    }

    @Test
    void addsASubmoduleWithLfsSettingsAndNoDefaultBranch() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        String commit = library.pushToMainline(Map.of(".lfsconfig", "[lfs]\nlocksverify = false\n"));
        library.getRemoteGit().runCommand("symbolic-ref", "HEAD", "refs/heads/absent");
        remote.pushToMainline(Map.of(".gitmodules", LOCAL_SETTINGS));
        try (ExecutorFixture fixture = createFixture("test -f a/lib/.lfsconfig")) {
            assertThat(runBuild(fixture, createSubmoduleChange(commit))).endsWith("mergeq: passed\n");
        }
    }

    private GitChange createPinChange(String commit) throws IOException {
        String base = remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("update-index", "--cacheinfo", "160000," + commit + ",lib");
        return new GitChange("pin", remote.commitAndPush("pin", "Update the submodule"), List.of(base));
    }

    private static void landSubmodule(TestRemote parent, String commit, String siblingPath) throws IOException {
        parent.checkOutRevision("main");
        parent.writeFiles(Map.of(".gitmodules", "[submodule \"lib\"]\npath = lib\nurl = ../" + siblingPath + "\n"));
        Files.createDirectories(parent.getCloneDirectory().resolve("lib"));
        parent.getCloneGit().runCommand("update-index", "--add", "--cacheinfo", "160000," + commit + ",lib");
        parent.commitAndPush("main", "Add a submodule");
    }

    @Test
    void submoduleHasCurrentTags() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        remote.pushToMainline(Map.of(".gitmodules", LOCAL_SETTINGS));
        GitChange change = createSubmoduleChange(library.resolveRevision("main"));
        try (ExecutorFixture fixture = createFixture("git -C a/lib tag")) {
            assertThat(runBuild(fixture, change)).endsWith("module\nmergeq: passed\n");
            library.getRemoteGit().runCommand("tag", "v1", "main");
            assertThat(runBuild(fixture, change)).endsWith("module\nv1\nmergeq: passed\n");
        }
    }

    @Test
    void missingRepositoryOfASubmoduleFailsTheBuild() throws IOException {
        remote.pushToMainline(Map.of(".gitmodules", LOCAL_SETTINGS));
        try (ExecutorFixture fixture = createFixture("true")) {
            assertThat(runBuild(fixture, createSubmoduleChange("1".repeat(40))))
                    .contains("mergeq: failed: cannot check out the tree");
        }
    }

    @Test
    void outageOfASubmoduleServerDoesNotCountAgainstTheChange() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        try (GitHttpServer server = new GitHttpServer(library);
                ExecutorFixture fixture = createFixture("true")) {
            GitChange change = createListedSubmoduleChange(library, server.getUrl());
            server.setRateLimited(true);
            assertThat(runBuild(fixture, change)).contains("mergeq: cancelled", "unavailable submodule");
            server.setRateLimited(false);
            assertThat(runBuild(fixture, change)).endsWith("mergeq: passed\n");

            server.setRateLimited(true);
            assertThat(runBuild(fixture, change)).endsWith("mergeq: passed\n");
            assertThat(runBuild(fixture, change)).endsWith("mergeq: passed\n");
        }
    }

    @Test
    void stoppedBuildIsReportedWhileItsCheckoutWaitsForAServer() throws IOException {
        TestRemote library = new TestRemote(directory.resolve("library"));
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ExecutorFixture fixture = createFixture("true")) {
            GitChange change = createListedSubmoduleChange(library, "git://127.0.0.1:" + server.getLocalPort() + "/a");
            ExecutorFixture.StartedBuild build = fixture.startBuild(remote.resolveRevision("main"), change);
            server.setSoTimeout(60_000);
            try (Socket connection = server.accept()) {
                build.control().cancelBuild();

                assertThat(build.report())
                        .succeedsWithin(Duration.ofSeconds(15))
                        .isEqualTo(BuildReport.of(BuildResult.CANCELLED));
                assertThat(connection.isConnected()).isTrue();
            }
        }
    }

    @Test
    void directoryOfAGitlinkWithoutSettingsIsEmpty() throws IOException {
        String base = remote.checkOutRevision("main");
        Files.createDirectories(remote.getCloneDirectory().resolve("vendor"));
        remote.getCloneGit().runCommand("update-index", "--add", "--cacheinfo", "160000," + base + ",vendor");
        GitChange change = new GitChange("link", remote.commitAndPush("link", "Add a gitlink"), List.of(base));
        try (ExecutorFixture fixture = createFixture("mkdir vendor/leftover")) {
            assertThat(runBuild(fixture, change)).endsWith("passed\n");
            assertThat(runBuild(fixture, change)).endsWith("passed\n");
        }
    }

    @Test
    void mainlineCommitHasTheAssumedChangesButNotTheHead() throws IOException {
        try (ExecutorFixture fixture =
                createFixture("git show \"$MERGEQ_MAINLINE_COMMIT:script\"; git diff --name-only origin/main")) {
            assertThat(runBuild(
                            fixture,
                            remote.createBranch("a", Map.of("script", "assumed\n")),
                            remote.createBranch("b", Map.of("b", "1"))))
                    .endsWith("\nassumed\nb\nmergeq: passed\n");
        }
    }

    @Test
    void commandGetsTheQuarantinedTests() throws IOException {
        try (ExecutorFixture fixture = createFixture("cat \"$MERGEQ_QUARANTINED_TESTS_FILE\"")) {
            assertThat(runBuild(fixture, remote.createBranch("a", Map.of("a", "1"))))
                    .endsWith("\nCart#adds an item\n目标#b\nmergeq: passed\n");
        }
    }

    @Test
    void groupHasAllMembersAndItsMainlineCommitHasNone() throws IOException {
        try (ExecutorFixture fixture = createFixture(
                "echo \"$MERGEQ_CHANGE_IDS/$MERGEQ_CHANGE_ID\"; cat a; git diff --name-only \"$MERGEQ_MAINLINE_COMMIT\"")) {
            fixture.setGroupMembers("b", "c");
            assertThat(runBuild(
                            fixture,
                            remote.createBranch("a", Map.of("a", "assumed\n")),
                            remote.createBranch("b", Map.of("b", "1")),
                            remote.createBranch("c", Map.of("c", "1"))))
                    .contains("it tests a group: b, c")
                    .endsWith("\nb c/c\nassumed\nb\nc\nmergeq: passed\n");
        }
    }

    @Test
    void groupIsOneCommitOnItsBase() throws IOException {
        try (ExecutorFixture fixture = createFixture("""
                test "$(git rev-parse HEAD HEAD^@ | xargs)" = "$MERGEQ_COMMIT $MERGEQ_MAINLINE_COMMIT"
                git diff --name-only HEAD^; git diff-tree --no-commit-id --name-only -r HEAD
                """)) {
            fixture.setGroupMembers("b", "c");
            assertThat(runBuild(
                            fixture,
                            remote.createBranch("a", Map.of("a", "assumed\n")),
                            remote.createBranch("b", Map.of("b", "1")),
                            remote.createBranch("c", Map.of("c", "1"))))
                    .endsWith("\nb\nc\nb\nc\nmergeq: passed\n");
        }
    }

    @ParameterizedTest
    @CsvSource({"200, failed", "404, failed", "403, lost", "503, cancelled"})
    void onlyAMissingLfsObjectFailsTheBuild(int batchStatus, String expectedResult) throws IOException {
        requireGitLfs();
        String hash = "1".repeat(64);
        String body = "{'objects':[{'oid':'%s','size':1,'error':{'code':404,'message':'Not Found'}}]}"
                .formatted(hash)
                .replace('\'', '"');
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> sendResponse(exchange, batchStatus, body));
        server.start();
        remote.pushToMainline(Map.of(".gitattributes", "*.bin filter=lfs -text\n"));
        try (ExecutorFixture fixture = createFixture("true")) {
            Git mirrorGit = new Git(directory.resolve("worker/mirror.git")).withVariable("GIT_DIR", ".");
            mirrorGit.runCommand(
                    "config",
                    "lfs.url",
                    "http://127.0.0.1:" + server.getAddress().getPort());
            mirrorGit.runCommand("config", "lfs.transfer.maxretries", "1");
            String pointer = "version https://git-lfs.github.com/spec/v1\noid sha256:" + hash + "\nsize 1\n";

            assertThat(runBuild(fixture, remote.createBranch("a", Map.of("a.bin", pointer))))
                    .contains("mergeq: " + expectedResult);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void checkWithoutSandboxHasItsSettingsAndLeavesTheHomeDirectoryUnchanged() throws IOException {
        Path home = Files.createDirectory(directory.resolve("home"));
        Files.writeString(home.resolve("file"), "shared\n");
        SandboxConfig sandbox = new SandboxConfig(
                SandboxConfig.Type.NONE, List.of(), List.of(), List.of("HOME=" + home), Optional.empty());
        String command =
                "grep -q nocache_test_results ~/.bazelrc; grep -qr upToDateWhen \"$GRADLE_USER_HOME\"; cat ~/file";
        try (ExecutorFixture fixture = new ExecutorFixture(
                directory.resolve("worker"),
                new BuildConfig(remote.getUrl(), command, ExecutorFixture.LONG_DURATION, sandbox),
                Duration.ZERO)) {
            assertThat(fixture.getLog(fixture.startBuild(BuildKind.MAINLINE_CHECK, remote.resolveRevision("main"))))
                    .endsWith("\nshared\nmergeq: passed\n");
        }
        assertThat(home.toFile().list()).containsExactly("file");
    }

    @Test
    void checkLeavesTheOptionVariablesOfAProjectUnset() throws IOException {
        String command = "echo \"go:$GOFLAGS maven:$MAVEN_OPTS\"; . ~/.mavenrc; echo $MAVEN_OPTS ${GODEBUG%=*}";
        String option = "-Dmaven.build.cache.skipCache=true";
        SandboxConfig sandbox = new SandboxConfig(
                SandboxConfig.Type.NONE,
                List.of(),
                List.of(),
                List.of("HOME=" + directory + "/home"),
                Optional.empty());
        try (ExecutorFixture fixture = new ExecutorFixture(
                directory.resolve("worker"),
                new BuildConfig(remote.getUrl(), command, ExecutorFixture.LONG_DURATION, sandbox),
                Duration.ZERO)) {
            assertThat(fixture.getLog(fixture.startBuild(BuildKind.MAINLINE_CHECK, remote.resolveRevision("main"))))
                    .contains("\ngo:-count=1 maven:" + option + "\n");

            String mainline = remote.pushToMainline(Map.of("a/Makefile", "GOFLAGS ?= -tags=a\nMAVEN_OPTS ?= -Xmx4g\n"));

            assertThat(fixture.getLog(fixture.startBuild(BuildKind.MAINLINE_CHECK, mainline)))
                    .contains("\ngo: maven:\n" + option + " mergeqcheck\n");

            mainline = remote.pushToMainline(Map.of("a/Makefile", "export GODEBUG ?= panicnil=1\n"));

            assertThat(fixture.getLog(fixture.startBuild(BuildKind.MAINLINE_CHECK, mainline)))
                    .contains("\ngo:-count=1 ")
                    .doesNotContain("mergeqcheck");
        }
    }

    @Test
    void checkKeepsTheDefaultValuesOfTheCommand() throws IOException {
        try (ExecutorFixture fixture = createFixture("echo ${GODEBUG:-panicnil=1} ${GOFLAGS=-tags=a}")) {
            assertThat(fixture.getLog(fixture.startBuild(BuildKind.MAINLINE_CHECK, remote.resolveRevision("main"))))
                    .contains("\npanicnil=1 -tags=a\n");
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
        requireGitLfs();
        try (ExecutorFixture fixture = createFixture("git status -s; cat a.bin")) {
            assertThat(runBuild(fixture, remote.createBranch("a", Map.of("a.bin", pointer))))
                    .endsWith(" + a\n" + content + "mergeq: passed\n");
            assertThat(runBuild(
                            fixture, remote.createBranch("b", Map.of("a.bin", pointer.replace(hash, "1".repeat(64))))))
                    .contains("mergeq: failed: cannot check out the tree");
        }
    }

    @Test
    void fetchesLfsFilesFromTheServerThatTheMainlineNames() throws IOException {
        String hash = Hashing.sha256().hashString("x\n", UTF_8).toString();
        Map<String, String> settings = createLfsStore(hash, "x\n");
        remote.pushToMainline(Map.of(".gitattributes", "*.bin filter=lfs -text\n"));
        GitChange server = remote.createBranch("server", settings);
        GitChange file = remote.createBranch(
                "file",
                Map.of("a.bin", "version https://git-lfs.github.com/spec/v1\noid sha256:" + hash + "\nsize 2\n"));
        try (ExecutorFixture fixture = createFixture("cat a.bin")) {
            assertThat(runBuild(fixture, server, file)).contains("mergeq: cancelled: waiting for an earlier change");

            remote.pushToMainline(settings);
            assertThat(runBuild(fixture, file)).endsWith("\nx\nmergeq: passed\n");
        }
    }

    @Test
    void fetchesLfsFilesFromTheNewUrlOfARenamedRepository() throws IOException {
        requireGitLfs();
        String hash = Hashing.sha256().hashString("x\n", UTF_8).toString();
        remote.pushToMainline(Map.of(".gitattributes", "*.bin filter=lfs -text\n"));
        GitChange file = remote.createBranch(
                "file",
                Map.of("a.bin", "version https://git-lfs.github.com/spec/v1\noid sha256:" + hash + "\nsize 2\n"));
        Files.createSymbolicLink(Path.of(remote.getUrl(), "renamed"), Path.of("."));
        try (GitHttpServer server = new GitHttpServer(remote);
                ExecutorFixture fixture = new ExecutorFixture(
                        directory.resolve("worker"),
                        new BuildConfig(server.getUrl() + "former.git", "cat a.bin", ExecutorFixture.LONG_DURATION),
                        Duration.ZERO)) {
            String batch =
                    "{'objects':[{'oid':'%s','size':2,'actions':{'download':{'href':'http://127.0.0.1:%d/file'}}}]}"
                            .formatted(hash, server.getPort());
            server.addHandler("/former.git/info/refs", exchange -> {
                exchange.getResponseHeaders()
                        .add("Location", exchange.getRequestURI().toString().replace("former.git", "renamed"));
                sendResponse(exchange, 301, "moved");
            });
            server.addHandler("/former.git/info/lfs", exchange -> sendResponse(exchange, 404, "{}"));
            server.addHandler(
                    "/renamed.git/info/lfs", exchange -> sendResponse(exchange, 200, batch.replace('\'', '"')));
            server.addHandler("/file", exchange -> sendResponse(exchange, 200, "x\n"));

            assertThat(runBuild(fixture, file)).endsWith("\nx\nmergeq: passed\n");
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(UTF_8);
            exchange.getResponseHeaders().add("Content-Type", "application/vnd.git-lfs+json");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    /** Returns the file that names the store. */
    private Map<String, String> createLfsStore(String hash, String content) throws IOException {
        requireGitLfs();
        String storeUrl = new TestRemote(directory.resolve("store")).getUrl();
        Path store = Path.of(storeUrl, "lfs/objects", hash.substring(0, 2), hash.substring(2, 4));
        Files.writeString(Files.createDirectories(store).resolve(hash), content);
        return Map.of(".lfsconfig", "[lfs]\nurl = file://" + storeUrl + "\n");
    }

    private void requireGitLfs() throws IOException {
        assumeTrue(
                remote.getRemoteGit()
                                .runUnchecked("", List.of("lfs", "version"))
                                .exitStatus()
                        == 0,
                "git-lfs is not installed");
    }

    private GitChange createListedSubmoduleChange(TestRemote library, String url) throws IOException {
        String settings = "[submodule \"lib\"]\npath = a/lib\nurl = " + url + "\n";
        remote.pushToMainline(Map.of(".gitmodules", settings));
        return createSubmoduleChange(library.resolveRevision("main"), settings);
    }

    private GitChange createSubmoduleChange(String commit) throws IOException {
        return createSubmoduleChange(commit, LOCAL_SETTINGS);
    }

    private GitChange createSubmoduleChange(String commit, String settings) throws IOException {
        String base = remote.checkOutRevision("main");
        remote.writeFiles(Map.of(".gitmodules", settings));
        Files.createDirectories(remote.getCloneDirectory().resolve("a/lib"));
        remote.getCloneGit().runCommand("update-index", "--add", "--cacheinfo", "160000," + commit + ",a/lib");
        return new GitChange("module", remote.commitAndPush("module-" + commit, "Add a submodule"), List.of(base));
    }

    private BuildReport buildMessage(ExecutorFixture fixture, byte[] message) throws IOException {
        var change = new BuildRequest.TreeChange(new ChangeId("a"), new Payload("git/1", "", message, List.of()));
        return fixture.startTree(null, BuildKind.SPECULATIVE, remote.resolveRevision("main"), List.of(change))
                .awaitReport();
    }

    private void createManyTags() throws IOException {
        remote.getRemoteGit()
                .runWithInput(
                        IntStream.range(0, 100)
                                .mapToObj(index -> "create refs/tags/v" + index + " main\n")
                                .collect(Collectors.joining()),
                        "update-ref",
                        "--stdin");
    }

    /** Returns a worker that counts the tags, and reads from a copy of the remote at {@code laggingMirror}. */
    private ExecutorFixture createMirrorFixture(Path laggingMirror) throws IOException {
        new Git(directory).runCommand("clone", "--mirror", "--no-local", remote.getUrl(), laggingMirror.toString());
        return new ExecutorFixture(
                directory.resolve("worker"),
                new BuildConfig(laggingMirror.toString(), "git tag | wc -l", ExecutorFixture.LONG_DURATION),
                Duration.ZERO);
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
