package io.mergeq.config;

import java.time.Duration;
import java.util.Optional;

/**
 * How a worker builds the changes of a git repository.
 *
 * @param repositoryUrl a git URL or an absolute path, without a credential that can push
 * @param command a shell command whose exit status 0 means that the build passed
 * @param timeout how long one build may take
 * @param maxReadsPerSecond this worker's share of the remote's limit on fetches and ref listings
 */
public record BuildConfig(
        String repositoryUrl,
        String command,
        Duration timeout,
        SandboxConfig sandbox,
        Optional<Integer> maxReadsPerSecond) {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);

    public BuildConfig(String repositoryUrl, String command, Duration timeout) {
        this(repositoryUrl, command, timeout, SandboxConfig.DEFAULT);
    }

    public BuildConfig(String repositoryUrl, String command, Duration timeout, SandboxConfig sandbox) {
        this(repositoryUrl, command, timeout, sandbox, Optional.empty());
    }

    public BuildConfig withMaxReadsPerSecond(int readCount) {
        return new BuildConfig(repositoryUrl, command, timeout, sandbox, Optional.of(readCount));
    }

    static BuildConfig read(YamlSection section) {
        return new BuildConfig(
                section.requireRepositoryUrl("repository_url"),
                section.requireValue("command", Values::parseScript),
                section.findValue("timeout", Values::parseDuration).orElse(DEFAULT_TIMEOUT),
                SandboxConfig.readField(section),
                section.findValue("max_reads_per_second", Values::parsePositiveInt));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("repository_url", repositoryUrl)
                .putField("command", command)
                .putField("timeout", timeout)
                .putField("sandbox", sandbox.toYaml())
                .putFieldIfPresent("max_reads_per_second", maxReadsPerSecond);
    }
}
