package io.mergeq.codehost.reconciler;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.RateLimiter;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes each pull request to the {@link Reconciler}s of its repository's queues: first to that of its latest attempt, and then to that
 * of its base branch. Attempts are numbered across these queues, so a pull request is pending in at most one, whatever its base does.
 * Thread-safe for distinct pull requests.
 */
final class PullRequestRouter {
    private static final int MAX_CACHE_SIZE = 50_000;

    private final RepositoryQueues queues;
    private final CodeHostConfig config;
    private final RateLimiter submissionLimiter;
    private final Admissions admissions;
    private final StackDestinations stackDestinations;
    private final Map<String, Reconciler> reconcilersByQueue = new ConcurrentHashMap<>();
    private final Cache<Long, String> queuesByNumber =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHE_SIZE).build();
    private final Cache<String, String> queuesByLandedBranch =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHE_SIZE).build();

    private final Map<String, String> settingsVersionsByQueue = new HashMap<>();
    private long ruleEditCount;

    PullRequestRouter(
            RepositoryQueues queues, CodeHostConfig config, double submissionsPerSecond, Admissions admissions) {
        this.admissions = admissions;
        this.queues = queues;
        this.stackDestinations = new StackDestinations(queues);
        this.config = config;
        this.submissionLimiter = RateLimiter.create(submissionsPerSecond);
    }

    /** Returns the queue with whose rules pull request {@code number} is best read, because it was there last. */
    Optional<String> findLikelyQueue(long number) {
        return Optional.ofNullable(queuesByNumber.getIfPresent(number)).or(queues::findFallbackQueue);
    }

    /** Follows a failed read of pull request {@code number}, because the rules of a deleted branch stay unreadable. */
    void forgetLikelyQueue(long number) {
        queuesByNumber.invalidate(number);
    }

    /** Remembers where the pull request of {@code entry} is, and where those that are stacked on it belong. */
    void recordEntry(String queue, QueueEntry entry) {
        queuesByNumber.put(entry.origin().number(), queue);
        if (entry.isLanded() && entry.origin().headBranch() != null) {
            queuesByLandedBranch.put(entry.origin().headBranch(), queue);
        }
    }

    /** Returns nothing while the queue {@code name} may not write to the code host, or no longer exists. */
    Optional<Reconciler> findReconciler(String name) {
        Optional<RepositoryQueues.Destination> destination = queues.openQueue(name);
        if (destination.isEmpty()) {
            queuesByNumber.asMap().values().removeIf(name::equals);
            queuesByLandedBranch.asMap().values().removeIf(name::equals);
            reconcilersByQueue.remove(name);
            return Optional.empty();
        }
        return Optional.ofNullable(reconcilersByQueue.compute(
                name,
                (unused, known) -> known != null && known.getDestination().equals(destination.get())
                        ? known
                        : new Reconciler(
                                queues,
                                name,
                                destination.get(),
                                config,
                                submissionLimiter,
                                admissions,
                                stackDestinations)));
    }

    /** Reconciles pull request {@code number}. {@code pullRequest} is what {@code reader} has recently read, or null if it does not exist. */
    Reconciler.Outcome reconcilePullRequest(long number, @Nullable PullRequest pullRequest, Reconciler reader) {
        Reconciler.Outcome outcome = routePullRequest(number, pullRequest, reader);
        if (outcome != Reconciler.Outcome.ANALYZING && outcome != Reconciler.Outcome.INCOMPLETE) {
            admissions.endAdmission(number);
        }
        return outcome;
    }

    private Reconciler.Outcome routePullRequest(long number, @Nullable PullRequest pullRequest, Reconciler reader) {
        int attempt = 1;
        while (queues.containsChange(createId(number, attempt))) {
            attempt++;
        }
        // Another repository with the same name, or a queue that has been removed, may have taken an id.
        Iterator<Attempt> attempts = IntStream.iterate(attempt - 1, index -> index > 0, index -> index - 1)
                .mapToObj(index -> createId(number, index))
                .flatMap(id -> queues.findChangeQueue(id).map(queue -> new Attempt(queue, id)).stream())
                .limit(2)
                .toList()
                .iterator();
        Attempt latest = Iterators.getNext(attempts, null);
        Attempt previous = Iterators.getNext(attempts, null);
        PullRequest current = pullRequest;
        Reconciler currentReader = reader;
        if (latest != null) {
            Reconciler owner = findReconciler(latest.queue()).orElse(null);
            if (owner == null) {
                return Reconciler.Outcome.INCOMPLETE;
            }
            Optional<QueueEntry> entry = owner.findEntry(latest.id());
            // The branch of a queue that the pull request has left may have been deleted, and then has no rules.
            if (entry.filter(QueueEntry::isPending).isPresent() || !targetsOtherQueue(current, latest.queue())) {
                current = owner.applyOwnRules(number, current, currentReader);
                currentReader = owner;
            }
            entry.ifPresent(present -> recordEntry(latest.queue(), present));
            Optional<Reconciler.Outcome> outcome =
                    owner.settleAttempt(current, latest.id(), previous == null ? null : previous.id());
            if (outcome.isPresent()) {
                return outcome.get();
            }
        }
        if (current == null) {
            return Reconciler.Outcome.FINISHED;
        }
        String queue = current.labelEvent() == null
                ? null
                : findDestination(current.base()).orElse(null);
        Reconciler destination =
                queue == null ? currentReader : findReconciler(queue).orElse(null);
        if (destination == null) {
            return Reconciler.Outcome.INCOMPLETE;
        }
        if (queue != null) {
            queuesByNumber.put(number, queue);
        }
        current = destination.applyOwnRules(number, current, currentReader);
        return current == null
                ? Reconciler.Outcome.FINISHED
                : destination.admitPullRequest(current, createId(number, attempt), latest == null ? null : latest.id());
    }

    /** Updates some statuses of each queue. */
    void refreshStatuses() {
        reconcilersByQueue.keySet().stream()
                .filter(name -> Optional.ofNullable(reconcilersByQueue.get(name))
                        .filter(Reconciler::hasShownStatuses)
                        .isPresent())
                .forEach(name -> findReconciler(name).ifPresent(Reconciler::refreshStatuses));
    }

    /** Counts the edits so far to the rules of the further queues that have one of the pull requests {@code numbers}. */
    synchronized long countRuleEdits(List<Long> numbers) {
        Set<String> names = numbers.stream()
                .flatMap(number -> findLikelyQueue(number).stream())
                .collect(Collectors.toSet());
        names.remove(QueueName.DEFAULT.value());
        for (String name : names) {
            Optional.ofNullable(reconcilersByQueue.get(name))
                    .flatMap(PullRequestRouter::readSettingsVersion)
                    .filter(version -> !version.equals(settingsVersionsByQueue.put(name, version)))
                    .ifPresent(version -> ruleEditCount++);
        }
        return ruleEditCount;
    }

    boolean hasShownStatuses() {
        return reconcilersByQueue.values().stream().anyMatch(Reconciler::hasShownStatuses);
    }

    /** A deleted branch has no rules, which is no failure of the repository's poll. */
    private static Optional<String> readSettingsVersion(Reconciler reconciler) {
        try {
            return reconciler.getDestination().host().readSettingsVersion();
        } catch (CodeHostException e) {
            if (e.getHttpStatus() != 404) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private boolean targetsOtherQueue(@Nullable PullRequest pullRequest, String queue) {
        return pullRequest != null
                && pullRequest.labelEvent() != null
                && queues.findBranchQueue(pullRequest.base().name())
                        .filter(name -> !name.equals(queue))
                        .isPresent();
    }

    /** Returns the queue that lands on {@code base}, or else that of a pull request whose head it may be. Its reconciler detects further ones. */
    private Optional<String> findDestination(PullRequest.BaseBranch base) {
        return queues.findBranchQueue(base.name()).or(() -> {
            ListMultimap<String, QueueEntry> pending = queues.listPendingEntries();
            return findQueue(pending, entry -> base.name().equals(entry.origin().headBranch()))
                    .or(() -> Optional.ofNullable(queuesByLandedBranch.getIfPresent(base.name())))
                    // The branch may have been renamed.
                    .or(() -> findQueue(pending, entry -> base.commit().equals(entry.commit())));
        });
    }

    private static Optional<String> findQueue(
            ListMultimap<String, QueueEntry> entriesByQueue, Predicate<QueueEntry> predicate) {
        return entriesByQueue.entries().stream()
                .filter(entry -> predicate.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private ChangeId createId(long number, int attempt) {
        return QueueEntry.createId(queues.getIdPrefix(), number, attempt);
    }

    private record Attempt(String queue, ChangeId id) {}
}
