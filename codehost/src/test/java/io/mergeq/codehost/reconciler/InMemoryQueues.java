package io.mergeq.codehost.reconciler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import io.mergeq.core.model.ChangeId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The queues of one repository, each named after its branch, with the router of one leader's term. */
final class InMemoryQueues implements RepositoryQueues {
    final Map<String, Destination> destinationsByBranch = new LinkedHashMap<>();
    final Set<ChangeId> foreignIds = new HashSet<>();
    final Set<Long> readyNumbers = new HashSet<>();
    final PullRequestRouter router = new PullRequestRouter(
            this, ReconcilerTest.CONFIG, Double.POSITIVE_INFINITY, new Admissions(readyNumbers::add));

    InMemoryQueues(CodeHost host, InMemoryQueue queue) {
        addQueue(host, queue);
    }

    void addQueue(CodeHost host, InMemoryQueue queue) {
        destinationsByBranch.put(host.getMainlineBranch(), new Destination(host, queue, new PullRequestReader(host)));
        destinationsByBranch
                .values()
                .forEach(other -> ((InMemoryQueue) other.queue()).queueBranches.addAll(destinationsByBranch.keySet()));
    }

    Reconciler.Outcome reconcilePullRequest(long number, @Nullable PullRequest pullRequest) {
        return router.reconcilePullRequest(
                number,
                pullRequest,
                findFallbackQueue().flatMap(router::findReconciler).orElseThrow());
    }

    ReconcilerLoop startLoop(PullRequestReader reader) {
        destinationsByBranch.replaceAll(
                (name, old) -> new Destination(old.host(), old.queue(), reader.forHost(old.host())));
        CodeHost host = destinationsByBranch.values().iterator().next().host();
        return ReconcilerLoop.start(
                new ReconcilerLoop.Repository(ReconcilerTest.CONFIG, host, reader, this, /* backsOff= */ false),
                new SingleThreadScheduler());
    }

    void refreshStatuses() {
        router.refreshStatuses();
    }

    @Override
    public String getIdPrefix() {
        return "";
    }

    @Override
    public boolean containsChange(ChangeId id) {
        return foreignIds.contains(id) || findChangeQueue(id).isPresent();
    }

    @Override
    public Optional<String> findChangeQueue(ChangeId id) {
        return Maps.filterValues(
                        destinationsByBranch,
                        destination -> destination.queue().findEntry(id).isPresent())
                .keySet()
                .stream()
                .findFirst();
    }

    @Override
    public Optional<String> findBranchQueue(String branch) {
        return Optional.of(branch).filter(destinationsByBranch::containsKey);
    }

    @Override
    public String getDefaultBranch() {
        return findFallbackQueue().orElseThrow();
    }

    @Override
    public boolean hasSeveralQueues() {
        return destinationsByBranch.size() > 1;
    }

    @Override
    public Optional<String> findFallbackQueue() {
        return destinationsByBranch.keySet().stream().findFirst();
    }

    @Override
    public Optional<Destination> openQueue(String name) {
        return Optional.ofNullable(destinationsByBranch.get(name));
    }

    @Override
    public ListMultimap<String, QueueEntry> listPendingEntries() {
        ListMultimap<String, QueueEntry> entries = ArrayListMultimap.create();
        destinationsByBranch.forEach(
                (name, destination) -> entries.putAll(name, destination.queue().listPendingEntries()));
        return entries;
    }

    @Override
    public ListMultimap<String, QueueEntry> listRecentVerdicts(int limit) {
        return listFinalEntries(limit);
    }

    @Override
    public ListMultimap<String, QueueEntry> listFinalEntries(int limit) {
        ListMultimap<String, QueueEntry> entries = ArrayListMultimap.create();
        destinationsByBranch.forEach(
                (name, destination) -> entries.putAll(name, destination.queue().listRecentFinalEntries(limit)));
        return entries;
    }
}
