package io.mergeq.config;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The git repository on which a coordinator lands changes.
 *
 * @param url a git URL or an absolute path
 * @param targetCommand a shell command that prints the target graph; it replaces the repository's targets file
 * @param targetTimeout how long one run of {@code targetCommand} may take
 * @param codeHost if present, changes come only from its pull requests
 * @param ci the CI that reports to {@code codeHost}, if builds run there
 * @param ciRevision orders the versions of the checks of {@code ci}, and therefore outlives that section
 */
public record RepositoryConfig(
        String url,
        Optional<String> targetCommand,
        Duration targetTimeout,
        LandingConfig landing,
        Optional<CodeHostConfig> codeHost,
        SandboxConfig sandbox,
        Optional<CiConfig> ci,
        long ciRevision,
        WorkerAccessConfig workerAccess) {
    public static final Duration DEFAULT_TARGET_TIMEOUT = Duration.ofMinutes(1);

    public RepositoryConfig(String url, Optional<String> targetCommand, Duration targetTimeout) {
        this(
                url,
                targetCommand,
                targetTimeout,
                LandingConfig.DEFAULT,
                Optional.empty(),
                SandboxConfig.DEFAULT,
                Optional.empty());
    }

    public RepositoryConfig(
            String url,
            Optional<String> targetCommand,
            Duration targetTimeout,
            LandingConfig landing,
            Optional<CodeHostConfig> codeHost,
            SandboxConfig sandbox,
            Optional<CiConfig> ci) {
        this(url, targetCommand, targetTimeout, landing, codeHost, sandbox, ci, 0, WorkerAccessConfig.NONE);
    }

    public static RepositoryConfig of(String url) {
        return new RepositoryConfig(url, Optional.empty(), DEFAULT_TARGET_TIMEOUT);
    }

    public RepositoryConfig withCodeHost(CodeHostConfig newCodeHost, LandingConfig newLanding) {
        return new RepositoryConfig(
                url,
                targetCommand,
                targetTimeout,
                newLanding,
                Optional.of(newCodeHost),
                sandbox,
                ci,
                ciRevision,
                workerAccess);
    }

    public RepositoryConfig withCi(Optional<CiConfig> newCi) {
        return new RepositoryConfig(
                url, targetCommand, targetTimeout, landing, codeHost, sandbox, newCi, ciRevision, workerAccess);
    }

    /** Returns the checks that every build must pass. */
    public List<String> listCiChecks() {
        return ci.map(CiConfig::checks).orElse(List.of());
    }

    /**
     * Returns this configuration with a higher {@code ciRevision} if its checks differ from those of {@code previous}. The revision is at least
     * {@code nowS}, so that changes in separate copies of a directory are ordered too.
     */
    public RepositoryConfig reviseChecks(RepositoryConfig previous, long nowS) {
        long revision = listCiChecks().equals(previous.listCiChecks())
                ? previous.ciRevision
                : Math.max(previous.ciRevision + 1, nowS);
        return new RepositoryConfig(
                url, targetCommand, targetTimeout, landing, codeHost, sandbox, ci, revision, workerAccess);
    }

    public RepositoryConfig withWorkerAccess(WorkerAccessConfig newAccess) {
        return new RepositoryConfig(
                url, targetCommand, targetTimeout, landing, codeHost, sandbox, ci, ciRevision, newAccess);
    }

    /** Only a code host needs the fence to be a branch. */
    public RepositoryConfig withoutCodeHost() {
        LandingConfig newLanding = new LandingConfig(
                landing.mergeMethod(),
                landing.committer(),
                landing.signingKey(),
                landing.minPushInterval(),
                LandingConfig.DEFAULT.fenceRef());
        return new RepositoryConfig(
                url,
                targetCommand,
                targetTimeout,
                newLanding,
                Optional.empty(),
                sandbox,
                Optional.empty(),
                ciRevision,
                workerAccess);
    }

    public boolean isShadow() {
        return codeHost.filter(CodeHostConfig::isShadow).isPresent();
    }

    public RepositoryConfig withSandbox(SandboxConfig newSandbox) {
        return new RepositoryConfig(
                url, targetCommand, targetTimeout, landing, codeHost, newSandbox, ci, ciRevision, workerAccess);
    }

    /** Returns the configuration of a further repository that has no file. It inherits no credential, code host, variable or path. */
    public RepositoryConfig inheritFor(String otherUrl) {
        return new RepositoryConfig(
                otherUrl,
                targetCommand,
                targetTimeout,
                new LandingConfig(
                        landing.mergeMethod(),
                        landing.committer(),
                        landing.signingKey(),
                        Optional.empty(),
                        LandingConfig.DEFAULT.fenceRef()),
                Optional.empty(),
                new SandboxConfig(
                        sandbox.type(), List.of(), List.of(), List.of(), sandbox.configFile(), sandbox.network()),
                Optional.empty());
    }

    public RepositoryConfig withQueueValues(LandingConfig.MergeMethod mergeMethod, Optional<String> newTargetCommand) {
        return new RepositoryConfig(
                url,
                newTargetCommand,
                targetTimeout,
                landing.withMergeMethod(mergeMethod),
                codeHost,
                sandbox,
                ci,
                ciRevision,
                workerAccess);
    }

    static RepositoryConfig read(YamlSection section) {
        Optional<CodeHostConfig> codeHost = section.findSection("code_host", CodeHostConfig::read);
        return new RepositoryConfig(
                section.requireRepositoryUrl("url"),
                section.findValue("target_command", Values::parseScript),
                section.findValue("target_timeout", Values::parseDuration).orElse(DEFAULT_TARGET_TIMEOUT),
                section.findSection("landing", LandingConfig::read).orElse(LandingConfig.DEFAULT),
                codeHost,
                SandboxConfig.readField(section),
                section.findSection("ci", ciSection -> readCi(ciSection, codeHost)),
                section.findValue("ci_revision", Values::parsePositiveLong).orElse(0L),
                WorkerAccessConfig.read(section));
    }

    private static CiConfig readCi(YamlSection section, Optional<CodeHostConfig> codeHost) {
        CiConfig ci = CiConfig.read(section);
        ci.validateCodeHost(codeHost.orElseThrow(
                () -> new IllegalArgumentException("requires code_host, from which the CI's results are read")));
        return ci;
    }

    YamlDocument toYaml() {
        return workerAccess
                .writeFields(new YamlDocument().putField("url", url))
                .putFieldIfPresent("target_command", targetCommand)
                .putField("target_timeout", targetTimeout)
                .putField("sandbox", sandbox.toYaml())
                .putFieldIfPresent(
                        "landing",
                        landing.equals(LandingConfig.DEFAULT) ? Optional.empty() : Optional.of(landing.toYaml()))
                .putFieldIfPresent("code_host", codeHost.map(CodeHostConfig::toYaml))
                .putFieldIfPresent("ci", ci.map(CiConfig::toYaml))
                .putFieldIfPresent("ci_revision", Optional.of(ciRevision).filter(revision -> revision > 0));
    }

    /** Returns the time between two landings, and between two pushes for the team's CI. With a CI, each kind gets half of the configured rate. */
    public Duration getMinPushInterval() {
        return landing.minPushInterval().orElse(Duration.ZERO).multipliedBy(ci.isPresent() ? 2 : 1);
    }
}
