package io.mergeq.config;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * How a worker builds the changes of a git repository.
 *
 * @param repositoryUrl a git URL or an absolute path, without a credential that can push
 * @param command a shell command whose exit status 0 means that the build passed. Without one, only required jobs run
 * @param timeout how long one build may take
 * @param maxReadsPerSecond this worker's share of the remote's limit on fetches and ref listings
 * @param maxCheckoutCount how many checkouts, each with its cache, the worker keeps for all queues
 * @param repositories the settings of other repositories than {@code repositoryUrl}
 */
public record BuildConfig(
        String repositoryUrl,
        Optional<String> command,
        Duration timeout,
        SandboxConfig sandbox,
        Optional<Integer> maxReadsPerSecond,
        Optional<Integer> maxCheckoutCount,
        List<WorkerRepositoryConfig> repositories) {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);

    public BuildConfig(String repositoryUrl, String command, Duration timeout) {
        this(repositoryUrl, command, timeout, SandboxConfig.DEFAULT);
    }

    public BuildConfig(String repositoryUrl, String command, Duration timeout, SandboxConfig sandbox) {
        this(repositoryUrl, Optional.of(command), timeout, sandbox, Optional.empty());
    }

    public BuildConfig(
            String repositoryUrl,
            Optional<String> command,
            Duration timeout,
            SandboxConfig sandbox,
            Optional<Integer> maxReadsPerSecond) {
        this(repositoryUrl, command, timeout, sandbox, maxReadsPerSecond, Optional.empty(), List.of());
    }

    public BuildConfig withMaxReadsPerSecond(int readCount) {
        return new BuildConfig(
                repositoryUrl, command, timeout, sandbox, Optional.of(readCount), maxCheckoutCount, repositories);
    }

    /** Returns the settings of the repository that a queue names as {@code url}. */
    public Optional<WorkerRepositoryConfig> findRepository(String url) {
        return repositories.stream()
                .filter(repository -> RepositoryUrls.isSameRepository(repository.url(), url))
                .findFirst();
    }

    static BuildConfig read(YamlSection section) {
        return new BuildConfig(
                section.requireRepositoryUrl("repository_url"),
                section.findValue("command", Values::parseScript),
                section.findValue("timeout", Values::parseDuration).orElse(DEFAULT_TIMEOUT),
                SandboxConfig.readField(section),
                section.findValue("max_reads_per_second", Values::parsePositiveInt),
                section.findValue("max_checkouts", Values::parsePositiveInt),
                section.findSections("repositories", WorkerRepositoryConfig::read));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("repository_url", repositoryUrl)
                .putFieldIfPresent("command", command)
                .putField("timeout", timeout)
                .putField("sandbox", sandbox.toYaml())
                .putFieldIfPresent("max_reads_per_second", maxReadsPerSecond)
                .putFieldIfPresent("max_checkouts", maxCheckoutCount)
                .putFieldIfPresent(
                        "repositories",
                        Optional.of(repositories.stream()
                                        .map(WorkerRepositoryConfig::toYaml)
                                        .toList())
                                .filter(list -> !list.isEmpty()));
    }
}
