package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.WorkerRepositoryConfig;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker builds the cluster's own repository and others. Each build runs the command of its queue. */
@RequiresSandbox
class SeveralRepositoriesTest {
    private static final String SECRET = "only-for-this-repository";

    private final Path directory;
    private final Path dataDirectory;
    private final TestRemote own;
    private final TestRemote tools;
    private ExecutorFixture fixture;

    SeveralRepositoriesTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        dataDirectory = directory.resolve("worker");
        own = new TestRemote(directory);
        tools = new TestRemote(directory.resolve("tools"));
        fixture = createFixture();
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void buildCannotReadAnotherRepository() throws IOException {
        String commit = own.pushToMainline(Map.of("private", SECRET));
        assertPasses(
                own,
                "",
                "echo " + SECRET + " >~/cached; grep -r " + SECRET
                        + " private; test -n \"$OWN_TOKEN\" -a -z \"$TOOLS_TOKEN\"");
        assertPasses(own, "", "test -e ~/cached");

        assertPasses(tools, "", """
                test -z "$OWN_TOKEN" -a -n "$TOOLS_TOKEN" -a ! -e ~/cached -a ! -e %s
                if git cat-file -e %s; then exit 1; fi
                git cat-file --batch-all-objects --batch >/tmp/visible
                find ~ %s -type f -not -name command -exec cat {} + >>/tmp/visible
                if grep -q %s /tmp/visible; then exit 1; fi
                grep -q 'A test repository' /tmp/visible
                """.formatted(own.getUrl(), commit, directory, SECRET));
        assertPasses(own, "", "test -e ~/cached -a -z \"$TOOLS_TOKEN\"");
    }

    @Test
    void landedSubmoduleCannotNameAnotherRepositoryOfTheCluster() throws IOException {
        landSubmodule("../tools/remote.git");

        assertThat(runBuild(createSource(own, "", "cat lib/private", tools), own))
                .contains("mergeq: failed", "is another repository of this cluster")
                .doesNotContain(SECRET);
        assertThat(runBuild(createSource(own, "", "cat lib/private"), own)).contains(SECRET, "mergeq: passed");
    }

    /** The server's URL stands for a name that the code host redirects. */
    @ParameterizedTest
    @ValueSource(strings = {"refs/mergeq/fence", "refs/heads/mergeq/fence", "refs/mergeq/branches/stable/fence"})
    void landedSubmoduleCannotNameAnotherRepositoryByItsFormerName(String fenceRef) throws IOException {
        try (GitHttpServer formerName = new GitHttpServer(tools)) {
            landSubmodule(formerName.getUrl());
            tools.getCloneGit().runCommand("push", tools.getUrl(), "HEAD:" + fenceRef);
            BuildSource source = createSource(own, "", "cat lib/private", tools);

            assertThat(runBuild(source, own))
                    .contains("mergeq: failed", "readable_repositories")
                    .doesNotContain(SECRET);

            List<String> readable = List.of(RepositoryUrls.computePathKey(formerName.getUrl()));
            assertThat(runBuild(source.withAccess(source.access().withKeys(List.of(), readable)), own))
                    .contains(SECRET, "mergeq: passed");
        }
    }

    @Test
    void submoduleWithoutAQueueNeedsNoPermission() throws IOException {
        landSubmodule("../tools/remote.git");

        assertThat(runBuild(createSource(own, "", "cat lib/private", new TestRemote(directory.resolve("third"))), own))
                .contains(SECRET, "mergeq: passed");
    }

    @Test
    void mirroredSubmoduleNeedsNoServerAfterARestart() throws IOException {
        landSubmodule("../tools/remote.git");
        assertPasses(own, "", "test -e lib/private");
        fixture.close();
        fixture = createFixture();
        Files.move(Path.of(tools.getUrl()), directory.resolve("moved"));

        assertPasses(own, "", "test -e lib/private");
    }

    @Test
    void relativeSubmoduleIsAlsoResolvedAgainstThePrimary() throws IOException {
        TestRemote mirror = new TestRemote(directory.resolve("sibling"));
        String commit = mirror.pushToMainline(Map.of("private", SECRET));
        Files.move(Path.of(mirror.getUrl()), Path.of(own.getUrl()).resolveSibling("private.git"));
        landSubmodule(own, "../private.git", commit);
        BuildSource.Access access = new BuildSource.Access(
                "", /* sharesWorkers= */ true, List.of("acme/private"), List.of(), "/host/acme/own");
        BuildSource source = createSource(own, "", "cat lib/private");

        assertThat(runBuild(source.withAccess(access), own))
                .contains("is another repository of this cluster")
                .doesNotContain(SECRET);
    }

    @Test
    void submoduleCannotNameTheWorkersOwnMirrorOfAnotherRepository() throws IOException {
        String commit = own.pushToMainline(Map.of("private", SECRET));
        try (GitHttpServer mirror = new GitHttpServer(own)) {
            fixture.close();
            fixture = createFixture(mirror.getUrl());
            landSubmodule(tools, mirror.getUrl(), commit);
            BuildSource.Access access = new BuildSource.Access(
                    "", /* sharesWorkers= */ true, List.of("acme/main", BuildSource.Access.OWN_REPOSITORY));

            assertThat(runBuild(createSource(tools, "", "cat lib/private").withAccess(access), tools))
                    .contains("is another repository of this cluster")
                    .doesNotContain(SECRET);
        }
    }

    @Test
    void landedLfsSettingsCannotNameAnotherRepositoryOfTheCluster() throws IOException {
        Assumptions.assumeTrue(
                own.getCloneGit().runUnchecked("", List.of("lfs", "version")).exitStatus() == 0,
                "git-lfs is not installed");
        String hash = Hashing.sha256().hashString(SECRET, UTF_8).toString();
        Path store = Path.of(tools.getUrl(), "lfs/objects", hash.substring(0, 2), hash.substring(2, 4));
        Files.writeString(Files.createDirectories(store).resolve(hash), SECRET);
        own.pushToMainline(Map.of(
                ".gitattributes", "*.bin filter=lfs -text\n",
                ".lfsconfig", "[lfs]\nurl = file://" + tools.getUrl() + "\n",
                "a.bin",
                        "version https://git-lfs.github.com/spec/v1\noid sha256:" + hash + "\nsize " + SECRET.length()
                                + "\n"));

        assertThat(runBuild(createSource(own, "", "cat a.bin", tools), own))
                .contains("is another repository of this cluster")
                .doesNotContain(SECRET);
        assertThat(runBuild(createSource(own, "", "cat a.bin"), own)).contains(SECRET, "mergeq: passed");
    }

    @Test
    void branchesHaveTheirOwnCachesAndNames() throws IOException {
        assertPasses(own, "", "touch ~/passed-tests");
        assertPasses(own, "release/1", "test ! -e ~/passed-tests; git rev-parse origin/release/1; touch ~/release");
        assertPasses(own, "release/1", "test -e ~/release");
        assertPasses(own, "", "test -e ~/passed-tests -a ! -e ~/release; git rev-parse origin/main");
    }

    @Test
    void leastRecentlyUsedCheckoutIsEvictedWithItsMirrorAlsoAfterARestart() throws IOException {
        TestRemote third = new TestRemote(directory.resolve("third"));
        assertPasses(tools, "", "touch ~/warm");
        assertPasses(third, "", "touch ~/warm");
        assertPasses(tools, "", "test -e ~/warm");
        fixture.close();
        fixture = createFixture();

        assertPasses(own, "", "true");

        assertThat(MoreFiles.listFiles(dataDirectory.resolve("builds"))).hasSize(2);
        assertThat(MoreFiles.listFiles(dataDirectory.resolve("mirrors"))).hasSize(1);
        assertThat(MoreFiles.listFiles(dataDirectory.resolve("caches/v1")))
                .noneMatch(path -> path.toString()
                        .contains(CheckoutKey.fromSource(createSource(third, "", ""))
                                .repositoryId()));
        assertPasses(tools, "", "test -e ~/warm");
        assertPasses(third, "", "test ! -e ~/warm");
    }

    @Test
    void deadRemoteReleasesItsSlotsAndIsRefusedUntilItAnswers() throws Exception {
        String commit = tools.resolveRevision(TestRemote.MAINLINE);
        Path moved = Files.move(Path.of(tools.getUrl()), directory.resolve("moved"));
        fixture.setSource(createSource(tools, "", "true"));

        for (ExecutorFixture.StartedBuild build : List.of(fixture.startBuild(commit), fixture.startBuild(commit))) {
            assertThat(build.awaitReport().result()).isEqualTo(BuildResult.CANCELLED);
        }

        assertThat(fixture.listUnreachableRepositories()).containsExactly(tools.getUrl());
        assertThat(fixture.listProblems()).singleElement().asString().doesNotContain("tools");
        assertPasses(own, "", "true");
        Files.move(moved, Path.of(tools.getUrl()));
        ExecutorFixture.waitUntil(
                "the remote answers",
                () -> fixture.listUnreachableRepositories().isEmpty());
        assertPasses(tools, "", "true");
    }

    @Test
    void pushCredentialThatWasNotCheckedAtTheStartStopsOnlyTheBuildsOfItsRepository() throws IOException {
        try (GitHttpServer server = new GitHttpServer(own)) {
            fixture.close();
            fixture = createFixture(server.getUrl());
            fixture.requireOwnPushCheck();

            assertThat(runBuild(createSource(own, "", "true"), own))
                    .contains("this worker can push")
                    .doesNotContain("mergeq: passed");
            assertPasses(tools, "", "true");
        }
    }

    @Test
    void queueHasItsOwnTimeout() throws IOException {
        BuildSource source = new BuildSource(
                new QueueName("tools"), tools.getUrl(), "", "sleep 600", 1_000L, BuildSource.Access.NONE);

        assertThat(runBuild(source, tools)).contains("mergeq: failed", "1s");
    }

    private void landSubmodule(String url) throws IOException {
        landSubmodule(own, url, tools.pushToMainline(Map.of("private", SECRET)));
    }

    private static void landSubmodule(TestRemote remote, String url, String commit) throws IOException {
        remote.writeFiles(Map.of(".gitmodules", "[submodule \"lib\"]\npath = lib\nurl = " + url + "\n"));
        Files.createDirectory(remote.getCloneDirectory().resolve("lib"));
        remote.getCloneGit().runCommand("update-index", "--add", "--cacheinfo", "160000," + commit + ",lib");
        remote.commitAndPush(TestRemote.MAINLINE, "Add a submodule");
    }

    private void assertPasses(TestRemote remote, String branch, String command) throws IOException {
        assertThat(runBuild(createSource(remote, branch, command), remote)).endsWith("mergeq: passed\n");
    }

    private String runBuild(BuildSource source, TestRemote remote) throws IOException {
        fixture.setSource(source);
        return fixture.getLog(fixture.startBuild(remote.resolveRevision(TestRemote.MAINLINE)));
    }

    private BuildSource createSource(TestRemote remote, String branch, String command, TestRemote... forbidden) {
        List<String> keys = Stream.of(forbidden)
                .map(other -> RepositoryUrls.computePathKey(other.getUrl()))
                .toList();
        return new BuildSource(
                new QueueName("queue"),
                remote.equals(own) ? "" : remote.getUrl(),
                branch,
                command,
                null,
                new BuildSource.Access(
                        "",
                        /* sharesWorkers= */ true,
                        keys,
                        List.of(RepositoryUrls.computePathKey(remote.getUrl())),
                        ""));
    }

    private ExecutorFixture createFixture() throws IOException {
        return createFixture(own.getUrl());
    }

    private ExecutorFixture createFixture(String ownUrl) throws IOException {
        BuildConfig config = new BuildConfig(
                ownUrl,
                Optional.of("false"),
                ExecutorFixture.LONG_DURATION,
                createSandbox("OWN_TOKEN=a"),
                Optional.empty(),
                Optional.of(2),
                List.of(new WorkerRepositoryConfig(tools.getUrl(), Optional.empty(), createSandbox("TOOLS_TOKEN=b"))));
        return new ExecutorFixture(dataDirectory, config, ExecutorFixture.LONG_DURATION);
    }

    private static SandboxConfig createSandbox(String variable) {
        return new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP, List.of(), List.of(), List.of(variable), Optional.empty());
    }
}
