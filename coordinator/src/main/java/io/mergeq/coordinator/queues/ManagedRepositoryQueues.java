package io.mergeq.coordinator.queues;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.reconciler.QueueEntry;
import io.mergeq.codehost.reconciler.RepositoryQueues;
import io.mergeq.config.ConfigException;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.pullrequests.PullRequestService;
import io.mergeq.coordinator.pullrequests.QueueEntries;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the reconciler the queues of {@code repository}.
 *
 * @param cluster the service that addresses no queue
 * @param host the client for the repository's default branch
 */
record ManagedRepositoryQueues(QueueService cluster, ManagedRepository repository, CodeHost host)
        implements RepositoryQueues {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManagedRepositoryQueues.class);

    /** A new leader would otherwise read the last pull requests of every idle queue. Those that still have the label are read anyway. */
    private static final Duration MAX_UNPUBLISHED_VERDICT_AGE = Duration.ofHours(1);

    /** Returns the queues of {@code repository} that have a branch, that of the default branch first. */
    static Stream<ManagedQueue> streamByPrecedence(ManagedRepository repository) {
        return repository.getQueues().stream()
                .filter(queue -> !queue.getSummary().settings().isPattern())
                .sorted(Comparator.comparing(
                        queue -> !queue.getSummary().settings().usesDefaultRefs()));
    }

    /** See {@link PullRequestQueue#isQueueBranch}. */
    static boolean isQueueBranch(ManagedRepository repository, CodeHost host, String branch) {
        return findQueue(repository, host, branch).isPresent() || matchesPattern(repository, branch);
    }

    @Override
    public String getIdPrefix() {
        String key = RepositoryUrls.computePathKey(repository.getId());
        return repository.getId().isEmpty()
                ? ""
                : key.substring(key.lastIndexOf('/') + 1).replaceAll("[^\\w.-]", "_") + "-";
    }

    @Override
    public boolean containsChange(ChangeId id) {
        return cluster.readState(view -> view.getCluster().findQueueOf(id) != null)
                        .join()
                || cluster.getHistory().findChange(id) != null;
    }

    @Override
    public Optional<String> findChangeQueue(ChangeId id) {
        return cluster.readState(view -> Optional.ofNullable(view.getCluster().findQueueOf(id))
                        .or(() -> findFinalQueue(view.getCluster(), id))
                        .filter(queue -> queue.getSettings().repository().equals(repository.getId()))
                        .map(queue -> queue.getName().value()))
                .join();
    }

    /** Adds the queue of a new branch that matches a pattern. The reconciler reads its pull requests again once it exists. */
    @Override
    public Optional<String> findBranchQueue(String branch) {
        Optional<String> name = findQueue(repository, host, branch)
                .map(queue -> queue.getSummary().name().value());
        if (name.isEmpty() && matchesPattern(repository, branch)) {
            try {
                repository.getWatcher().addMatchingQueues();
            } catch (IOException e) {
                throw new CodeHostException("cannot add the queue of branch " + branch + ": " + e.getMessage());
            }
        }
        return name;
    }

    @Override
    public String getDefaultBranch() {
        return host.getMainlineBranch();
    }

    @Override
    public boolean hasSeveralQueues() {
        return repository.getQueues().size() > 1;
    }

    @Override
    public Optional<String> findFallbackQueue() {
        return streamByPrecedence(repository)
                .filter(queue -> queue.findStartedServices()
                        .filter(services -> services.getGate().isOpen())
                        .isPresent())
                .findFirst()
                .map(queue -> queue.getSummary().name().value());
    }

    @Override
    public Optional<Destination> openQueue(String name) {
        for (ManagedQueue queue : repository.getQueues()) {
            if (queue.getSummary().name().value().equals(name)) {
                try {
                    QueueServices services = queue.useServices();
                    return services.getPullRequests()
                            .filter(unused -> services.getGate().isOpen())
                            .map(PullRequestService::getDestination);
                } catch (IOException | ConfigException e) {
                    LOGGER.debug("Cannot start the services of queue {}", name, e);
                }
            }
        }
        return Optional.empty();
    }

    @Override
    public ListMultimap<String, QueueEntry> listPendingEntries() {
        List<QueueName> names = listNames();
        List<QueueName> activeNames = names.size() == 1
                ? names
                : cluster.readState(view -> names.stream()
                                .flatMap(name ->
                                        Stream.ofNullable(view.getCluster().findQueue(name)))
                                .filter(queue -> queue.countPendingAndHeldChanges() > 0)
                                .map(QueueView::getName)
                                .toList())
                        .join();
        ListMultimap<String, QueueEntry> entries = ArrayListMultimap.create();
        activeNames.forEach(
                name -> entries.putAll(name.value(), new QueueEntries(cluster.forQueue(name)).listPendingEntries()));
        return entries;
    }

    @Override
    public ListMultimap<String, QueueEntry> listRecentVerdicts(int limit) {
        return listFinalEntries(
                limit, cluster.readState(QueueView::getTimeMs).join() - MAX_UNPUBLISHED_VERDICT_AGE.toMillis());
    }

    @Override
    public ListMultimap<String, QueueEntry> listFinalEntries(int limit) {
        return listFinalEntries(limit, 0);
    }

    /** {@code minTimeMs} applies only to the further queues. */
    private ListMultimap<String, QueueEntry> listFinalEntries(int limit, long minTimeMs) {
        ListMultimap<String, QueueEntry> entries = ArrayListMultimap.create();
        for (QueueName name : listNames()) {
            entries.putAll(
                    name.value(),
                    new QueueEntries(cluster.forQueue(name))
                            .listFinalEntries(limit, name.equals(QueueName.DEFAULT) ? 0 : minTimeMs));
        }
        return entries;
    }

    private List<QueueName> listNames() {
        return streamByPrecedence(repository)
                .map(queue -> queue.getSummary().name())
                .toList();
    }

    /** A queue that was added again does not have its predecessor's changes. */
    private Optional<QueueView> findFinalQueue(ClusterView view, ChangeId id) {
        return Optional.ofNullable(cluster.getHistory().findChange(id))
                .flatMap(change -> Optional.ofNullable(view.findQueue(change.queue()))
                        .filter(queue -> change.outcome().sequence() >= queue.getFirstSequence()));
    }

    private static Optional<ManagedQueue> findQueue(ManagedRepository repository, CodeHost host, String branch) {
        return repository.getQueues().stream()
                .filter(queue -> {
                    String own = queue.getSummary().settings().branch();
                    return branch.equals(own.isEmpty() ? host.getMainlineBranch() : own);
                })
                .findFirst();
    }

    private static boolean matchesPattern(ManagedRepository repository, String branch) {
        return QueueDefinitions.isSupportedBranch(branch)
                && repository.getQueues().stream()
                        .anyMatch(queue -> queue.getSummary().settings().matchBranch(branch) != null);
    }
}
