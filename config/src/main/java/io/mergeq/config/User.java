package io.mergeq.config;

/** A named client of the HTTP API. */
public record User(String name, Role role, TokenHash tokenHash) {
    static User read(YamlSection section) {
        return new User(
                section.require("name", Values::parseName),
                section.require("role", Role::parse),
                section.require("token_sha256", TokenHash::parse));
    }

    YamlDocument toYaml() {
        return new YamlDocument().put("name", name).put("role", role).put("token_sha256", tokenHash.hex());
    }
}
