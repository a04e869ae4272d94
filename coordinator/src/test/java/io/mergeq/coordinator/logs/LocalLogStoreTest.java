package io.mergeq.coordinator.logs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.LogCompression;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalLogStoreTest {
    private static final long THREE_LOGS_BYTES = 3L * LogDirectory.MIN_CHARGED_BYTES;

    @Test
    void oldestLogsOfTheSameKindAreEvictedAcrossRestarts(@TempDir Path directory) throws IOException {
        LocalLogStore store = openStore(directory);
        storeLog(store, 1, true);
        for (int id : List.of(7, 8, 9, 10, 10)) {
            storeLog(store, id, false);
        }
        assertThat(readLogs(store)).containsExactly("log 1", "log 8", "log 9", "log 10");

        LocalLogStore reopened = openStore(directory);
        storeLog(reopened, 2, false);
        assertThat(readLogs(reopened)).containsExactly("log 1", "log 2", "log 9", "log 10");
    }

    @Test
    void logWithAWrongChecksumCountsAsAbsent(@TempDir Path directory) throws IOException {
        LocalLogStore store = openStore(directory);
        storeLog(store, 1, true);
        Path file = directory.resolve("build-logs/v1/failed/b1.log.gz");
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 8] ^= 1;
        Files.write(file, bytes);

        assertThat(readLogs(store)).isEmpty();
    }

    private static LocalLogStore openStore(Path directory) throws IOException {
        return new LocalLogStore(directory, THREE_LOGS_BYTES, THREE_LOGS_BYTES);
    }

    private static void storeLog(LocalLogStore store, int id, boolean buildFailed) throws IOException {
        store.storeLog(
                new BuildId(id),
                buildFailed,
                LogCompression.compressLog(("log " + id).getBytes(UTF_8)).toByteArray());
    }

    private static List<String> readLogs(LocalLogStore store) {
        return LongStream.rangeClosed(1, 10)
                .mapToObj(id -> store.findLog(new BuildId(id)))
                .flatMap(Optional::stream)
                .map(bytes -> new String(bytes, UTF_8))
                .toList();
    }
}
