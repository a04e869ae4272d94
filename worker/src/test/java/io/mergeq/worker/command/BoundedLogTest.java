package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoundedLogTest {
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
