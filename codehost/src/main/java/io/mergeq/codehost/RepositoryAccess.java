package io.mergeq.codehost;

import java.util.Optional;
import java.util.Set;

/** Who may access a repository. Gitea and GitHub answer the same requests. */
public final class RepositoryAccess {
    private RepositoryAccess() {}

    public static boolean isAdministrator(JsonClient repository, String user) {
        return repository
                .findJson("/collaborators/" + JsonClient.encodeText(user) + "/permission")
                .filter(json -> Set.of("admin", "owner")
                        .contains(json.path("permission").asText()))
                .isPresent();
    }

    public static Optional<Long> findRepositoryId(JsonClient server, String name) {
        return server.findJson("/repos/" + name, /* absentStatus= */ 403)
                .map(repository -> Json.requireValue(repository, "/id").asLong());
    }

    public static boolean isPrivate(JsonClient repository) {
        return repository.getJson("").path("private").asBoolean();
    }
}
