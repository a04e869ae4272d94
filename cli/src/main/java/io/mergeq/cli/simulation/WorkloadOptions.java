package io.mergeq.cli.simulation;

import io.mergeq.simulator.workload.JsonLinesWriter;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The seed and the output of a command that creates a workload. */
final class WorkloadOptions {
    @Option(names = "--seed", paramLabel = "INTEGER", description = "The random seed. Default: 1.")
    long seed = 1;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Write to FILE (compressed if named *.gz) instead of standard output.")
    private @Nullable Path outputFile;

    void writeWorkload(Workload workload, PrintWriter standardOutput) throws IOException {
        if (outputFile != null) {
            WorkloadFile.writeWorkload(workload, outputFile);
            return;
        }
        try (JsonLinesWriter writer = new JsonLinesWriter(standardOutput)) {
            WorkloadFile.writeWorkload(workload, writer);
        }
        if (standardOutput.checkError()) {
            throw new IOException("cannot write the workload to standard output");
        }
    }
}
