package io.mergeq.config;

import java.time.Duration;

/**
 * How a worker builds the changes of a git repository.
 *
 * @param repositoryUrl a git URL or an absolute path
 * @param command a shell command whose exit status 0 means that the build passed
 * @param timeout how long one build may take
 */
public record BuildConfig(String repositoryUrl, String command, Duration timeout) {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);

    static BuildConfig read(YamlSection section) {
        return new BuildConfig(
                section.requireRepositoryUrl("repository_url"),
                section.requireValue("command", Values::parseCommand),
                section.findValue("timeout", Values::parseDuration).orElse(DEFAULT_TIMEOUT));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("repository_url", repositoryUrl)
                .putField("command", command)
                .putField("timeout", timeout);
    }
}
