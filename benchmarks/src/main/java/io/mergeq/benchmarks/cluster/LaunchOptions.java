package io.mergeq.benchmarks.cluster;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the program under test and where its cluster runs. */
final class LaunchOptions {
    @Option(names = "--mergeq", paramLabel = "FILE", description = "The launcher to measure. Default: this checkout's.")
    Path launcher = Path.of(System.getProperty("mergeq.checkout", "."), "mergeq");

    @Option(names = "--base-port", paramLabel = "PORT", description = "The cluster's first port. Default: free ports.")
    Optional<Integer> basePort = Optional.empty();

    @Option(names = "--policy", paramLabel = "NAME", description = "A planning policy other than the default.")
    Optional<String> policy = Optional.empty();

    @Option(
            names = "--keep-in",
            paramLabel = "DIR",
            description = "Keep each cluster's files in a new directory in DIR.")
    @Nullable
    Path outputDirectory;
}
