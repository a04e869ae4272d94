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
                section.findValue("target_command", Values::parseCommand),
                section.findValue("target_timeout", Values::parseDuration).orElse(DEFAULT_TARGET_TIMEOUT));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("url", url)
                .putFieldIfPresent("target_command", targetCommand)
                .putField("target_timeout", targetTimeout);
    }
}
