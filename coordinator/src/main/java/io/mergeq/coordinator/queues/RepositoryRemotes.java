package io.mergeq.coordinator.queues;

import io.mergeq.api.HealthProblem;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.config.ConfigException;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.core.model.QueueName;
import io.mergeq.replication.Remotes;
import java.io.IOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The git server and the code host of each repository, without which a leader lands nothing there. */
record RepositoryRemotes(QueueRegistry registry, ClusterHealth health) implements Remotes {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepositoryRemotes.class);
    private static final String GIT = "git";
    private static final String CODE_HOST = "code host";

    @Override
    public Set<String> listIds() {
        return streamRepositories().flatMap(RepositoryRemotes::streamIds).collect(Collectors.toSet());
    }

    @Override
    public Set<String> listSuspectedIds() {
        Set<String> hostProblemQueues = health.listProblems().stream()
                .filter(problem -> problem.kind() == HealthProblem.Kind.CODE_HOST_UNAVAILABLE)
                .map(problem -> Objects.requireNonNullElse(problem.queue(), QueueName.DEFAULT.value()))
                .collect(Collectors.toSet());
        Set<String> ids = new HashSet<>();
        for (ManagedQueue queue : registry.getQueues()) {
            QueueSummary summary = queue.getSummary();
            // The error of a landing may come from either. An idle queue among others is not worth the probes.
            if (summary.hasRemoteError()
                    && (summary.hasWork() || registry.getQueues().size() == 1)) {
                streamIds(queue.getRepository()).forEach(ids::add);
            } else if (hostProblemQueues.contains(summary.name().value())) {
                ids.add(formatId(CODE_HOST, queue.getRepository()));
            }
        }
        return ids;
    }

    @Override
    public boolean probeRemote(String id) {
        Optional<ManagedRepository> owner = streamRepositories()
                .filter(repository -> streamIds(repository).anyMatch(id::equals))
                .findFirst();
        if (owner.isEmpty()) {
            return false;
        }
        try {
            OpenRepository repository = owner.get().openRepository();
            if (id.startsWith(GIT)) {
                repository.getMirror().listRemoteRefs("HEAD");
            } else {
                repository.getCodeHost().orElseThrow().requireAvailability();
            }
            return true;
        } catch (IOException | ConfigException | CodeHostException e) {
            LOGGER.debug("The probe of the remote {} failed: {}", id, e.getMessage());
            return false;
        }
    }

    private Stream<ManagedRepository> streamRepositories() {
        return registry.getRepositories().stream()
                .filter(repository -> !repository.getQueues().isEmpty());
    }

    private static Stream<String> streamIds(ManagedRepository repository) {
        return (repository.getConfig().codeHost().isPresent() ? Stream.of(GIT, CODE_HOST) : Stream.of(GIT))
                .map(kind -> formatId(kind, repository));
    }

    private static String formatId(String kind, ManagedRepository repository) {
        return repository.getId().isEmpty() ? kind : kind + " " + repository.getId();
    }
}
