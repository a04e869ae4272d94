package io.mergeq.config;

/** A named client of the HTTP API. */
public record User(String name, Role role, TokenHash tokenHash) {
    static User read(YamlSection section) {
        return new User(
                section.requireValue("name", Values::parseName),
                section.requireValue("role", Role::parse),
                section.requireValue("token_sha256", TokenHash::parse));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("name", name)
                .putField("role", role)
                .putField("token_sha256", tokenHash.hex());
    }
}
