package io.mergeq.cli.cluster;

import static io.mergeq.cli.cluster.ConnectOptions.createUsageError;
import static io.mergeq.cli.cluster.ConnectOptions.parseFlag;

import io.mergeq.cli.Converters;
import io.mergeq.config.CiCancellation;
import io.mergeq.config.CiConfig;
import io.mergeq.config.CodeHostConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The settings of the team's CI that {@code mergeq connect} stores. An omitted one keeps its stored value. */
final class CiOptions {
    @Option(
            names = "--ci-check",
            paramLabel = "NAME",
            description = "A check of the team's CI that every build must pass; on Actions, a job's name. Repeatable.")
    private List<String> checks = new ArrayList<>();

    @Option(names = "--ci-actions", description = "The CI is GitHub Actions or Gitea Actions. This is the default.")
    private boolean usesActions;

    @Option(names = "--ci-account", paramLabel = "NAME", description = "The account that posts the CI's statuses.")
    private Optional<String> account = Optional.empty();

    @Option(
            names = "--ci-app-id",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "GitHub: the App that creates the CI's check runs.")
    private Optional<Integer> appId = Optional.empty();

    @Option(
            names = "--ci-timeout",
            paramLabel = "DURATION",
            converter = Converters.PositiveDuration.class,
            description =
                    "The time after which the CI itself stops a check. A run without a result then frees its slot.")
    private Optional<Duration> timeout = Optional.empty();

    @Option(
            names = "--ci-start-timeout",
            paramLabel = "DURATION",
            converter = Converters.PositiveDuration.class,
            description = "The time after which a run that has not started is a problem. Default: 5m.")
    private Optional<Duration> startTimeout = Optional.empty();

    @Option(
            names = "--ci-fail-fast",
            negatable = true,
            description =
                    "Once a check has failed, the CI starts none that has not reported, as in a pipeline with stages.")
    private Optional<Boolean> failsFast = Optional.empty();

    @Option(names = "--ci-buildbot-url", paramLabel = "URL", description = "The Buildbot on which runs are cancelled.")
    private Optional<String> buildbotUrl = Optional.empty();

    @Option(
            names = "--ci-buildbot-login-file",
            paramLabel = "FILE",
            description = "USER:PASSWORD of a Buildbot account that may stop builds.")
    private Optional<Path> buildbotLoginFile = Optional.empty();

    @Option(
            names = "--ci-cancel-request",
            paramLabel = "FILE",
            description = "The HTTP request that cancels a run of another CI.")
    private Optional<Path> cancelRequestFile = Optional.empty();

    @Option(names = "--no-ci", description = "Forget the stored --ci options.")
    private boolean forgetsCi;

    /** Returns {@code storedCi} with these options applied. */
    Optional<CiConfig> applyOptions(Optional<CiConfig> storedCi, CodeHostConfig codeHost) {
        Optional<CiConfig> stored = storedCi.filter(unused -> !forgetsCi);
        Optional<CiConfig.Reporter> reporter = findReporter();
        // A cancellation request belongs to one CI.
        Optional<CiCancellation> cancellation =
                findCancellation(stored.filter(ci -> !usesActions).flatMap(CiConfig::cancellation));
        if (stored.isEmpty() && checks.isEmpty() && reporter.isEmpty()) {
            if (Stream.of(timeout, startTimeout, failsFast, cancellation).anyMatch(Optional::isPresent)) {
                throw createUsageError("the --ci options require --ci-check");
            }
            return Optional.empty();
        }
        try {
            CiConfig ci = new CiConfig(
                    checks.isEmpty() ? stored.map(CiConfig::checks).orElse(List.of()) : parseChecks(),
                    reporter.or(() -> stored.map(CiConfig::reporter)).orElseGet(CiConfig.Actions::new),
                    timeout.or(() -> stored.flatMap(CiConfig::timeout)),
                    startTimeout.or(() -> stored.map(CiConfig::startTimeout)).orElse(CiConfig.DEFAULT_START_TIMEOUT),
                    failsFast.or(() -> stored.map(CiConfig::failsFast)).orElse(false),
                    cancellation);
            ci.validateCodeHost(codeHost);
            return Optional.of(ci);
        } catch (IllegalArgumentException e) {
            throw createUsageError("the --ci options are invalid: " + e.getMessage());
        }
    }

    private List<String> parseChecks() {
        return checks.stream()
                .flatMap(check -> parseFlag("--ci-check", Optional.of(check), CiConfig::parseCheck).stream())
                .toList();
    }

    private Optional<CiConfig.Reporter> findReporter() {
        List<CiConfig.Reporter> reporters = new ArrayList<>();
        parseFlag("--ci-account", account, CiConfig.Account::parse).ifPresent(reporters::add);
        appId.map(CiConfig.App::new).ifPresent(reporters::add);
        if (usesActions) {
            reporters.add(new CiConfig.Actions());
        }
        if (reporters.size() > 1) {
            throw createUsageError("give only one of --ci-actions, --ci-account and --ci-app-id");
        }
        return reporters.stream().findFirst();
    }

    private Optional<CiCancellation> findCancellation(Optional<CiCancellation> stored) {
        if (buildbotUrl.isEmpty() && buildbotLoginFile.isEmpty()) {
            return cancelRequestFile
                    .<CiCancellation>map(CiCancellation.HttpRequest::load)
                    .or(() -> stored);
        } else if (cancelRequestFile.isPresent()) {
            throw createUsageError("give either --ci-buildbot-url or --ci-cancel-request");
        }
        // A stored password is not sent to another server.
        return Optional.of(new CiCancellation.Buildbot(
                parseFlag("--ci-buildbot-url", buildbotUrl, CodeHostConfig::parseBaseUrl)
                        .orElseThrow(() -> createUsageError("--ci-buildbot-login-file requires --ci-buildbot-url")),
                buildbotLoginFile.map(file -> ConnectOptions.readSecret(
                        "--ci-buildbot-login-file", file, "the login", CiCancellation.Login::parse))));
    }
}
