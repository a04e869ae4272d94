package io.mergeq.codehost.reconciler;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ListMultimap;
import io.mergeq.codehost.CodeHost;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Finds the stacks of one repository whose destination is ambiguous. A child targets a branch, not a pull request, so its parent is
 * unknown if that branch has pull requests for several queues, such as a fix and its backport. Thread-safe.
 */
final class StackDestinations {
    private static final int MAX_CACHE_SIZE = 50_000;
    private static final int MAX_SEARCHED_VERDICT_COUNT = 1_000;

    private record Landing(String queue, String commit) {}

    private final RepositoryQueues queues;
    private final LoadingCache<String, Set<Landing>> landingsByBranch = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHE_SIZE)
            .build(CacheLoader.from(() -> ConcurrentHashMap.newKeySet()));
    private boolean knowsEarlierLandings;

    StackDestinations(RepositoryQueues queues) {
        this.queues = queues;
    }

    /** Remembers that {@code commit} of {@code branch} has landed through {@code queue}. */
    void recordLanding(String queue, String branch, String commit) {
        landingsByBranch.getUnchecked(branch).add(new Landing(queue, commit));
    }

    /**
     * Returns whether {@code branch}, which is the head of {@code parent} in {@code queue}, also has a pull request for another queue.
     * That one may be open, pending or landed. The states are read in that order, so one that advances meanwhile is not missed.
     * A backport that is merely open does not count against the queue of the default branch, for which stacks are normally meant.
     */
    boolean isAmbiguous(String queue, RepositoryQueues.Destination destination, String branch, QueueEntry parent) {
        if (!queues.hasSeveralQueues()) {
            return false;
        }
        if (new Search(queue, destination).reachesOtherQueue(branch)) {
            return true;
        }
        loadEarlierLandings();
        // The name of a branch can be reused for unrelated commits.
        return landingsByBranch.getUnchecked(branch).stream()
                .anyMatch(landing -> !landing.queue().equals(queue)
                        && (parent.commit().equals(landing.commit())
                                || parent.ownCommits().contains(landing.commit())));
    }

    private synchronized void loadEarlierLandings() {
        if (!knowsEarlierLandings) {
            queues.listFinalEntries(MAX_SEARCHED_VERDICT_COUNT).forEach((queue, entry) -> {
                if (entry.isLanded() && entry.origin().headBranch() != null) {
                    recordLanding(queue, entry.origin().headBranch(), entry.commit());
                }
            });
            knowsEarlierLandings = true;
        }
    }

    /** Follows open pull requests from head to base, until it reaches a queue. */
    private final class Search {
        private final String ownQueue;
        private final CodeHost host;
        private final PullRequestQueue queue;
        private final Set<String> visitedBranches = new HashSet<>();

        Search(String ownQueue, RepositoryQueues.Destination destination) {
            this.ownQueue = ownQueue;
            this.host = destination.host();
            this.queue = destination.queue();
        }

        boolean reachesOtherQueue(String branch) {
            if (queue.isQueueBranch(branch)) {
                return !branch.equals(host.getMainlineBranch());
            }
            if (!visitedBranches.add(branch)) {
                return false;
            }
            Map<Long, String> basesByNumber =
                    host.getMainlineBranch().equals(queues.getDefaultBranch()) ? Map.of() : host.listOpenBases(branch);
            ListMultimap<String, QueueEntry> entriesByQueue = queues.listPendingEntries();
            Set<Long> ownNumbers = entriesByQueue.get(ownQueue).stream()
                    .map(entry -> entry.origin().number())
                    .collect(Collectors.toSet());
            return entriesByQueue.entries().stream()
                            .anyMatch(entry -> !entry.getKey().equals(ownQueue)
                                    && branch.equals(entry.getValue().origin().headBranch()))
                    || basesByNumber.entrySet().stream()
                            .anyMatch(
                                    open -> !ownNumbers.contains(open.getKey()) && reachesOtherQueue(open.getValue()));
        }
    }
}
