package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputTest {
    @Test
    void alignsTableAndReplacesControlCharacters() {
        StringWriter output = new StringWriter();

        new Table("ID", "TITLE").addRow("c100", "a\n\033b").addRow(null, 7).printRows(new PrintWriter(output));

        assertThat(output.toString().lines()).containsExactly("ID    TITLE", "c100  a  b", "-     7");
    }

    @Test
    void alignsTableWithWideCharacters() {
        StringWriter output = new StringWriter();

        new Table("AUTHOR", "TITLE").addRow("李梅", "a").printRows(new PrintWriter(output));

        assertThat(output.toString().lines()).containsExactly("AUTHOR  TITLE", "李梅    a");
    }

    @Test
    void rotationKeepsOnlyNewestLogFiles(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("node (100%).log");
        NumberedRollingPolicy policy = new NumberedRollingPolicy(file, 2);

        for (String content : List.of("first", "second", "third")) {
            Files.writeString(file, content);
            policy.rollover();
        }

        assertThat(directory.toFile().list()).hasSize(2);
        assertThat(Path.of(file + ".1")).hasContent("third");
        assertThat(Path.of(file + ".2")).hasContent("second");
    }

    @Test
    void limitsProgressRateWithoutTerminal() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        AtomicLong nowNanos = new AtomicLong();

        try (ProgressReporter progress = new ProgressReporter(new PrintStream(output), false, nowNanos::get)) {
            for (int second = 0; second < 12; second++) {
                nowNanos.set(TimeUnit.SECONDS.toNanos(second));
                progress.showProgress(second + " s");
            }
        }

        assertThat(output.toString(StandardCharsets.UTF_8).lines()).containsExactly("5 s", "10 s");
    }
}
