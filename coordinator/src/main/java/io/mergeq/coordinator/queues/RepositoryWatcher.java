package io.mergeq.coordinator.queues;

import com.google.common.collect.Comparators;
import io.mergeq.config.ConfigException;
import io.mergeq.coordinator.landing.LandingCheck;
import io.mergeq.coordinator.pullrequests.QueueEntries;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.RefListing;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, lists one repository's refs for all of its queues, so that none of them polls the remote. */
final class RepositoryWatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepositoryWatcher.class);

    /** Over HTTP a listing takes two requests. A submission and a landing read the remote themselves, so only the status waits for this. */
    static final Duration IDLE_INTERVAL = Duration.ofMinutes(2);

    /** With many busy repositories, their listings together take about a tenth of a core. */
    private static final Duration INTERVAL_PER_BUSY_REPOSITORY = Duration.ofMillis(100);

    /** Beyond this, the request names whole namespaces instead of each queue's refs. */
    private static final int MAX_PREFIX_COUNT = 200;

    private final NodeContext node;
    private final ManagedRepository repository;
    private final PatternExpander patterns;
    private final DeletedBranches deletedBranches = new DeletedBranches();
    private final TaskGroup tasks;
    private final TaskGroup.Task task;

    /** Empty while the repository is idle. */
    private volatile Optional<Duration> busyInterval = Optional.empty();

    private boolean wasLeader;
    private Set<QueueName> knownPatterns = Set.of();

    RepositoryWatcher(NodeContext node, ManagedRepository repository) {
        this.node = node;
        this.repository = repository;
        this.patterns = new PatternExpander(node.cluster());
        this.tasks = node.threads().createGroup(node.threads().createStepExecutor());
        this.task = tasks.createTask(TaskGroup.Scope.ANY_NODE, this::runListing);
    }

    /** Sets the time of the next listing. Calls must not overlap. */
    void updateState(boolean isLeader, boolean isBusy, int busyRepositoryCount) {
        // A shadow queue follows the code host instead.
        tasks.setState(!repository.getConfig().isShadow(), isLeader);
        busyInterval = isBusy ? Optional.of(computeBusyInterval(busyRepositoryCount)) : Optional.empty();
        Set<QueueName> currentPatterns = listSummaries().stream()
                .filter(queue -> queue.settings().isPattern())
                .map(QueueSummary::name)
                .collect(Collectors.toSet());
        if (isLeader && wasLeader && !knownPatterns.containsAll(currentPatterns)) {
            task.requestStep(0);
        } else if (isLeader && isBusy) {
            task.requestStep(busyInterval.orElseThrow().toMillis());
        } else if (isLeader && !wasLeader) {
            // A new leader spreads its listings, which would otherwise compete with its first landings.
            task.requestStep(
                    ThreadLocalRandom.current().nextLong(getIdleInterval().toMillis()));
        } else if (isLeader) {
            // This node may have lost and regained the leadership between two calls.
            task.requestStep(getIdleInterval().toMillis());
        }
        wasLeader = isLeader;
        knownPatterns = currentPatterns;
    }

    /** Adds the queues of new branches now, on any coordinator. */
    void addMatchingQueues() throws IOException {
        List<QueueSummary> queues = listSummaries();
        patterns.addQueues(queues, readListing());
    }

    /** Returns whether {@code branch} exists, and a pattern that matches it gives it a queue. It is false if the remote does not answer. */
    boolean containsBranch(String branch) {
        Set<String> usedBranches =
                listSummaries().stream().map(queue -> queue.settings().branch()).collect(Collectors.toSet());
        return tryReadListing()
                .filter(listing -> listing.listBranches().contains(branch)
                        && PatternExpander.isEligibleBranch(branch, usedBranches, listing))
                .isPresent();
    }

    void stopListings() {
        tasks.close();
    }

    /** The polls of a code host take half of a repository's one request a minute. */
    private Duration getIdleInterval() {
        return IDLE_INTERVAL.multipliedBy(repository.getConfig().codeHost().isPresent() ? 2 : 1);
    }

    private Duration computeBusyInterval(int busyRepositoryCount) {
        Duration interval = repository.getQueues().stream()
                .flatMap(queue -> queue.findStartedServices().stream())
                .map(QueueServices::getListingInterval)
                .max(Comparator.naturalOrder())
                .orElse(LandingCheck.NONE.getIdleFetchInterval());
        return Comparators.max(interval, INTERVAL_PER_BUSY_REPOSITORY.multipliedBy(busyRepositoryCount));
    }

    private long runListing() {
        if (!node.cluster().getNodeStatus().isLeader()) {
            return TaskGroup.NO_DELAY_SET;
        }
        // The listing covers only the queues that exist before it.
        List<ManagedQueue> queues = repository.getQueues();
        List<QueueSummary> summaries =
                queues.stream().map(ManagedQueue::getSummary).toList();
        Optional<RefListing> listing = tryReadListing();
        queues.stream()
                .filter(queue -> !queue.getSummary().settings().isPattern())
                .forEach(queue -> queue.observeListing(listing));
        listing.ifPresent(present -> {
            patterns.addQueues(summaries, present);
            List<QueueSummary> deletedQueues = deletedBranches.observeListing(
                    summaries, present, repository.getConfig().landing().fenceRef());
            patterns.removeQueues(deletedQueues);
            deletedQueues.stream().filter(QueueSummary::hasWork).forEach(this::withdrawPullRequests);
        });
        return busyInterval.orElse(getIdleInterval()).toMillis();
    }

    /** The reconciler cannot do this, because it needs the branch's rules and its tip. The next listing repeats a failed attempt. */
    private void withdrawPullRequests(QueueSummary queue) {
        try {
            new QueueEntries(node.cluster().forQueue(queue.name()))
                    .withdrawEntries("the branch " + queue.settings().branch() + " was deleted");
        } catch (RuntimeException e) {
            LOGGER.debug("Cannot withdraw the pull requests of queue {}", queue.name(), e);
        }
    }

    private Optional<RefListing> tryReadListing() {
        try {
            return Optional.of(readListing());
        } catch (IOException | ConfigException e) {
            LOGGER.debug("Cannot list the refs of a repository", e);
            return Optional.empty();
        }
    }

    private RefListing readListing() throws IOException {
        Set<String> prefixes = new TreeSet<>();
        for (ManagedQueue queue : repository.getQueues()) {
            String ref = queue.getRefs().getRemoteRef();
            if (queue.getSummary().settings().isPattern()) {
                prefixes.add(ref.substring(0, ref.indexOf('*')));
            } else {
                Collections.addAll(prefixes, ref, queue.getFenceRef());
            }
        }
        return RefListing.readListing(
                repository.openRepository().getMirror(),
                prefixes.size() > MAX_PREFIX_COUNT ? List.of(QueueRefs.BRANCH_PREFIX, "refs/mergeq/") : prefixes);
    }

    private List<QueueSummary> listSummaries() {
        return repository.getQueues().stream().map(ManagedQueue::getSummary).toList();
    }
}
