package io.mergeq.cli.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.cli.Converters;
import io.mergeq.config.SandboxConfig;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that confine the build and target commands of a new cluster. */
final class SandboxOptions {
    @Option(
            names = "--sandbox",
            paramLabel = "TYPE",
            description =
                    "One of bubblewrap (the default) and none. With none, submitted code can take over the cluster.")
    private Optional<SandboxConfig.Type> type = Optional.empty();

    @Option(
            names = "--sandbox-network",
            paramLabel = "MODE",
            description = "One of isolated (the default), none and host. With host, concurrent builds share ports.")
    private Optional<SandboxConfig.Network> network = Optional.empty();

    @Option(
            names = "--sandbox-read",
            paramLabel = "PATH",
            description = "A further path that build and target commands may read. Repeatable.")
    private List<Path> readablePaths = new ArrayList<>();

    @Option(
            names = "--sandbox-write",
            paramLabel = "PATH",
            description = "A further path that they may read and write. Repeatable.")
    private List<Path> writablePaths = new ArrayList<>();

    @Option(
            names = "--sandbox-env",
            paramLabel = "NAME[=VALUE]",
            converter = Converters.SandboxVariable.class,
            description =
                    "A further environment variable for them. Without VALUE, it has the node's value. Repeatable.")
    private List<String> variables = new ArrayList<>();

    SandboxConfig createConfig() {
        return new SandboxConfig(
                type.orElse(SandboxConfig.DEFAULT.type()),
                resolvePaths(readablePaths),
                resolvePaths(writablePaths),
                variables,
                Optional.empty(),
                network.orElse(SandboxConfig.DEFAULT.network()));
    }

    /** Returns whether {@code stored} has every value that these options name. */
    boolean isSatisfiedBy(SandboxConfig stored) {
        return type.orElse(stored.type()) == stored.type()
                && network.orElse(stored.network()) == stored.network()
                && stored.readablePaths().containsAll(resolvePaths(readablePaths))
                && stored.writablePaths().containsAll(resolvePaths(writablePaths))
                && stored.variables().containsAll(variables);
    }

    /** Checks that the sandbox works on this machine. */
    void requireAvailableSandbox() throws IOException {
        Path directory = Files.createTempDirectory("mergeq-sandbox-check");
        try {
            Sandbox.open(createConfig(), directory);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static List<Path> resolvePaths(List<Path> paths) {
        return paths.stream().map(path -> path.toAbsolutePath().normalize()).toList();
    }
}
