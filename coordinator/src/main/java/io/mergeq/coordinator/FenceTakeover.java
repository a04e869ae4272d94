package io.mergeq.coordinator;

import io.mergeq.codehost.CodeHosts;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.landing.ForeignFences;
import io.mergeq.coordinator.pullrequests.GitCredentialRefresher;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.RemoteQuery;
import io.mergeq.git.landing.Fence;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;

/**
 * Frees the fences that other clusters hold in {@code repository}, with the credentials of the queue's own account. A code host lets
 * no operator push them.
 */
public record FenceTakeover(CoordinatorConfig config, RepositoryConfig repository) {
    /** Returns the refs of those fences. */
    public List<String> listForeignFences() throws IOException {
        return RemoteQuery.queryRemote(
                repository.url(),
                mirror -> List.copyOf(readForeignFences(mirror).keySet()));
    }

    /** Replaces each of them by a fence without an owner, which the next cluster takes, and returns their refs. */
    public List<String> releaseForeignFences(InstantSource clock) throws IOException {
        return RemoteQuery.queryRemote(repository.url(), mirror -> {
            Map<String, Fence> fences = readForeignFences(mirror);
            for (Map.Entry<String, Fence> entry : fences.entrySet()) {
                entry.getValue()
                        .releaseRef(mirror, entry.getKey(), clock.instant().getEpochSecond());
            }
            return List.copyOf(fences.keySet());
        });
    }

    private Map<String, Fence> readForeignFences(Mirror mirror) throws GitException {
        if (repository.codeHost().isPresent()) {
            try {
                GitCredentialRefresher.installCredentials(
                        CodeHosts.createClient(repository.codeHost().get(), repository.landing()), repository, mirror);
            } catch (IOException e) {
                throw new GitException("cannot store the code host's credentials: " + e.getMessage());
            }
        }
        return ForeignFences.readForeignFences(mirror, CoordinatorConfig.getLineage(config.clusterId()));
    }
}
