package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OutputTest {
    @Test
    void alignsTableAndReplacesControlCharacters() {
        StringWriter output = new StringWriter();

        new Table("ID", "TITLE").addRow("c100", "a\n\033b").addRow(null, 7).print(new PrintWriter(output));

        assertThat(output.toString().lines()).containsExactly("ID    TITLE", "c100  a  b", "-     7");
    }

    @Test
    void limitsProgressRateWithoutTerminal() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        AtomicLong nowNanos = new AtomicLong();

        try (ProgressReporter progress = new ProgressReporter(new PrintStream(output), false, nowNanos::get)) {
            for (int second = 0; second < 12; second++) {
                nowNanos.set(TimeUnit.SECONDS.toNanos(second));
                progress.update(second + " s");
            }
        }

        assertThat(output.toString(StandardCharsets.UTF_8).lines()).containsExactly("5 s", "10 s");
    }
}
