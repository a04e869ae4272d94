package io.mergeq.coordinator.queues;

import com.google.common.collect.Streams;
import io.mergeq.api.HealthProblem;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.ci.CiSetup;
import io.mergeq.config.ConfigException;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.replication.Remotes;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The git server, the code host and the CI of each repository, without which a leader lands nothing there. */
record RepositoryRemotes(QueueRegistry registry, ClusterHealth health) implements Remotes {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepositoryRemotes.class);
    private static final String GIT = "git";
    private static final String CODE_HOST = "code host";
    private static final String CI = "team CI";
    private static final Duration PUSH_TIMEOUT = Duration.ofSeconds(20);

    @Override
    public Set<String> listIds() {
        return streamRepositories().flatMap(RepositoryRemotes::streamIds).collect(Collectors.toSet());
    }

    @Override
    public Set<String> listSuspectedIds() {
        Set<String> hostProblemQueues = listQueues(HealthProblem.Kind.CODE_HOST_UNAVAILABLE);
        Set<String> ciProblemQueues = listQueues(HealthProblem.Kind.CI_RUN_STUCK);
        Set<String> ids = new HashSet<>();
        for (ManagedQueue queue : registry.getQueues()) {
            QueueSummary summary = queue.getSummary();
            // The error of a landing or of a run may come from any of them. An idle queue among others is not worth the
            // probes.
            if ((summary.hasRemoteError()
                            || ciProblemQueues.contains(summary.name().value()))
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
                probeGit(repository.getMirror(), repository.getConfig().isShadow());
            } else if (id.startsWith(CI)) {
                CiSetup.probeCi(
                        repository.getCodeHost().orElseThrow().getCi(),
                        repository.getConfig().ci().orElseThrow());
            } else {
                repository.getCodeHost().orElseThrow().requireAvailability();
            }
            return true;
        } catch (IOException | ConfigException | CodeHostException e) {
            LOGGER.debug("The probe of the remote {} failed: {}", id, e.getMessage());
            return false;
        }
    }

    /** Throws unless {@code mirror} can read its remote, and outside shadow mode also push to it. A dry run changes nothing. */
    static void probeGit(Mirror mirror, boolean isShadow) throws GitException {
        mirror.listRemoteRefs("HEAD");
        if (!isShadow) {
            mirror.pushRefs(List.of("--dry-run", ":refs/mergeq/push-access-check"), PUSH_TIMEOUT)
                    .requireSuccess();
        }
    }

    private Set<String> listQueues(HealthProblem.Kind kind) {
        return health.listProblems().stream()
                .filter(problem -> problem.kind() == kind)
                .map(problem -> Objects.requireNonNullElse(problem.queue(), QueueName.DEFAULT.value()))
                .collect(Collectors.toSet());
    }

    private Stream<ManagedRepository> streamRepositories() {
        return registry.getRepositories().stream()
                .filter(repository -> !repository.getQueues().isEmpty());
    }

    private static Stream<String> streamIds(ManagedRepository repository) {
        RepositoryConfig config = repository.getConfig();
        return Streams.concat(
                        Stream.of(GIT),
                        config.codeHost().map(host -> CODE_HOST).stream(),
                        config.ci().filter(CiSetup::canProbe).map(ci -> CI).stream())
                .map(kind -> formatId(kind, repository));
    }

    private static String formatId(String kind, ManagedRepository repository) {
        return repository.getId().isEmpty() ? kind : kind + " " + repository.getId();
    }
}
