package io.mergeq.cli.cluster;

import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --data-dir} option of the cluster commands. */
final class ClusterDirectoryOption {
    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "The cluster's configuration, data and logs. Default: ${DEFAULT-VALUE}")
    private Path root = ClientOptions.getDefaultClusterDirectory();

    ClusterDirectory getDirectory() {
        return new ClusterDirectory(root);
    }

    boolean isDefault() {
        return getDirectory().root().equals(ClientOptions.getDefaultClusterDirectory());
    }

    ClusterDirectory requireCluster() throws IOException {
        ClusterDirectory directory = getDirectory();
        if (!directory.containsCoordinator()) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "--data-dir " + directory.root()
                            + " contains no coordinator; 'mergeq cluster up' creates a cluster in a new directory");
        }
        return directory;
    }
}
