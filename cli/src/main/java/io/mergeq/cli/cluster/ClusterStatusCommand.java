package io.mergeq.cli.cluster;

import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq cluster status}. */
@Command(name = "status", description = "Show each node of a local cluster.")
final class ClusterStatusCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        LocalCluster.load(directoryOption.requireCluster()).inspectNodes().printReport(output);
        return ExitStatus.SUCCESS;
    }
}
