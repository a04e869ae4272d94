package io.mergeq.cli.cluster;

import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq cluster remove-user}. */
@Command(name = "remove-user", description = "Revoke a user's token.")
final class RemoveUserCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Parameters(paramLabel = "NAME", converter = Converters.Name.class, description = "The user's name.")
    private String name = "";

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            new UserEditor(directory).removeUser(name);
        }
        return ExitStatus.SUCCESS;
    }
}
