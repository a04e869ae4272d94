package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.git.GitChange;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.protocol.session.WorkerProblem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The worker sees a small disk, on which its real files and {@code other-files} use space. Builds fail when that is exceeded. */
@RequiresSandbox
class FullDiskTest {
    private static final long MIB = 1 << 20;
    private static final long DISK_BYTES = 16 * MIB;

    /** Writes as many MiB as the file {@code size} says, in the checkout. */
    private static final String BUILD_SCRIPT = """
            head -c "$(cat size)M" /dev/zero >output
            if [ -e wait ]; then touch "$DISK/../started"; until [ -e "$DISK/../released" ]; do sleep 0.01; done; fi
            if [ "$(du -sB1 "$DISK" 2>/dev/null | cut -f1 || true)" -gt %d ]; then echo 'write: No space left on device'; exit 1; fi
            test ! -e defect
            """.formatted(DISK_BYTES);

    private final Path directory;
    private final Path disk;
    private final TestRemote remote;
    private final String mainline;

    FullDiskTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.disk = Files.createDirectory(directory.resolve("disk"));
        this.remote = new TestRemote(directory);
        this.mainline = remote.pushToMainline(Map.of("size", "0"));
    }

    @ParameterizedTest
    @EnumSource
    void cacheIsEvictedBeforeTheDiskFills(DiskResource.Kind kind) throws IOException {
        String write = kind == DiskResource.Kind.BLOCKS
                ? "head -c 5M /dev/zero >$HOME/$MERGEQ_BUILD_ID"
                : "mkdir $HOME/$MERGEQ_BUILD_ID; touch $HOME/$MERGEQ_BUILD_ID/{1..280}";
        BuildConfig config =
                new BuildConfig(remote.getUrl(), "echo cached: $(ls $HOME); " + write, ExecutorFixture.LONG_DURATION);
        try (ExecutorFixture fixture = createFixture(config, kind)) {
            for (String expected : List.of("", " b1", " b1 b2", "", " b4")) {
                assertThat(fixture.getLog(fixture.startBuild(mainline)))
                        .endsWith("\ncached:" + expected + "\nmergeq: passed\n");
            }
        }
    }

    @Test
    void buildThatNeedsTheSpaceOfOtherSlotsRunsAgainWithoutTheirFiles() throws IOException {
        writeFile(disk.resolve("worker/builds/7/checkout/output"), 7);
        try (ExecutorFixture fixture = createFixture()) {
            ExecutorFixture.StartedBuild build = fixture.startBuild(mainline, createChange("valid", 10));

            assertThat(build.awaitReport().result()).isEqualTo(BuildResult.PASSED);
            assertThat(fixture.getLog(build)).contains("No space left", "runs again, alone and without caches");
        }
    }

    @Test
    void buildThatNeedsTheSpaceOfTheMirrorRunsAgainWithANewClone() throws IOException {
        byte[] bytes = new byte[5 << 20];
        new Random(1).nextBytes(bytes);
        GitChange abandoned = remote.createBranch(
                "abandoned", Map.of("data", Base64.getEncoder().encodeToString(bytes)));
        try (ExecutorFixture fixture = createFixture()) {
            assertThat(runBuild(fixture, abandoned).result()).isEqualTo(BuildResult.PASSED);
            assertThat(runBuild(fixture, createChange("valid", 12)).result()).isEqualTo(BuildResult.PASSED);
        }
    }

    @Test
    void diskThatOtherProgramsHaveFilledIsAProblemOfTheWorker() throws IOException {
        GitChange change = createChange("valid", 7);
        try (ExecutorFixture fixture = createFixture()) {
            Path otherFile = writeFile(disk.resolve("other-files"), 10);
            assertThat(runBuild(fixture, change).result()).isEqualTo(BuildResult.CANCELLED);
            assertThat(fixture.listProblems()).map(WorkerProblem::kind).containsExactly(WorkerProblem.Kind.DISK_FULL);

            Files.delete(otherFile);
            assertThat(runBuild(fixture, change).result()).isEqualTo(BuildResult.PASSED);
            assertThat(fixture.listProblems()).isEmpty();
        }
    }

    @Test
    void diskThatTheMainlineNearlyFillsFailsNoChange() throws IOException {
        String largeMainline = remote.pushToMainline(Map.of("size", "11"));
        try (ExecutorFixture fixture = createFixture()) {
            assertThat(fixture.startBuild(largeMainline, createChange("valid", 17))
                            .awaitReport()
                            .result())
                    .isEqualTo(BuildResult.CANCELLED);
        }
    }

    @Test
    void changeThatFillsTheDiskFailsAndItsNeighborPasses() throws IOException, InterruptedException {
        GitChange neighbor = remote.createBranch("neighbor", Map.of("wait", ""));
        GitChange filler = remote.createBranch("filler", Map.of("wait", "", "size", "17"));
        try (ExecutorFixture fixture = createFixture()) {
            ExecutorFixture.StartedBuild fillerBuild = fixture.startBuild(mainline, filler);
            ExecutorFixture.waitUntil("the disk is full", () -> Files.exists(directory.resolve("started")));
            ExecutorFixture.StartedBuild neighborBuild = fixture.startBuild(mainline, neighbor);
            Files.createFile(directory.resolve("released"));

            // The build that does not get to run alone is given up, and funded again.
            assertThat(neighborBuild.awaitReport().result()).isIn(BuildResult.PASSED, BuildResult.CANCELLED);
            assertThat(fillerBuild.awaitReport().result()).isIn(BuildResult.FAILED, BuildResult.CANCELLED);
            BuildReport report = runBuild(fixture, filler);
            assertThat(report.result()).isEqualTo(BuildResult.FAILED);
            assertThat(report.message()).startsWith("the build filled the worker's disk");
            assertThat(runBuild(fixture, neighbor).result()).isEqualTo(BuildResult.PASSED);
            assertThat(fixture.listProblems()).isEmpty();
        }
    }

    /** The command waits until the worker has seen the full disk, which no sample of the probe's processes shows. */
    @Test
    void diskThatFillsAndEmptiesWithoutAnErrorTextFailsNoChange() throws IOException {
        Path fullMarker = directory.resolve("full");
        DiskProbe probe = new DiskProbe() {
            @Override
            Map<DiskResource, Long> readFreeSpace(List<Path> directories) {
                return Map.of(new DiskResource(disk, DiskResource.Kind.BLOCKS, DISK_BYTES), DISK_BYTES);
            }

            @Override
            long readFreeBlockBytes(Path dataDirectory) {
                return fullMarker.toFile().delete() ? 0 : DISK_BYTES;
            }
        };
        String command = """
                ! mkdir "$DISK/used" 2>/dev/null || {
                  touch "$DISK/full"; timeout 30 sh -c 'while [ -e "$DISK/full" ]; do sleep 0.01; done'; exit 1
                }
                """;
        SandboxConfig sandbox = new SandboxConfig(
                SandboxConfig.Type.NONE, List.of(), List.of(), List.of("DISK=" + directory), Optional.empty());
        BuildConfig config = new BuildConfig(remote.getUrl(), command, ExecutorFixture.LONG_DURATION, sandbox);
        try (ExecutorFixture fixture = new ExecutorFixture(disk, config, Duration.ZERO, probe)) {
            assertThat(fixture.getLog(fixture.startBuild(mainline, createChange("valid", 1))))
                    .contains("runs again, alone")
                    .endsWith("mergeq: passed\n");
        }
    }

    @Test
    void ordinaryDefectFailsAtOnce() throws IOException {
        try (ExecutorFixture fixture = createFixture()) {
            ExecutorFixture.StartedBuild build =
                    fixture.startBuild(mainline, remote.createBranch("defect", Map.of("defect", "")));

            assertThat(build.awaitReport().result()).isEqualTo(BuildResult.FAILED);
            assertThat(fixture.getLog(build)).doesNotContain("runs again");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, FAILED", "false, CANCELLED"})
    void quotaErrorInTheLogCountsOnlyIfAnAllocationFails(boolean hasFreeQuota, BuildResult expectedResult)
            throws IOException {
        DiskProbe probe = new DiskProbe() {
            @Override
            Map<DiskResource, Long> readFreeSpace(List<Path> directories) {
                return Map.of(new DiskResource(disk, DiskResource.Kind.BLOCKS, 1L << 40), 1L << 39);
            }

            @Override
            boolean canAllocate(Path directory, long byteCount) {
                return hasFreeQuota;
            }
        };
        BuildConfig config =
                new BuildConfig(remote.getUrl(), "echo 'Disk quota exceeded'; exit 1", ExecutorFixture.LONG_DURATION);
        try (ExecutorFixture fixture = new ExecutorFixture(disk, config, Duration.ZERO, probe)) {
            assertThat(runBuild(fixture, createChange("change", 1)).result()).isEqualTo(expectedResult);
        }
    }

    @Test
    void probeAllocatesSpaceAndLeavesNoFile() throws IOException {
        assertThat(new DiskProbe().canAllocate(disk, MIB)).isTrue();
        assertThat(new DiskProbe().canAllocate(disk.resolve("missing"), MIB)).isFalse();
        assertThat(disk).isEmptyDirectory();
    }

    @Test
    void probeReadsBlocksOfARealDiskAndSkipsAMissingDirectory() throws IOException {
        assertThat(new DiskProbe().readFreeSpace(List.of(directory.resolve("missing"), disk)))
                .containsKey(new DiskResource(
                        disk, DiskResource.Kind.BLOCKS, Files.getFileStore(disk).getTotalSpace()))
                .allSatisfy((resource, freeBytes) -> assertThat(freeBytes).isBetween(1L, resource.totalBytes()));
    }

    private GitChange createChange(String name, int sizeMib) throws IOException {
        return remote.createBranch(name, Map.of("size", Integer.toString(sizeMib)));
    }

    private BuildReport runBuild(ExecutorFixture fixture, GitChange change) {
        return fixture.startBuild(mainline, change).awaitReport();
    }

    private static Path writeFile(Path file, int sizeMib) throws IOException {
        Files.createDirectories(file.getParent());
        return Files.write(file, new byte[sizeMib << 20]);
    }

    private ExecutorFixture createFixture() throws IOException {
        BuildConfig config = new BuildConfig(
                remote.getUrl(),
                "DISK='" + disk + "'\n" + BUILD_SCRIPT,
                ExecutorFixture.LONG_DURATION,
                SandboxConfig.of(SandboxConfig.Type.NONE));
        return createFixture(config, DiskResource.Kind.BLOCKS);
    }

    private ExecutorFixture createFixture(BuildConfig config, DiskResource.Kind kind) throws IOException {
        Path dataDirectory = disk.resolve("worker");
        DiskProbe probe = new DiskProbe() {
            @Override
            Map<DiskResource, Long> readFreeSpace(List<Path> directories) throws IOException {
                return Map.of(
                        new DiskResource(dataDirectory, kind, DISK_BYTES),
                        Math.max(0, DISK_BYTES - measureFiles(kind, List.of(disk))));
            }
        };
        return new ExecutorFixture(dataDirectory, config, Duration.ZERO, probe);
    }
}
