package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.BuildConfig;
import io.mergeq.core.model.BuildResult;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import io.mergeq.git.testing.MirrorDamage;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.sandbox.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@RequiresSandbox
class DamagedRepositoryTest {
    private final Path dataDirectory;
    private final TestRemote remote;
    private final String mainline;
    private final GitChange change;
    private ExecutorFixture worker;

    DamagedRepositoryTest(@TempDir Path directory) throws IOException {
        dataDirectory = directory.resolve("worker");
        remote = new TestRemote(directory);
        worker = startWorker();
        worker.startBuild(remote.resolveRevision(TestRemote.MAINLINE)).awaitReport();
        change = remote.createBranch("change", Map.of("a", "change\n"));
        mainline = remote.pushToMainline(Map.of("b", "mainline\n"));
        assertThat(runBuild()).isEqualTo(BuildResult.PASSED);
    }

    @AfterEach
    void stopWorker() {
        worker.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"EMPTY_OBJECTS", "TRUNCATED_PACKS", "ZEROED_FILES"})
    void firstBuildAfterRestartPasses(MirrorDamage damage) throws IOException {
        worker.close();
        damage.damageMirror(dataDirectory.resolve("mirror.git"));
        worker = startWorker();

        assertThat(runBuild()).isEqualTo(BuildResult.PASSED);
    }

    @Test
    void missingBlobDoesNotCountAgainstChange() throws IOException {
        worker.close();
        String blob = remote.resolveRevision("main:b");
        Files.delete(MirrorDamage.getLooseObjectFile(dataDirectory.resolve("mirror.git"), blob));
        Files.delete(dataDirectory.resolve("builds/0/checkout/b"));
        worker = startWorker();

        assertThat(runBuild()).isEqualTo(BuildResult.CANCELLED);
        assertThat(runBuild()).isEqualTo(BuildResult.PASSED);
    }

    @Test
    void damagedPackThatOnlyCommandReadsDoesNotCountAgainstChange() throws IOException {
        worker.close();
        String oldCommit = remote.pushToMainline(Map.of("old", "old\n"));
        String tip = remote.pushToMainline(Map.of("old", "new\n", "a", "change\n"));
        worker = startWorker();
        assertThat(worker.startBuild(tip).awaitReport().result()).isEqualTo(BuildResult.PASSED);
        Path mirror = dataDirectory.resolve("mirror.git");
        Git git = new Git(mirror);
        git.runCommand("repack", "-a", "-d", "--window=0");
        Path index;
        try (Stream<Path> files = Files.list(mirror.resolve("objects/pack"))) {
            index = files.filter(file -> file.toString().endsWith(".idx"))
                    .findFirst()
                    .orElseThrow();
        }
        // Each line has the id, the type, the size, the packed size and the offset.
        String[] fields = git.runCommand("verify-pack", "--verbose", index.toString())
                .output()
                .lines()
                .filter(Pattern.compile("^" + remote.resolveRevision(oldCommit + ":old"))
                        .asPredicate())
                .findFirst()
                .orElseThrow()
                .split(" +", -1);
        Path pack = Path.of(index.toString().replaceFirst("idx$", "pack"));
        byte[] bytes = Files.readAllBytes(pack);
        int offset = Integer.parseInt(fields[4]) + Integer.parseInt(fields[3]) - 1;
        bytes[offset] = (byte) ~bytes[offset];
        Files.delete(pack);
        Files.write(pack, bytes);

        assertThat(worker.startBuild(tip).awaitReport().result()).isEqualTo(BuildResult.CANCELLED);
        assertThat(worker.startBuild(tip).awaitReport().result()).isEqualTo(BuildResult.PASSED);
    }

    @Test
    void rebootReplacesFileWhoseMetadataSurvivedWithoutItsContent() throws IOException {
        worker.close();
        Path file = dataDirectory.resolve("builds/0/checkout/b");
        Git git = new Git(file.getParent()).withVariable("GIT_DIR", "../git");
        // A power loss keeps the ctime, which a test cannot set.
        git.runCommand("config", "core.trustCtime", "false");
        FileTime modificationTime = FileTime.fromMillis(1_000_000);
        Files.setLastModifiedTime(file, modificationTime);
        git.runCommand("update-index", "--refresh");
        Files.write(file, new byte[(int) Files.size(file)]);
        Files.setLastModifiedTime(file, modificationTime);
        FileTrees.recordTimestamp(dataDirectory.resolve("builds/0/git/timestamp"));
        Path validityFile = dataDirectory.resolve("builds/0/git/validity");
        Files.writeString(
                validityFile, Files.readString(validityFile).replace(FileTrees.readBootId(), "earlier boot\n"));
        worker = startWorker();

        assertThat(runBuild()).isEqualTo(BuildResult.PASSED);
    }

    @Test
    void restartRewritesOnlyModifiedFiles() throws IOException {
        worker.close();
        Path checkout = dataDirectory.resolve("builds/0/checkout");
        FileTime modificationTime = Files.getLastModifiedTime(checkout.resolve("b"));
        Files.writeString(checkout.resolve("a"), "other");
        worker = startWorker();

        assertThat(runBuild()).isEqualTo(BuildResult.PASSED);
        assertThat(Files.getLastModifiedTime(checkout.resolve("b"))).isEqualTo(modificationTime);
    }

    private BuildResult runBuild() {
        return worker.startBuild(mainline, change).awaitReport().result();
    }

    private ExecutorFixture startWorker() throws IOException {
        BuildConfig config = new BuildConfig(
                remote.getUrl(), "grep change a && grep mainline b && git log -p", ExecutorFixture.LONG_DURATION);
        return new ExecutorFixture(dataDirectory, config, ExecutorFixture.LONG_DURATION);
    }
}
