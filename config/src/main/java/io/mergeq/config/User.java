package io.mergeq.config;

import java.util.List;
import java.util.Optional;

/**
 * A named client of the HTTP API.
 *
 * @param repositories what a submitter or a reporter may use: URLs, prefixes of URLs that end with {@code *}, or {@link #OWN_REPOSITORY}.
 *     An empty list grants nothing
 */
public record User(String name, Role role, TokenHash tokenHash, List<String> repositories) {
    /** Names the cluster's own repository, which is that of the default queue. */
    public static final String OWN_REPOSITORY = "default";

    public static final List<String> DEFAULT_REPOSITORIES = List.of(OWN_REPOSITORY);

    public User {
        repositories = List.copyOf(repositories);
    }

    public User(String name, Role role, TokenHash tokenHash) {
        this(name, role, tokenHash, DEFAULT_REPOSITORIES);
    }

    public static String parseRepository(String text) {
        boolean isUrl = text.startsWith("/") || text.matches("[^/]+:.*");
        if (!(isUrl || text.equals("*") || text.equals(OWN_REPOSITORY)) || text.matches(".*\\*.+")) {
            throw new IllegalArgumentException(
                    "must be 'default', '*', or a git URL or an absolute path that may end with *, but was '" + text
                            + "'");
        }
        return text;
    }

    static User read(YamlSection section) {
        List<String> repositories = section.hasField("repositories")
                ? section.findList("repositories", User::parseRepository)
                : DEFAULT_REPOSITORIES;
        return new User(
                section.requireValue("name", Values::parseName),
                section.requireValue("role", Role::parse),
                section.requireValue("token_sha256", TokenHash::parse),
                repositories);
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("name", name)
                .putField("role", role)
                .putField("token_sha256", tokenHash.hex())
                .putFieldIfPresent(
                        "repositories", Optional.of(repositories).filter(list -> !list.equals(DEFAULT_REPOSITORIES)));
    }
}
