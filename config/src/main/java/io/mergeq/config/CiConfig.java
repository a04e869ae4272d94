package io.mergeq.config;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The CI that builds a repository's pushed branches and reports to its code host.
 *
 * @param checks the checks that every build must pass, sorted. The repository's required jobs can name others
 * @param reporter the only source whose results count
 * @param timeout the time after a check's start at which the CI itself stops it. Without one, no slot is released by time
 * @param startTimeout the time after which a run that has not started is reported as a problem
 * @param failsFast whether the CI, once a check has failed or was cancelled, starts no check that has not reported
 * @param cancellation how to stop a run of a CI other than Actions
 */
public record CiConfig(
        List<String> checks,
        Reporter reporter,
        Optional<Duration> timeout,
        Duration startTimeout,
        boolean failsFast,
        Optional<CiCancellation> cancellation) {
    public static final Duration DEFAULT_START_TIMEOUT = Duration.ofMinutes(5);

    /** The status that mergeq itself sets on pull requests. */
    private static final String OWN_CHECK = "mergeq";

    /** Who reports the checks. */
    public sealed interface Reporter {}

    /** An account that posts commit statuses. */
    public record Account(String login) implements Reporter {
        public static Account parse(String text) {
            if (!text.matches("[\\w.-]{1,100}(\\[bot])?")) {
                throw new IllegalArgumentException("must be the name of an account, but was '" + text + "'");
            }
            return new Account(text);
        }

        @Override
        public String toString() {
            return "account " + login;
        }
    }

    /** A GitHub App that creates check runs. */
    public record App(int id) implements Reporter {
        @Override
        public String toString() {
            return "App " + id;
        }
    }

    /** GitHub Actions or Gitea Actions. */
    public record Actions() implements Reporter {
        @Override
        public String toString() {
            return "Actions";
        }
    }

    /** Creates the settings of a CI that needs no others. */
    public CiConfig(List<String> checks, Reporter reporter) {
        this(checks, reporter, Optional.empty(), DEFAULT_START_TIMEOUT, /* failsFast= */ false, Optional.empty());
    }

    public CiConfig {
        checks = List.copyOf(new TreeSet<>(checks));
        if (reporter instanceof Actions && cancellation.isPresent()) {
            throw new IllegalArgumentException(
                    "a cancellation request needs the CI's account or App; without them, the CI is Actions");
        }
    }

    public boolean usesActions() {
        return reporter instanceof Actions;
    }

    public CiConfig withCancellation(CiCancellation newCancellation) {
        return new CiConfig(checks, reporter, timeout, startTimeout, failsFast, Optional.of(newCancellation));
    }

    /** Parses the name of a commit status, a check run or a job of Actions. */
    public static String parseCheck(String text) {
        if (!text.matches("[^\\p{Cntrl}]{1,255}") || !text.equals(text.strip())) {
            throw new IllegalArgumentException(
                    "must be 1 to 255 characters on one line, without surrounding spaces, but was '" + text + "'");
        } else if (text.equals(OWN_CHECK)) {
            throw new IllegalArgumentException("must not be '" + OWN_CHECK + "', which is mergeq's own status");
        }
        return text;
    }

    /** Throws an {@link IllegalArgumentException} unless this CI can report to {@code codeHost}. */
    public void validateCodeHost(CodeHostConfig codeHost) {
        if (reporter instanceof App && codeHost.type() != CodeHostConfig.Type.GITHUB) {
            throw new IllegalArgumentException("only GitHub has Apps; name the CI's account instead");
        } else if (codeHost.isShadow()) {
            throw new IllegalArgumentException("shadow mode pushes no branch, so it cannot use the team's CI");
        }
    }

    static CiConfig read(YamlSection section) {
        Optional<Reporter> account = section.findValue("account", Account::parse);
        Optional<Reporter> app = section.findValue("app_id", text -> new App(Values.parsePositiveInt(text)));
        if (account.isPresent() && app.isPresent()) {
            throw section.createFieldError("app_id", "must not be set together with account");
        }
        return new CiConfig(
                section.findList("checks", CiConfig::parseCheck),
                account.or(() -> app).orElseGet(Actions::new),
                section.findValue("timeout", Values::parseDuration),
                section.findValue("start_timeout", Values::parseDuration).orElse(DEFAULT_START_TIMEOUT),
                section.findValue("fail_fast", Values::parseBoolean).orElse(false),
                CiCancellation.readFields(section));
    }

    YamlDocument toYaml() {
        YamlDocument document = new YamlDocument().putField("checks", checks);
        if (reporter instanceof Account account) {
            document.putField("account", account.login());
        } else if (reporter instanceof App app) {
            document.putField("app_id", app.id());
        }
        document.putFieldIfPresent("timeout", timeout).putField("start_timeout", startTimeout);
        if (failsFast) {
            document.putField("fail_fast", true);
        }
        cancellation.ifPresent(present -> CiCancellation.writeFields(present, document));
        return document;
    }
}
