package io.mergeq.config;

import java.time.Duration;
import java.util.Optional;

/**
 * The git repository on which a coordinator lands changes.
 *
 * @param url a git URL or an absolute path
 * @param targetCommand a shell command that prints the target graph; it replaces the repository's targets file
 * @param targetTimeout how long one run of {@code targetCommand} may take
 * @param codeHost if present, changes come only from its pull requests
 */
public record RepositoryConfig(
        String url,
        Optional<String> targetCommand,
        Duration targetTimeout,
        LandingConfig landing,
        Optional<CodeHostConfig> codeHost,
        SandboxConfig sandbox) {
    public static final Duration DEFAULT_TARGET_TIMEOUT = Duration.ofMinutes(1);

    public RepositoryConfig(String url, Optional<String> targetCommand, Duration targetTimeout) {
        this(url, targetCommand, targetTimeout, LandingConfig.DEFAULT, Optional.empty(), SandboxConfig.DEFAULT);
    }

    public static RepositoryConfig of(String url) {
        return new RepositoryConfig(url, Optional.empty(), DEFAULT_TARGET_TIMEOUT);
    }

    public RepositoryConfig withCodeHost(CodeHostConfig newCodeHost, LandingConfig newLanding) {
        return new RepositoryConfig(url, targetCommand, targetTimeout, newLanding, Optional.of(newCodeHost), sandbox);
    }

    /** Only a code host needs the fence to be a branch. */
    public RepositoryConfig withoutCodeHost() {
        LandingConfig newLanding = new LandingConfig(
                landing.mergeMethod(),
                landing.committer(),
                landing.signingKey(),
                landing.minPushInterval(),
                LandingConfig.DEFAULT.fenceRef());
        return new RepositoryConfig(url, targetCommand, targetTimeout, newLanding, Optional.empty(), sandbox);
    }

    public boolean isShadow() {
        return codeHost.filter(CodeHostConfig::isShadow).isPresent();
    }

    public RepositoryConfig withSandbox(SandboxConfig newSandbox) {
        return new RepositoryConfig(url, targetCommand, targetTimeout, landing, codeHost, newSandbox);
    }

    static RepositoryConfig read(YamlSection section) {
        return new RepositoryConfig(
                section.requireRepositoryUrl("url"),
                section.findValue("target_command", Values::parseScript),
                section.findValue("target_timeout", Values::parseDuration).orElse(DEFAULT_TARGET_TIMEOUT),
                section.findSection("landing", LandingConfig::read).orElse(LandingConfig.DEFAULT),
                section.findSection("code_host", CodeHostConfig::read),
                SandboxConfig.readField(section));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("url", url)
                .putFieldIfPresent("target_command", targetCommand)
                .putField("target_timeout", targetTimeout)
                .putField("sandbox", sandbox.toYaml())
                .putFieldIfPresent(
                        "landing",
                        landing.equals(LandingConfig.DEFAULT) ? Optional.empty() : Optional.of(landing.toYaml()))
                .putFieldIfPresent("code_host", codeHost.map(CodeHostConfig::toYaml));
    }
}
