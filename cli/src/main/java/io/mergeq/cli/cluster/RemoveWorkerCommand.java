package io.mergeq.cli.cluster;

import com.google.common.primitives.Longs;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.Credentials;
import io.mergeq.config.RevocationsFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq cluster remove-worker}. */
@Command(name = "remove-worker", description = "Revoke every token that has been issued to a worker.")
final class RemoveWorkerCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Option(names = "--force", description = "Revoke NAME even if the cluster's directory holds no token for it.")
    private boolean force;

    @Parameters(paramLabel = "NAME", converter = Converters.Name.class, description = "The worker's name.")
    private String name = "";

    record Result(String name, List<String> revocationFiles) {}

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        List<String> files = new ArrayList<>();
        try (FileChannel unused = directory.acquireLock()) {
            OptionalLong issuedAtMs = directory.findLatestIssueTimeMs(name);
            if (!force && issuedAtMs.isEmpty()) {
                throw new CommandException(
                        ExitStatus.NEGATIVE_RESULT,
                        directory.root() + " holds no token of worker '" + name
                                + "'; if its files were moved away, add --force");
            }
            for (Credentials credentials : directory.loadCoordinatorCredentials()) {
                Path file = RevocationsFile.getPath(credentials.getUsersFile());
                // A token can be from the future: a clock was ahead at its issue, or at the previous revocation.
                long previousTimeMs = credentials.revocationTimesMs().get().getOrDefault(name, 0L);
                RevocationsFile.addRevocation(
                        file, name, Longs.max(System.currentTimeMillis(), issuedAtMs.orElse(0), previousTimeMs + 1));
                files.add(file.toString());
            }
        }
        output.printResult(
                new Result(name, files),
                writer -> writer.printf(
                        "Revoked worker %s. If the coordinators run on other machines, copy %s to each.%n",
                        name, files.get(0)));
        return ExitStatus.SUCCESS;
    }
}
