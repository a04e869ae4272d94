package io.mergeq.config;

import java.time.Duration;
import java.util.Optional;

/**
 * The git repository on which a coordinator lands changes.
 *
 * @param url a git URL or an absolute path
 * @param targetCommand a shell command that prints the target graph; it replaces the repository's targets file
 * @param targetTimeout how long one run of {@code targetCommand} may take
 */
public record RepositoryConfig(String url, Optional<String> targetCommand, Duration targetTimeout) {
    public static final Duration DEFAULT_TARGET_TIMEOUT = Duration.ofMinutes(1);

    public static RepositoryConfig of(String url) {
        return new RepositoryConfig(url, Optional.empty(), DEFAULT_TARGET_TIMEOUT);
    }

    static RepositoryConfig read(YamlSection section) {
        return new RepositoryConfig(
                section.requireRepositoryUrl("url"),
                section.find("target_command", Values::parseCommand),
                section.find("target_timeout", Values::parseDuration).orElse(DEFAULT_TARGET_TIMEOUT));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .put("url", url)
                .putIfPresent("target_command", targetCommand)
                .put("target_timeout", targetTimeout);
    }
}
