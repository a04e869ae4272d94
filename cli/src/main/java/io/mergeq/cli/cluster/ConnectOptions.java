package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.codehost.github.GitHubHost;
import io.mergeq.config.CiConfig;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SignInConfig;
import io.mergeq.config.Token;
import io.mergeq.config.Values;
import io.mergeq.git.PushAccessCheck;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The settings that {@code mergeq connect} stores. An omitted one keeps the value of an earlier connection. */
final class ConnectOptions {
    private static final Pattern REPOSITORY_URL = Pattern.compile("(https?://.+)/([^/]+/[^/]+?)(\\.git)?/?");

    @Parameters(
            arity = "0..1",
            paramLabel = "HOST",
            description = "gitea or github. Required for the first connection.")
    private Optional<String> type = Optional.empty();

    @Option(
            names = "--shadow",
            negatable = true,
            description = "Only build what others merge, and write nothing to the host. --no-shadow starts landing.")
    private Optional<Boolean> shadow = Optional.empty();

    @Option(names = "--token-file", paramLabel = "FILE", description = "Gitea: the access token of mergeq's account.")
    private Optional<Path> tokenFile = Optional.empty();

    @Option(
            names = "--app-id",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "GitHub: the App's id.")
    private Optional<Integer> appId = Optional.empty();

    @Option(names = "--app-private-key", paramLabel = "FILE", description = "GitHub: the App's private key.")
    private Optional<Path> appPrivateKey = Optional.empty();

    @Option(
            names = "--web-url",
            paramLabel = "URL",
            description = "The repository's web page. Default: the cluster's repository URL, if that is an HTTP URL.")
    private Optional<String> webUrl = Optional.empty();

    @Option(
            names = "--public-url",
            paramLabel = "URL",
            description = "Where engineers and webhooks reach the cluster. Default: the coordinators' own URLs.")
    private Optional<String> publicUrl = Optional.empty();

    @Option(names = "--rotate-webhook-secret", description = "Replace the key that signs webhooks.")
    private boolean rotatesWebhookSecret;

    @Option(
            names = "--label",
            paramLabel = "NAME",
            description = "The label that queues a pull request. Default: mergeq.")
    private Optional<String> label = Optional.empty();

    @Option(
            names = "--poll-interval",
            paramLabel = "DURATION",
            converter = Converters.PositiveDuration.class,
            description = "The time between polls. Default: 10s for Gitea, 30s for GitHub.")
    private Optional<Duration> pollInterval = Optional.empty();

    @Option(names = "--merge-method", paramLabel = "METHOD", description = "merge or squash. Default: merge.")
    private Optional<String> mergeMethod = Optional.empty();

    @Option(names = "--committer", paramLabel = "'NAME <ADDRESS>'", description = "The committer of landed commits.")
    private Optional<String> committer = Optional.empty();

    @Option(names = "--signing-key", paramLabel = "FILE", description = "An SSH private key that signs landed commits.")
    private Optional<Path> signingKey = Optional.empty();

    @Option(
            names = "--oauth-client-id",
            paramLabel = "ID",
            description = "The OAuth application through which engineers sign in. Its redirect URI is PUBLIC_URL"
                    + SignInConfig.CALLBACK_PATH + ".")
    private Optional<String> oauthClientId = Optional.empty();

    @Option(names = "--oauth-secret-file", paramLabel = "FILE", description = "That application's client secret.")
    private Optional<Path> oauthSecretFile = Optional.empty();

    @Option(
            names = "--administrator-team",
            paramLabel = "ORGANIZATION/TEAM",
            description = "The team whose members sign in as administrators.")
    private Optional<String> administratorTeam = Optional.empty();

    @Mixin
    private CiOptions ci = new CiOptions();

    /** Returns {@code stored} with these options applied. A first connection takes its defaults from {@code otherHosts} on the same server. */
    RepositoryConfig applyOptions(
            CoordinatorConfig coordinator, RepositoryConfig stored, List<CodeHostConfig> otherHosts) {
        RepositoryConfig repository = stored.codeHost().isPresent() ? stored : inheritHost(stored, otherHosts);
        CodeHostConfig codeHost = createCodeHost(
                repository, coordinator.getHttpUrl(coordinator.peers().get(0)));
        Optional<CiConfig> ciConfig = ci.applyOptions(repository.ci(), codeHost);
        return repository
                .withCodeHost(codeHost, createLanding(repository, codeHost.type(), ciConfig))
                .withCi(ciConfig);
    }

    static CodeHostCredentials.AccessToken readToken(String flag, Path file) {
        return readSecret(flag, file, "the token", CodeHostCredentials.AccessToken::parse);
    }

    static <T> T readSecret(String flag, Path file, String secretName, Function<String, T> parser) {
        try {
            return parseFlag(
                            flag + " " + file + ": " + secretName,
                            Optional.of(
                                    Files.readString(file).replace("\uFEFF", "").strip()),
                            parser)
                    .orElseThrow();
        } catch (IOException e) {
            throw createUsageError(flag + " cannot be read: " + e);
        }
    }

    private RepositoryConfig inheritHost(RepositoryConfig repository, List<CodeHostConfig> otherHosts) {
        Matcher url =
                REPOSITORY_URL.matcher(webUrl.orElseGet(() -> PushAccessCheck.removeCredentials(repository.url())));
        return otherHosts.stream()
                .filter(other ->
                        url.matches() && url.group(1).equals(other.url().toString()))
                .findFirst()
                .map(other -> repository.withCodeHost(
                        other.inheritFor(url.group(2)),
                        repository.landing().withMergeMethod(LandingConfig.MergeMethod.MERGE)))
                .orElse(repository);
    }

    private CodeHostConfig createCodeHost(RepositoryConfig repository, URI firstCoordinatorUrl) {
        CodeHostConfig.Type hostType = parseFlag("HOST", type, CodeHostConfig.Type::parse)
                .or(() -> repository.codeHost().map(CodeHostConfig::type))
                .orElseThrow(() ->
                        createUsageError("this cluster has no code host yet; give HOST, which is gitea or github"));
        Optional<CodeHostConfig> stored = repository.codeHost().filter(host -> host.type() == hostType);
        Matcher url = REPOSITORY_URL.matcher(webUrl.or(() -> stored.map(host -> host.url() + "/" + host.repository()))
                .orElseGet(() -> PushAccessCheck.removeCredentials(repository.url())));
        if (!url.matches()) {
            throw createUsageError("--web-url is required in the form https://HOST/OWNER/NAME");
        }
        return new CodeHostConfig(
                hostType,
                parseFlag("--web-url", Optional.of(url.group(1)), CodeHostConfig::parseBaseUrl)
                        .orElseThrow(),
                parseFlag("the repository in --web-url", Optional.of(url.group(2)), CodeHostConfig::parseRepository)
                        .orElseThrow(),
                parseFlag("--label", label, CodeHostConfig::parseLabel)
                        .or(() -> stored.map(CodeHostConfig::label))
                        .orElse(CodeHostConfig.DEFAULT_LABEL),
                parseFlag("--public-url", publicUrl, CodeHostConfig::parseBaseUrl)
                        .or(() -> stored.map(CodeHostConfig::publicUrl))
                        .orElse(firstCoordinatorUrl),
                stored.filter(unused -> !rotatesWebhookSecret)
                        .map(CodeHostConfig::webhookSecret)
                        .orElseGet(Token::generate),
                pollInterval
                        .or(() -> stored.map(CodeHostConfig::pollInterval))
                        .orElse(hostType.getDefaultPollInterval()),
                findCredentials(hostType)
                        .or(() -> stored.map(CodeHostConfig::credentials))
                        .orElseThrow(() -> createCredentialsError(hostType)),
                createSignIn(stored.flatMap(CodeHostConfig::signIn)),
                chooseMode(repository));
    }

    private CodeHostConfig.Mode chooseMode(RepositoryConfig repository) {
        if (!shadow.orElse(repository.isShadow())) {
            return CodeHostConfig.Mode.LIVE;
        }
        if (repository.codeHost().isPresent() && !repository.isShadow()) {
            throw createUsageError(
                    "--shadow would leave the branch protected for a queue that lands nothing; run mergeq disconnect first");
        }
        return CodeHostConfig.Mode.SHADOW;
    }

    private Optional<SignInConfig> createSignIn(Optional<SignInConfig> stored) {
        Optional<String> clientId = parseFlag("--oauth-client-id", oauthClientId, Values::parseName)
                .or(() -> stored.map(SignInConfig::clientId));
        Optional<Token> secret = oauthSecretFile
                .map(file -> readToken("--oauth-secret-file", file).token())
                .or(() -> stored.map(SignInConfig::clientSecret));
        Optional<String> team = parseFlag("--administrator-team", administratorTeam, SignInConfig::parseTeam)
                .or(() -> stored.flatMap(SignInConfig::administratorTeam));
        if (clientId.isPresent() != secret.isPresent() || (team.isPresent() && clientId.isEmpty())) {
            throw createUsageError("sign-in needs both --oauth-client-id and --oauth-secret-file");
        }
        return clientId.map(id -> new SignInConfig(id, secret.orElseThrow(), team));
    }

    private Optional<CodeHostCredentials> findCredentials(CodeHostConfig.Type hostType) {
        boolean hasOtherHostsFlags = hostType == CodeHostConfig.Type.GITEA ? appId.isPresent() : tokenFile.isPresent();
        if (hasOtherHostsFlags || appId.isPresent() != appPrivateKey.isPresent()) {
            throw createCredentialsError(hostType);
        }
        return appId.<CodeHostCredentials>map(id -> new CodeHostCredentials.App(id, appPrivateKey.orElseThrow()))
                .or(() -> tokenFile.map(file -> readToken("--token-file", file)));
    }

    private LandingConfig createLanding(
            RepositoryConfig repository, CodeHostConfig.Type hostType, Optional<CiConfig> ciConfig) {
        if (signingKey.isPresent() && !Files.isRegularFile(signingKey.get())) {
            throw createUsageError("--signing-key " + signingKey.get() + " is not a file");
        }
        LandingConfig stored = repository.landing();
        return new LandingConfig(
                parseFlag("--merge-method", mergeMethod, LandingConfig.MergeMethod::parse)
                        .orElse(
                                repository.codeHost().isPresent()
                                        ? stored.mergeMethod()
                                        : LandingConfig.MergeMethod.MERGE),
                parseFlag("--committer", committer, LandingConfig::parseCommitter)
                        .orElse(stored.committer()),
                signingKey.or(stored::signingKey),
                stored.minPushInterval()
                        .or(() -> Optional.of(GitHubHost.MIN_PUSH_INTERVAL)
                                .filter(unused -> hostType == CodeHostConfig.Type.GITHUB)),
                chooseFenceRef(hostType, ciConfig));
    }

    /**
     * Only a branch can be protected, but Buildbot and Jenkins build every branch in spite of {@code [skip ci]}. GitHub does not
     * document whether its API shows other refs, on which every write to the host depends.
     */
    private static String chooseFenceRef(CodeHostConfig.Type hostType, Optional<CiConfig> ciConfig) {
        return hostType == CodeHostConfig.Type.GITEA
                        && ciConfig.filter(config -> !config.usesActions()).isPresent()
                ? LandingConfig.DEFAULT.fenceRef()
                : LandingConfig.FENCE_BRANCH_REF;
    }

    static <T> Optional<T> parseFlag(String name, Optional<String> text, Function<String, T> parser) {
        try {
            return text.map(parser);
        } catch (IllegalArgumentException e) {
            throw createUsageError(name + " " + e.getMessage());
        }
    }

    private static CommandException createCredentialsError(CodeHostConfig.Type hostType) {
        return createUsageError(hostType + " takes its credentials from "
                + (hostType == CodeHostConfig.Type.GITEA ? "--token-file" : "--app-id and --app-private-key"));
    }

    static CommandException createUsageError(String message) {
        return new CommandException(ExitStatus.USAGE_ERROR, message);
    }
}
