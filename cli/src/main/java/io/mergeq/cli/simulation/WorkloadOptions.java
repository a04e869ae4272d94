package io.mergeq.cli.simulation;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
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
    private static final String SEED_PLACEHOLDER = "{seed}";

    @Option(names = "--seed", paramLabel = "INTEGER", description = "The random seed. Default: 1.")
    long seed = 1;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description =
                    "Write to FILE (compressed if named *.gz) instead of standard output. {seed} in its name is replaced by the seed.")
    private @Nullable Path outputFile;

    void checkSeedCount(int seedCount) {
        if (seedCount > 1 && (outputFile == null || !outputFile.toString().contains(SEED_PLACEHOLDER))) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "several --seeds need an --output whose name contains " + SEED_PLACEHOLDER);
        }
    }

    void writeWorkload(Workload workload, PrintWriter standardOutput) throws IOException {
        if (outputFile != null) {
            WorkloadFile.writeWorkload(
                    workload,
                    Path.of(outputFile
                            .toString()
                            .replace(
                                    SEED_PLACEHOLDER,
                                    Long.toString(workload.header().seed()))));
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
