package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ClientOptionsTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void readsAPipeOnce(@TempDir Path directory) throws Exception {
        String pipe = directory.resolve("pipe").toString();
        assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
        String text = "{format: mergeq-client/1, urls: ['http://localhost:1'], token: " + "a".repeat(43) + "}";
        new ProcessBuilder("sh", "-c", "echo \"$1\" >\"$0\"", pipe, text).start();
        ClientOptions options = CommandLine.populateCommand(new ClientOptions(), "--config", pipe);

        assertThat(options.loadConfig()).isEqualTo(options.loadConfig());
    }
}
