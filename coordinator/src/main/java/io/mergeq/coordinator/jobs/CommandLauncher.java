package io.mergeq.coordinator.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.config.Token;
import io.mergeq.config.Values;
import io.mergeq.core.model.BuildId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs the operator's shell command, with the coordinator's environment and outside the sandbox. */
record CommandLauncher(String command, String labels) implements Launcher {
    private static final int MAX_ERROR_BYTES = 500;

    @Override
    public void launchJob(Token ticket, BuildId build) throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile("mergeq-launcher", ".log");
        try (InputStream output = Files.newInputStream(outputFile)) {
            ProcessBuilder builder = new ProcessBuilder("sh", "-ec", command)
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile());
            builder.environment()
                    .putAll(Map.of(
                            "MERGEQ_TICKET",
                            ticket.value(),
                            "MERGEQ_BUILD_ID",
                            build.toString(),
                            "MERGEQ_LABELS",
                            labels));
            int exitStatus = awaitExit(builder.start());
            if (exitStatus != 0) {
                throw new IOException("the command exited with status " + exitStatus + ": "
                        + new String(output.readNBytes(MAX_ERROR_BYTES), UTF_8).strip());
            }
        } finally {
            Files.delete(outputFile);
        }
    }

    private static int awaitExit(Process process) throws IOException, InterruptedException {
        try {
            process.getOutputStream().close();
            if (!process.waitFor(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new IOException("the command exceeded its timeout of " + Values.formatDuration(TIMEOUT));
            }
            return process.exitValue();
        } finally {
            if (process.isAlive()) {
                process.descendants().forEach(ProcessHandle::destroyForcibly);
                process.destroyForcibly();
            }
        }
    }
}
