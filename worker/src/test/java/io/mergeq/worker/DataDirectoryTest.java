package io.mergeq.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.SessionId;
import io.mergeq.loop.VirtualEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path directory;

    @Test
    void pauseBeforeARecordDoesNotMoveItsLeaseDeadline(@TempDir Path logDirectory) throws IOException {
        VirtualEventLoop loop = new VirtualEventLoop();
        try (ActivityLog log =
                new ActivityLog(logDirectory, Clock.fixed(Instant.ofEpochMilli(100), ZoneOffset.UTC), loop)) {
            loop.skipTime(7_000);
            log.recordLeaseExtension(new SessionId("session"), 6_000);
        }

        assertThat(Files.readString(logDirectory.resolve(ActivityLog.FILE_NAME)))
                .contains("\"time_ms\":7100", "\"lease_deadline_ms\":6100");
    }

    @Test
    void pauseBetweenTheFirstClockReadsDoesNotShiftTheRecords(@TempDir Path logDirectory) throws IOException {
        VirtualEventLoop loop = new VirtualEventLoop();
        InstantSource pausingClock = () -> {
            Instant now = Instant.ofEpochMilli(100 + loop.getNowMs());
            loop.skipTime(loop.getNowMs() == 0 ? 200 : 0);
            return now;
        };
        try (ActivityLog log = new ActivityLog(logDirectory, pausingClock.withZone(ZoneOffset.UTC), loop)) {
            log.recordWorkerStart("worker", 1);
        }

        assertThat(Files.readString(logDirectory.resolve(ActivityLog.FILE_NAME)))
                .contains("\"time_ms\":300");
    }

    @Test
    void activityLogRecordsAMainlineCheck(@TempDir Path logDirectory) throws IOException {
        try (ActivityLog log = new ActivityLog(logDirectory, Clock.systemUTC(), new VirtualEventLoop())) {
            log.recordBuildStart(
                    new SessionId("session"),
                    new BuildRequest(new BuildId(1), BuildKind.MAINLINE_CHECK, 0, List.of("*"), List.of(), Set.of()),
                    0);
        }

        assertThat(Files.readString(logDirectory.resolve(ActivityLog.FILE_NAME)))
                .contains("\"head\":\"(mainline)\"");
    }

    @Test
    void rotationKeepsOnlyTheNewestFiles() throws IOException {
        try (RotatingFile file = new RotatingFile(directory.resolve("log"), 4, 2)) {
            for (int index = 0; index < 9; index++) {
                file.appendLine(Integer.toString(index));
            }
        }

        assertThat(directory.resolve("log")).hasContent("8");
        assertThat(directory.resolve("log.1")).hasContent("6\n7");
        assertThat(directory.resolve("log.2")).hasContent("4\n5");
        assertThat(directory.resolve("log.3")).doesNotExist();
    }

    @Test
    void incompleteLastLineIsRemovedBeforeAppending() throws IOException {
        Path path = Files.writeString(directory.resolve("log"), "first\nincompl");
        try (RotatingFile file = new RotatingFile(path, 100, 1)) {
            file.appendLine("second");
        }

        assertThat(path).hasContent("first\nsecond");
    }

    @Test
    void previousSessionIsFoundOnlyByTheSameWorkerInTheSameDirectoryAndBoot() throws IOException {
        SessionId session = new SessionFile(directory, "w1", "boot-1").createSessionId();
        Path copy = Files.createDirectory(directory.resolve("copy"));
        Files.copy(directory.resolve("session"), copy.resolve("session"));

        assertThat(new SessionFile(directory, "w1", "boot-1").findPreviousSession())
                .contains(session);
        assertThat(new SessionFile(directory, "w2", "boot-1").findPreviousSession())
                .isEmpty();
        assertThat(new SessionFile(directory, "w1", "boot-2").findPreviousSession())
                .isEmpty();
        assertThat(new SessionFile(copy, "w1", "boot-1").findPreviousSession()).isEmpty();
    }
}
