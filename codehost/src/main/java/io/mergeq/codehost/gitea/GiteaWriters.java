package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.codehost.Caches;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.RepositoryAccess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Decides whether the user who added a label may write code. Thread-safe.
 *
 * <p>No single request says so. The possible assignees include teams that can only read, and a user's reported permission omits
 * teams whose permissions are set by unit. Listing a team's members needs a membership of that team.
 */
final class GiteaWriters {
    private static final Duration PERMISSION_MAX_AGE = Duration.ofMinutes(1);
    private static final Duration MAX_CREATION_TIME = Duration.ofSeconds(2);
    private static final Set<String> WRITE_PERMISSIONS = Set.of("write", "admin", "owner");

    private final GiteaApi api;
    private final Supplier<Set<String>> assignees;

    /** A new team changes the assignees, so the teams are read again with each new set of them. */
    private final Cache<Set<String>, Teams> teamsByAssignees = CacheBuilder.newBuilder()
            .maximumSize(1)
            .expireAfterWrite(PERMISSION_MAX_AGE)
            .build();

    private final Cache<String, Boolean> knownWriters =
            CacheBuilder.newBuilder().expireAfterWrite(PERMISSION_MAX_AGE).build();
    private final Cache<Long, Boolean> eventsAfterCreation =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofDays(1)).build();

    /**
     * The teams of the repository.
     *
     * @param writers those that may write code by a permission for that unit
     * @param hasReaders whether there is any other team
     * @param hasLabellers whether one of the others may add labels. Gitea's web route lets a writer of issues label a
     *     pull request too
     */
    record Teams(List<JsonNode> writers, boolean hasReaders, boolean hasLabellers) {
        static Teams readTeams(GiteaApi api) {
            Map<Boolean, List<JsonNode>> groups =
                    listTeams(api).stream().collect(Collectors.partitioningBy(team -> canWriteUnit(team, "repo.code")));
            List<JsonNode> readers = groups.getOrDefault(false, List.of());
            return new Teams(
                    // A user's reported permission covers the other teams.
                    groups.getOrDefault(true, List.of()).stream()
                            .filter(team -> !WRITE_PERMISSIONS.contains(
                                    team.path("permission").asText()))
                            .toList(),
                    !readers.isEmpty(),
                    readers.stream()
                            .anyMatch(team -> canWriteUnit(team, "repo.pulls") || canWriteUnit(team, "repo.issues")));
        }

        private static List<JsonNode> listTeams(GiteaApi api) {
            try {
                return api.listPages("/teams");
            } catch (CodeHostException e) {
                // This status means that a user owns the repository.
                if (e.getHttpStatus() != 405) {
                    throw e;
                }
                return List.of();
            }
        }

        private static boolean canWriteUnit(JsonNode team, String unit) {
            return WRITE_PERMISSIONS.contains(team.path("units_map").path(unit).asText());
        }
    }

    GiteaWriters(GiteaApi api, Duration assigneesMaxAge) {
        this.api = api;
        this.assignees = Suppliers.memoizeWithExpiration(
                () -> api.listPages("/assignees").stream()
                        .map(user -> user.path("login").asText())
                        .collect(Collectors.toSet()),
                assigneesMaxAge);
    }

    Set<String> getAssignees() {
        return assignees.get();
    }

    /** Returns whether the user of {@code labelEvent}, which is in the {@code timeline} of {@code pull}, may write code. */
    boolean canWrite(JsonNode pull, GiteaTimeline timeline, JsonNode labelEvent) {
        String user = labelEvent.at("/user/login").asText();
        Set<String> names = assignees.get();
        if (!names.contains(user)) {
            // A site administrator can write without being a possible assignee.
            return RepositoryAccess.isAdministrator(api.repository, user);
        }
        Teams current = Caches.loadValue(teamsByAssignees, names, () -> Teams.readTeams(api));
        if (!current.hasReaders() || Caches.loadValue(knownWriters, user, () -> readPermission(user, current))) {
            return true;
        }
        // Unless such a team may add labels, a reader can add one only by creating a pull request with it.
        return !current.hasLabellers() && !current.writers().isEmpty() && followsCreation(pull, timeline, labelEvent);
    }

    /** Returns whether the account of {@code api} can list the members of {@code team}. */
    static boolean canListMembers(GiteaApi api, JsonNode team) {
        return api.server
                .findJson(formatMembersPath(team) + "?limit=1", /* absentStatus= */ 403)
                .isPresent();
    }

    private boolean followsCreation(JsonNode pull, GiteaTimeline timeline, JsonNode event) {
        if (!event.at("/user/login").equals(pull.at("/user/login"))
                || timeline.followsCreation(event)
                || GiteaTimeline.parseCreationTime(event)
                        .isAfter(GiteaTimeline.parseCreationTime(pull).plus(MAX_CREATION_TIME))) {
            // The preceding event may be a push, whose record Gitea later deletes.
            eventsAfterCreation.put(event.path("id").asLong(), true);
        }
        return eventsAfterCreation.getIfPresent(event.path("id").asLong()) != null;
    }

    private boolean readPermission(String user, Teams teams) {
        String name = JsonClient.encodeText(user);
        return WRITE_PERMISSIONS.contains(api.repository
                        .getJson("/collaborators/" + name + "/permission")
                        .path("permission")
                        .asText())
                || (teams.hasLabellers()
                        && teams.writers().stream()
                                .anyMatch(team -> api.server
                                        .findJson(formatMembersPath(team) + "/" + name, /* absentStatus= */ 403)
                                        .filter(member -> member.has("login"))
                                        .isPresent()));
    }

    private static String formatMembersPath(JsonNode team) {
        return "/teams/" + team.path("id").asLong() + "/members";
    }
}
