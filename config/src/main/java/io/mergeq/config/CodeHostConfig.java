package io.mergeq.config;

import java.net.URI;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The code host whose pull requests a cluster lands.
 *
 * @param url the root of the host's web interface, without a trailing slash
 * @param repository the repository as {@code OWNER/NAME}
 * @param label the label that puts a pull request into the queue
 * @param publicUrl the URL under which engineers and the code host reach the cluster, without a trailing slash
 */
public record CodeHostConfig(
        Type type,
        URI url,
        String repository,
        String label,
        URI publicUrl,
        Token webhookSecret,
        Duration pollInterval,
        CodeHostCredentials credentials,
        Optional<SignInConfig> signIn,
        Mode mode) {
    public static final String DEFAULT_LABEL = "mergeq";

    private static final Pattern REPOSITORY = Pattern.compile("\\w[\\w.-]*/[\\w.-]+");

    /** The supported products. */
    public enum Type {
        GITEA(Duration.ofSeconds(10)),
        GITHUB(Duration.ofSeconds(30));

        private final Duration defaultPollInterval;

        Type(Duration defaultPollInterval) {
            this.defaultPollInterval = defaultPollInterval;
        }

        public static Type parse(String text) {
            return Values.parseChoice(text, values());
        }

        public Duration getDefaultPollInterval() {
            return defaultPollInterval;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What the cluster does on the host. */
    public enum Mode {
        /** It lands labelled pull requests. */
        LIVE,
        /** It builds what others merge, and writes nothing. */
        SHADOW;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public boolean isShadow() {
        return mode == Mode.SHADOW;
    }

    public CodeHostConfig withCredentials(CodeHostCredentials newCredentials) {
        return new CodeHostConfig(
                type, url, repository, label, publicUrl, webhookSecret, pollInterval, newCredentials, signIn, mode);
    }

    public CodeHostConfig withWebhookSecret(Token newSecret) {
        return new CodeHostConfig(
                type, url, repository, label, publicUrl, newSecret, pollInterval, credentials, signIn, mode);
    }

    /** Returns the settings of {@code otherRepository} on the same host. A GitHub App has one webhook for all its repositories. */
    public CodeHostConfig inheritFor(String otherRepository) {
        Token secret = type == Type.GITHUB ? webhookSecret : Token.generate();
        return new CodeHostConfig(
                type,
                url,
                otherRepository,
                label,
                publicUrl,
                secret,
                pollInterval,
                credentials,
                Optional.empty(),
                Mode.LIVE);
    }

    CodeHostConfig withPublicUrl(URI newUrl) {
        return new CodeHostConfig(
                type, url, repository, label, newUrl, webhookSecret, pollInterval, credentials, signIn, mode);
    }

    /** Returns the root of the REST API, without a trailing slash. */
    public URI getApiUrl() {
        if (type == Type.GITEA) {
            return URI.create(url + "/api/v1");
        }
        boolean hostedByGitHub =
                url.getHost().equals("github.com") || url.getHost().endsWith(".ghe.com");
        return URI.create(hostedByGitHub ? "https://api." + url.getHost() : url + "/api/v3");
    }

    public String getRepositoryApiUrl() {
        return getApiUrl() + "/repos/" + repository;
    }

    /** Parses a URL to which secrets may be sent, and removes its trailing slashes. */
    public static URI parseBaseUrl(String text) {
        if (!text.matches("https?://[^@?#\\s]+")) {
            throw new IllegalArgumentException("must have the form https://HOST[:PORT][/PATH], without credentials");
        }
        URI url = URI.create(text.replaceFirst("/+$", ""));
        if (url.getHost() == null || (url.getScheme().equals("http") && !HostPort.isLoopback(url.getHost()))) {
            throw new IllegalArgumentException(
                    "must be an https URL unless its host is a loopback address, but was '" + text + "'");
        }
        return url;
    }

    public static String parseRepository(String text) {
        if (!REPOSITORY.matcher(text).matches()) {
            throw new IllegalArgumentException("must have the form OWNER/NAME, but was '" + text + "'");
        }
        return text;
    }

    /** Returns the label that makes a pull request urgent, for a queue with {@code label}. */
    public static String formatUrgentLabel(String label) {
        return label + "-urgent";
    }

    /** Returns the label that gives a pull request low priority, for a queue with {@code label}. */
    public static String formatLowPriorityLabel(String label) {
        return label + "-low";
    }

    /** Parses a label's name. Gitea's filter by label splits names at commas. */
    public static String parseLabel(String text) {
        if (!text.matches("[^,\\p{Cntrl}]{1,50}") || !text.equals(text.strip())) {
            throw new IllegalArgumentException(
                    "must be 1 to 50 characters without commas or surrounding spaces, but was '" + text + "'");
        }
        return text;
    }

    static CodeHostConfig read(YamlSection section) {
        Type type = section.requireValue("type", Type::parse);
        return new CodeHostConfig(
                type,
                section.requireValue("url", CodeHostConfig::parseBaseUrl),
                section.requireValue("repository", CodeHostConfig::parseRepository),
                section.findValue("label", CodeHostConfig::parseLabel).orElse(DEFAULT_LABEL),
                section.requireValue("public_url", CodeHostConfig::parseBaseUrl),
                section.requireValue("webhook_secret", Token::parse),
                section.findValue("poll_interval", Values::parseDuration).orElse(type.getDefaultPollInterval()),
                CodeHostCredentials.read(section, type),
                section.findSection("sign_in", SignInConfig::read),
                section.findValue("mode", text -> Values.parseChoice(text, Mode.values()))
                        .orElse(Mode.LIVE));
    }

    YamlDocument toYaml() {
        YamlDocument document = new YamlDocument()
                .putField("type", type)
                .putField("url", url)
                .putField("repository", repository)
                .putField("label", label)
                .putField("public_url", publicUrl)
                .putField("webhook_secret", webhookSecret.value())
                .putField("poll_interval", pollInterval)
                .putFieldIfPresent("sign_in", signIn.map(SignInConfig::toYaml))
                .putFieldIfPresent("mode", Optional.of(mode).filter(Mode.SHADOW::equals));
        return credentials instanceof CodeHostCredentials.App app
                ? document.putField("app_id", app.id()).putField("app_private_key", app.privateKeyFile())
                : document.putField(
                        "token",
                        ((CodeHostCredentials.AccessToken) credentials).token().value());
    }
}
