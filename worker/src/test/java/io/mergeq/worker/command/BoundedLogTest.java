package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.protocol.logs.LogChunk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoundedLogTest {
    @Test
    void chunkEqualsThatOfTheWholeLog(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        byte[] text = "a\u00e9\u20ac\ud83d\ude00\n".repeat(200_000).getBytes(UTF_8);
        try (BoundedLog log = new BoundedLog(directory.resolve("log"), LogChunk.HEAD_BYTES, LogChunk.TAIL_BYTES)) {
            for (int length = 0; length < text.length; ) {
                int count = Math.min(text.length - length, random.nextInt(length < 10 ? 3 : 50_000));
                log.write(text, length, count);
                length += count;
                byte[] content = log.readContent();
                for (long boundary : new long[] {0, LogChunk.HEAD_BYTES, length - LogChunk.TAIL_BYTES, length}) {
                    for (long offset = Math.max(0, boundary - 4); offset <= boundary + 1; offset++) {
                        assertThat(log.readChunk(offset)).isEqualTo(LogChunk.fromLog(content, offset, false));
                    }
                }
            }
        }
    }

    @Test
    void logWithoutAFileKeepsItsOutput(@TempDir Path directory) throws IOException {
        try (BoundedLog log = new BoundedLog(directory.resolve("missing/log"), 4, 4)) {
            log.write("0123456789".getBytes(UTF_8));

            assertThat(log.readText(2)).isEqualTo("236789");
            assertThat(log.readText(7)).isEqualTo("789");
        }
    }

    @Test
    void logKeepsItsStartAndEndForAnySequenceOfWrites(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            try (BoundedLog log = new BoundedLog(directory.resolve("log"), 10, 20)) {
                StringBuilder written = new StringBuilder();
                for (int index = 0; index < 6; index++) {
                    String text = random.ints(random.nextInt(1 + trial % 50), 0, 10)
                            .mapToObj(Integer::toString)
                            .collect(Collectors.joining());
                    log.write(text.getBytes(UTF_8));
                    int length = written.append(text).length();

                    assertThat(new String(log.readContent(), UTF_8))
                            .isEqualTo(
                                    length <= 30
                                            ? written.toString()
                                            : written.substring(0, 10) + "\nmergeq: " + (length - 30)
                                                    + " bytes omitted\n" + written.substring(length - 20));
                }
            }
        }
    }
}
