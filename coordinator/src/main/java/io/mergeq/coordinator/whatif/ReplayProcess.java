package io.mergeq.coordinator.whatif;

import io.mergeq.api.ApiJson;
import io.mergeq.api.WhatIfReport;
import io.mergeq.simulator.whatif.RecordedCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/**
 * Runs {@link ReplayMain} in a JVM of its own, so that a replay shares neither the heap nor the collector of the coordinator. It has one
 * simulating thread and a low priority, and is the first process that Linux kills for lack of memory.
 */
final class ReplayProcess implements AutoCloseable {
    private static final String LAUNCH_SCRIPT =
            "echo 1000 2>/dev/null >/proc/self/oom_score_adj; exec nice -n 10 \"$@\"";
    private static final int MAX_HEAP_MIB = 1_024;

    /** The status with which {@code -XX:+ExitOnOutOfMemoryError} ends a JVM. */
    private static final int OUT_OF_MEMORY_STATUS = 3;

    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms32m",
            "-Xmx" + MAX_HEAP_MIB + "m",
            "-XX:+UseSerialGC",
            "-XX:CICompilerCount=2",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+DisplayVMOutputToStderr",
            "-XX:-UsePerfData",
            "-Xlog:disable");

    private final Process process;

    ReplayProcess(Collection<Integer> budgets) throws IOException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", LAUNCH_SCRIPT, "sh"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), ReplayMain.class.getName()));
        budgets.forEach(budget -> command.add(budget.toString()));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        // Variables such as JAVA_TOOL_OPTIONS hold the options of the coordinator.
        builder.environment().keySet().removeIf(name -> !name.matches("PATH|LANG|LC_[A-Z]+"));
        process = builder.start();
    }

    /** Sends the history, passes each report of progress to {@code listener}, and returns the final report. */
    WhatIfReport runReplay(RecordedCluster cluster, HistorySlice slice, Consumer<WhatIfReport> listener)
            throws IOException, InterruptedException {
        // A PrintWriter ignores write errors, which only mean that the process has ended. Its exit status says why.
        try (PrintWriter input = new PrintWriter(process.outputWriter(StandardCharsets.UTF_8))) {
            input.println(ApiJson.formatJson(cluster));
            slice.forEachChange(change -> {
                if (Thread.currentThread().isInterrupted()) {
                    throw new CancellationException();
                }
                input.println(ApiJson.formatJson(change));
            });
        }
        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                WhatIfReport report = ApiJson.MAPPER.readValue(line, WhatIfReport.class);
                if (report.state() != WhatIfReport.State.RUNNING) {
                    return report;
                }
                listener.accept(report);
            }
        }
        int status = process.waitFor();
        return WhatIfReport.createRefusal(
                status == OUT_OF_MEMORY_STATUS
                        ? "the replay needs more than its " + MAX_HEAP_MIB + " MiB of memory; choose a shorter period"
                        : "the replay's process ended with status " + status
                                + "; the coordinator's standard error may have the cause");
    }

    /** Any thread may call it. */
    @Override
    public void close() {
        // Process.destroyForcibly would also close the input, and block while another thread writes to it.
        process.toHandle().destroyForcibly();
    }
}
