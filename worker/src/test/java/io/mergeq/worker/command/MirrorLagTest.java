package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.hash.Hashing;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.core.model.BuildSource;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.PrimaryReader;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The worker fetches from a copy of the remote, which is made when its fixture is created. */
@RequiresSandbox
class MirrorLagTest {
    private final Path directory;
    private final TestRemote remote;
    private final Path laggingMirror;
    private volatile String primaryError = "";

    MirrorLagTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.remote = new TestRemote(directory);
        this.laggingMirror = directory.resolve("lagging.git");
    }

    @Test
    void buildHasTheTagsOfThePrimary() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1"));
        Git git = remote.getRemoteGit();
        git.runCommand("tag", "kept", "main");
        git.runCommand("tag", "deleted", "main");
        git.runCommand("tag", "moved", "main");
        try (ExecutorFixture fixture =
                createFixture("git tag; git describe HEAD^; git tag --contains " + change.commit())) {
            git.runCommand("tag", "new", "main");
            git.runCommand("tag", "--delete", "deleted");
            git.runCommand("tag", "--force", "moved", change.commit());
            git.runCommand("-c", "user.name=ada", "-c", "user.email=ada", "tag", "-m", "Release", "annotated", "main");
            git.runCommand(
                    "tag",
                    "unrelated",
                    remote.createBranch("b", Map.of("b", "1")).commit());

            assertThat(runBuild(fixture, change))
                    .endsWith(" + a\nannotated\nkept\nmoved\nnew\nannotated\nmoved\nmergeq: passed\n");

            new Git(laggingMirror).runCommand("fetch", "--prune");
            assertThat(runBuild(fixture, change)).contains("\nnew\nunrelated\nannotated\n");
        }
    }

    @Test
    void buildWaitsWhileThePrimaryDoesNotListItsTags() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1"));
        try (ExecutorFixture fixture = createFixture("true")) {
            primaryError = "access denied";

            assertThat(runBuild(fixture, change)).contains("mergeq: cancelled", primaryError);
            assertThat(fixture.listProblems()).hasSize(1);

            setPrimaryUrl(fixture, laggingMirror.toString());
            assertThat(runBuild(fixture, change)).as("without a mirror").endsWith("mergeq: passed\n");
        }
    }

    @Test
    void lfsObjectFailsTheBuildOnlyIfThePrimaryLacksItToo() throws IOException {
        assumeTrue(
                new Git(directory).runUnchecked("", List.of("lfs", "version")).exitStatus() == 0);
        String oid = Hashing.sha256().hashString("x\n", UTF_8).toString();
        remote.pushToMainline(Map.of(".gitattributes", "*.bin filter=lfs -text\n"));
        GitChange change = remote.createBranch(
                "a",
                Map.of("a (1).bin", "version https://git-lfs.github.com/spec/v1\noid sha256:" + oid + "\nsize 2\n"));
        try (ExecutorFixture fixture = createFixture("cat *.bin")) {
            assertThat(runBuild(fixture, change)).contains("mergeq: failed: cannot check out the tree");

            storeLfsObject(Path.of(remote.getUrl()), oid);
            assertThat(runBuild(fixture, change)).contains("mergeq: cancelled", "which the primary has");
            assertThat(fixture.listProblems()).hasSize(1);

            storeLfsObject(laggingMirror, oid);
            assertThat(runBuild(fixture, change)).endsWith("\nx\nmergeq: passed\n");
        }
    }

    private static void storeLfsObject(Path repository, String oid) throws IOException {
        Path store = repository.resolve(Path.of("lfs/objects", oid.substring(0, 2), oid.substring(2, 4)));
        Files.writeString(Files.createDirectories(store).resolve(oid), "x\n");
    }

    private String runBuild(ExecutorFixture fixture, GitChange change) throws IOException {
        return fixture.getLog(fixture.startBuild(remote.resolveRevision("main"), change));
    }

    private static void setPrimaryUrl(ExecutorFixture fixture, String url) {
        fixture.setSource(
                BuildSource.DEFAULT.withAccess(BuildSource.Access.NONE.withPrimaryKey(RepositoryUrls.computeKey(url))));
    }

    private ExecutorFixture createFixture(String command) throws IOException {
        new Git(directory).runCommand("clone", "--mirror", "--no-local", remote.getUrl(), laggingMirror.toString());
        PrimaryReader reader = new PrimaryReader(remote.getUrl(), directory.resolve("coordinator"));
        ExecutorFixture fixture = new ExecutorFixture(
                directory.resolve("worker"),
                new BuildConfig(laggingMirror.toString(), command, ExecutorFixture.LONG_DURATION),
                Duration.ZERO);
        setPrimaryUrl(fixture, remote.getUrl());
        fixture.setPrimary(new PrimaryRepository() {
            @Override
            public FindCommitResponse findSubmoduleCommit(List<String> relativeUrls, String commit) {
                throw new AssertionError("the repository has no submodule");
            }

            @Override
            public FindCommitResponse findLfsObject(List<String> relativeUrls, String oid, long size) {
                return FindCommitResponse.newBuilder()
                        .setIsPresent(assertDoesNotThrow(() -> PrimaryReader.hasLfsObject(
                                remote.getUrl(), relativeUrls, oid, size, directory.resolve("scratch"))))
                        .build();
            }

            @Override
            public PrimaryReader.TagDifference compareTags(List<Long> bucketDigests) throws GitException {
                if (!primaryError.isEmpty()) {
                    throw new GitException(primaryError);
                }
                return reader.compareTags(bucketDigests, System.nanoTime());
            }

            @Override
            public List<String> readTagObjects(List<String> refs) throws GitException {
                return reader.readTagObjects(refs, System.nanoTime());
            }
        });
        return fixture;
    }
}
