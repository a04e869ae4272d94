package io.mergeq.cli.cluster;

import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq cluster down}. */
@Command(name = "down", description = "Stop a local cluster and keep its data.")
final class ClusterDownCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            new ClusterStopper(directory)
                    .stopAllNodes(
                            error -> output.getErrorWriter().println("Repair this before the next start: " + error))
                    .printReport(output);
        }
        return ExitStatus.SUCCESS;
    }
}
