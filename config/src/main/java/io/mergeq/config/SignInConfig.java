package io.mergeq.config;

import java.util.Optional;

/**
 * The OAuth application through which engineers sign in.
 *
 * @param administratorTeam the team, as {@code ORGANIZATION/TEAM}, whose members are administrators
 */
public record SignInConfig(String clientId, Token clientSecret, Optional<String> administratorTeam) {
    /** Follows the public URL in the application's redirect URI. */
    public static final String CALLBACK_PATH = "/auth/callback";

    public static String parseTeam(String text) {
        if (!text.matches("[\\w.-]+/[\\w.-]+")) {
            throw new IllegalArgumentException("must have the form ORGANIZATION/TEAM, but was '" + text + "'");
        }
        return text;
    }

    static SignInConfig read(YamlSection section) {
        return new SignInConfig(
                section.requireValue("client_id", Values::parseName),
                section.requireValue("client_secret", Token::parse),
                section.findValue("administrator_team", SignInConfig::parseTeam));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("client_id", clientId)
                .putField("client_secret", clientSecret.value())
                .putFieldIfPresent("administrator_team", administratorTeam);
    }
}
