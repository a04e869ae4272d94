package io.mergeq.coordinator.ci;

import io.mergeq.api.HealthProblem;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.tasks.SharedThreads;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.ClusterView;
import io.mergeq.git.Git;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps a new epoch from funding builds while the team's CI may execute runs that no queue will adopt, because the entries that added their
 * queue are lost. Those runs have no queue that could hold their slots. Thread-safe.
 */
public final class LostRunCheck {
    private static final long CHECK_INTERVAL_MS = 5_000;

    /** Reads a repository that has a CI. It blocks. */
    interface RunReader {
        /** Returns the names of the branches whose runs the CI has not reported as ended. */
        List<String> listOpenBranches(RepositoryConfig repository) throws IOException;
    }

    /**
     * What the check needs of the replicated state.
     *
     * @param adoptingRepositories those with a queue that has charged the branches of lost queues, or keeps the cluster waiting for that
     */
    record Epoch(long number, List<String> adoptingRepositories) {
        /** Returns nothing once the cluster no longer waits for the builds of the previous epoch. */
        static Optional<Epoch> findStartingEpoch(ClusterView cluster) {
            if (cluster.getLedger().findSession(SessionId.PREVIOUS_EPOCH) == null) {
                return Optional.empty();
            }
            return Optional.of(new Epoch(
                    cluster.getEpoch(),
                    cluster.getQueues().stream()
                            .filter(queue -> queue.getLedger().getCi().adoption() != CiLedger.Adoption.PENDING)
                            .map(queue -> queue.getSettings().repository())
                            .distinct()
                            .toList()));
        }
    }

    private final Supplier<List<RepositoryConfig>> repositories;
    private final Function<String, RepositoryConfig> configsByRepository;
    private final RunReader reader;
    private volatile long clearedEpoch = Long.MIN_VALUE;
    private volatile Optional<String> problem = Optional.empty();

    /** {@code repositories} supplies all configured ones, and {@code configsByRepository} finds that of a queue's settings. */
    LostRunCheck(
            Supplier<List<RepositoryConfig>> repositories,
            Function<String, RepositoryConfig> configsByRepository,
            RunReader reader) {
        this.repositories = repositories;
        this.configsByRepository = configsByRepository;
        this.reader = reader;
    }

    /** Creates the check of the repositories in {@code catalog}. */
    public LostRunCheck(RepositoryCatalog catalog) {
        this(
                () -> Stream.concat(Stream.of(catalog.getConfig("")), catalog.listConfigs().stream())
                        .toList(),
                catalog::getConfig,
                new GitRunReader(new CodeHosts()));
    }

    /** Runs the check whenever this node leads an epoch that is starting, until the returned group is closed. */
    public TaskGroup start(QueueService cluster, ClusterHealth health, SharedThreads threads) {
        health.addCheck(HealthProblem.Kind.CI_RUN_STUCK, this::findProblem);
        TaskGroup tasks = threads.createGroup(threads.createStepExecutor());
        tasks.setState(/* active= */ true, /* leads= */ false);
        tasks.repeatAction(
                TaskGroup.Scope.ANY_NODE,
                CHECK_INTERVAL_MS,
                () -> runCheck(
                        cluster.getNodeStatus().isLeader()
                                        && !listCiRepositories().isEmpty()
                                ? cluster.readCopy((view, submissions) -> Epoch.findStartingEpoch(view.getCluster()))
                                        .join()
                                : Optional.empty()));
        return tasks;
    }

    /** Returns whether the builds of the epoch before {@code epoch} may count as ended once their leases have. It does not block. */
    public boolean isCleared(long epoch) {
        return clearedEpoch == epoch || listCiRepositories().isEmpty();
    }

    Optional<String> findProblem() {
        return problem;
    }

    /** Reads the repositories that no queue covers in {@code epoch}, which is empty unless this node leads one that is starting. */
    void runCheck(Optional<Epoch> epoch) {
        problem = epoch.flatMap(this::findOpenRuns);
        clearedEpoch =
                epoch.filter(unused -> problem.isEmpty()).map(Epoch::number).orElse(Long.MIN_VALUE);
    }

    private Optional<String> findOpenRuns(Epoch epoch) {
        List<String> adoptingUrls = epoch.adoptingRepositories().stream()
                .map(repository -> configsByRepository.apply(repository).url())
                .toList();
        return listCiRepositories().stream()
                .filter(repository -> !adoptingUrls.contains(repository.url()))
                .flatMap(repository -> describeOpenRuns(repository)
                        .map(cause -> "no build starts, because no queue has charged the runs of "
                                + Git.redactCredentials(repository.url()) + " to the budget, and " + cause
                                + ". Repeat 'mergeq connect --repository' for it. If your CI will not execute them, delete its branches "
                                + CiBranch.NAME_PREFIX + "*, or its file in repositories/")
                        .stream())
                .findFirst();
    }

    private Optional<String> describeOpenRuns(RepositoryConfig repository) {
        try {
            return reader.listOpenBranches(repository).stream()
                    .findFirst()
                    .map(branch -> "that of " + branch + " has not ended");
        } catch (IOException | RuntimeException e) {
            return Optional.of("they cannot be read: " + e.getMessage());
        }
    }

    private List<RepositoryConfig> listCiRepositories() {
        return repositories.get().stream()
                .filter(repository -> repository.ci().isPresent())
                .toList();
    }
}
