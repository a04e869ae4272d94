package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.codehost.Caches;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads what users and Apps may do. Thread-safe. */
final class GitHubActors {
    private static final Set<String> WRITE_PERMISSIONS = Set.of("WRITE", "MAINTAIN", "ADMIN");
    private static final Duration APP_MAX_AGE = Duration.ofHours(1);
    private static final Duration LOGO_MAX_AGE = Duration.ofMinutes(5);
    private static final Pattern APP_LOGO_URL = Pattern.compile("/in/(\\d{1,18})(\\?|$)");

    private final GitHubApi api;
    private final Cache<String, Boolean> writePermissions;
    private final Cache<String, Boolean> teamMemberships;
    private final Cache<String, JsonNode> appsBySlug =
            CacheBuilder.newBuilder().expireAfterWrite(APP_MAX_AGE).build();
    private final Cache<String, Optional<Long>> privateAppIdsByLogin =
            CacheBuilder.newBuilder().expireAfterWrite(LOGO_MAX_AGE).build();
    private final Cache<Long, JsonNode> appIdsBySuite =
            CacheBuilder.newBuilder().expireAfterAccess(APP_MAX_AGE).build();

    GitHubActors(GitHubApi api, Duration permissionMaxAge) {
        this.api = api;
        this.teamMemberships =
                CacheBuilder.newBuilder().expireAfterWrite(permissionMaxAge).build();
        this.writePermissions =
                CacheBuilder.newBuilder().expireAfterWrite(permissionMaxAge).build();
    }

    static boolean isApp(JsonNode actor) {
        return actor.path("__typename").asText().equals("Bot");
    }

    /** GitHub shows a deleted account as "ghost". An App can have the name of a user, so it gets the suffix of its account. */
    static String formatLogin(JsonNode actor) {
        return actor.path("login").asText("ghost") + (isApp(actor) ? "[bot]" : "");
    }

    /** Returns the App behind {@code actor}, or a missing node if it is private. */
    JsonNode readApp(JsonNode actor) {
        String slug = actor.path("login").asText();
        return Caches.loadValue(
                appsBySlug,
                slug,
                () -> api.server
                        .findJson("/apps/" + JsonClient.encodeText(slug), /* absentStatus= */ 403)
                        .orElse(MissingNode.getInstance()));
    }

    /** Returns the id of the App behind {@code actor}. That of a private App is only in the address of its logo, if it has one. */
    Optional<Long> findAppId(JsonNode actor) {
        JsonNode id = readApp(actor).path("id");
        if (id.isNumber()) {
            return Optional.of(id.asLong());
        }
        String login = formatLogin(actor);
        return Caches.loadValue(
                privateAppIdsByLogin,
                login,
                () -> api.server
                        .findJson("/users/" + JsonClient.encodeText(login), /* absentStatus= */ 403)
                        .map(account ->
                                APP_LOGO_URL.matcher(account.path("avatar_url").asText()))
                        .filter(Matcher::find)
                        .map(logo -> Long.valueOf(logo.group(1))));
    }

    /** Returns the id of the App that owns a check suite, or a missing node. Unlike GraphQL, the REST API names a private App. */
    JsonNode readSuiteAppId(long suiteId) {
        return readSuiteAppId(suiteId, () -> {});
    }

    /** {@code requestListener} is called before the request, unless the id is cached. */
    JsonNode readSuiteAppId(long suiteId, Runnable requestListener) {
        return Caches.loadValue(appIdsBySuite, suiteId, () -> {
            requestListener.run();
            return api.repository
                    .findJson("/check-suites/" + suiteId, /* absentStatus= */ 403)
                    .map(suite -> suite.at("/app/id"))
                    .orElse(MissingNode.getInstance());
        });
    }

    /**
     * Returns the logins of those {@code labellers} that may write. The role "triage" can add labels without that permission. An
     * App is no collaborator; a private one, whose permissions are hidden, was permitted to add labels by the repository's owner.
     */
    Set<String> collectWriters(List<JsonNode> labellers) {
        Set<String> writers = new HashSet<>();
        Map<String, String> usersByAlias = new HashMap<>();
        for (JsonNode actor : Set.copyOf(labellers)) {
            String login = formatLogin(actor);
            Boolean canWrite = isApp(actor)
                    ? Boolean.valueOf(canWriteContents(readApp(actor)))
                    : writePermissions.getIfPresent(login);
            if (canWrite == null) {
                usersByAlias.put("user" + usersByAlias.size(), login);
            } else if (canWrite) {
                writers.add(login);
            }
        }
        if (!usersByAlias.isEmpty()) {
            String selection = usersByAlias.keySet().stream()
                    .map(alias -> alias + ": collaborators(login: $" + alias + ", first: 1) { edges { permission } }")
                    .collect(Collectors.joining("\n"));
            JsonNode repository = api.queryRepository(selection, usersByAlias);
            usersByAlias.forEach((alias, user) -> {
                boolean canWrite = WRITE_PERMISSIONS.contains(
                        repository.path(alias).at("/edges/0/permission").asText());
                writePermissions.put(user, canWrite);
                if (canWrite) {
                    writers.add(user);
                }
            });
        }
        return writers;
    }

    boolean isWriter(String user) {
        return !collectWriters(List.of(Json.MAPPER.createObjectNode().put("login", user)))
                .isEmpty();
    }

    /** Returns false too if the App may not read the organization's members. {@code team} has the form ORGANIZATION/SLUG. */
    boolean isTeamMember(String team, String user) {
        String[] names = team.split("/", 2);
        String path = "/orgs/" + JsonClient.encodeText(names[0]) + "/teams/" + JsonClient.encodeText(names[1])
                + "/memberships/" + JsonClient.encodeText(user);
        return Caches.loadValue(
                teamMemberships,
                path,
                () -> api.server
                        .findJson(path, /* absentStatus= */ 403)
                        .filter(membership -> membership.path("state").asText().equals("active"))
                        .isPresent());
    }

    private static boolean canWriteContents(JsonNode app) {
        return app.isMissingNode() || app.at("/permissions/contents").asText().equals("write");
    }
}
