package io.mergeq.faults;

import io.mergeq.api.ApiJson;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.verification.cluster.FaultRecord;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Appends each fault to a file, from which {@code mergeq verify} learns when there was no quorum. It is thread-safe. */
public final class FaultLog {
    private final Path file;
    private final PrintWriter progress;

    public FaultLog(Path directory, PrintWriter progress) {
        this.file = directory.resolve("faults.jsonl");
        this.progress = progress;
    }

    /** Runs {@code action} while {@code fault} is in effect, and records that interval. */
    void recordFault(Fault fault, List<LocalNode> nodes, FaultInjector.Action action)
            throws IOException, InterruptedException {
        List<String> names = nodes.stream().map(LocalNode::name).toList();
        long startMs = System.currentTimeMillis();
        progress.printf("%tT %s: %s%n", startMs, fault, String.join(", ", names))
                .flush();
        action.run();
        FaultRecord record = new FaultRecord(
                FaultRecord.FORMAT, fault.toString(), names, startMs, System.currentTimeMillis(), fault.losesQuorum());
        synchronized (this) {
            Files.writeString(
                    file, ApiJson.formatJson(record) + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
    }
}
