package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.git.PushAccessCheck;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that make a new cluster build and land the commits of a git repository. */
final class RepositoryOptions {
    @Option(
            names = "--repository",
            paramLabel = "URL",
            converter = Converters.RepositoryUrl.class,
            description = "The git repository to land on: a URL or a path. Without it, builds are simulated.")
    Optional<String> url = Optional.empty();

    @Option(
            names = "--worker-repository",
            paramLabel = "URL",
            converter = Converters.RepositoryUrl.class,
            description = "The read-only URL from which workers fetch. Default: --repository without its credentials.")
    Optional<String> workerUrl = Optional.empty();

    @Mixin
    SandboxOptions sandbox = new SandboxOptions();

    @Option(
            names = "--build-command",
            paramLabel = "CMD",
            converter = Converters.ShellCommand.class,
            description = "The shell command that builds and tests a checkout. Not needed if the team's CI builds.")
    Optional<String> buildCommand = Optional.empty();

    @Option(
            names = "--build-timeout",
            paramLabel = "DURATION",
            converter = Converters.PositiveDuration.class,
            description = "How long one build may take. Default: 1h.")
    Optional<Duration> buildTimeout = Optional.empty();

    @Option(
            names = "--target-command",
            paramLabel = "CMD",
            converter = Converters.ShellCommand.class,
            description = "A shell command that prints the target graph, instead of .mergeq/targets.yaml.")
    Optional<String> targetCommand = Optional.empty();

    @Option(
            names = "--target-timeout",
            paramLabel = "DURATION",
            converter = Converters.PositiveDuration.class,
            description = "How long one run of the target command may take. Default: 1m.")
    Optional<Duration> targetTimeout = Optional.empty();

    /** Returns {@code definition} with the repository that these options name, if any. */
    ClusterDefinition addRepository(ClusterDefinition definition) throws IOException {
        if (url.isEmpty()) {
            if (Stream.of(workerUrl, buildCommand, buildTimeout, targetCommand, targetTimeout)
                    .anyMatch(Optional::isPresent)) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR,
                        "the --worker-repository, --build-* and --target-* options require --repository");
            }
            return definition;
        }
        RepositoryCheck.requireUsableRepository(url.get());
        String fetchUrl = workerUrl.orElse(PushAccessCheck.removeCredentials(url.get()));
        if (buildCommand.isPresent() || workerUrl.isPresent()) {
            RepositoryCheck.requireReadOnlyAccess(fetchUrl);
        }
        return definition.withRepository(
                new RepositoryConfig(
                                url.get(), targetCommand, targetTimeout.orElse(RepositoryConfig.DEFAULT_TARGET_TIMEOUT))
                        .withSandbox(sandbox.createConfig()),
                new BuildConfig(
                        fetchUrl,
                        buildCommand,
                        buildTimeout.orElse(BuildConfig.DEFAULT_TIMEOUT),
                        sandbox.createConfig(),
                        /* maxReadsPerSecond= */ Optional.empty()));
    }
}
