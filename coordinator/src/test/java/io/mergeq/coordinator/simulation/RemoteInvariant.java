package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Verdict;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** P1 and P2 on the remote: it holds exactly the landed changes, once each, in order, and each on a tree that a worker passed. */
final class RemoteInvariant implements Invariant {
    private final Observations observed;
    private final SimulatedRemote remote;
    private final Map<ChangeId, String> pushedCommitIds = new LinkedHashMap<>();

    RemoteInvariant(Observations observed, SimulatedRemote remote) {
        this.observed = observed;
        this.remote = remote;
        remote.setLandingListener(this::checkPush);
    }

    @Override
    public void checkCommittedEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeResolved resolved) {
            ChangeId id = resolved.outcome().spec().id();
            Verdict verdict = resolved.outcome().verdict();
            String commitId = verdict instanceof Verdict.Landed landed ? landed.commit() : null;
            verify(
                    Objects.equals(commitId, pushedCommitIds.get(id)),
                    "P1: %s is %s, but its commit on the remote is %s",
                    id,
                    verdict,
                    pushedCommitIds.get(id));
        }
    }

    @Override
    public void checkFinalState(List<QueueStore> replicas) {
        verify(
                List.copyOf(pushedCommitIds.keySet()).equals(observed.mainline),
                "P2: the remote has %s, but the queue has landed %s",
                pushedCommitIds.keySet(),
                observed.mainline);
    }

    private void checkPush(SimulatedRemote.Commit commit) {
        ChangeId id = commit.change();
        verify(pushedCommitIds.put(id, commit.id()) == null, "P1: %s was pushed twice", id);
        verify(
                !observed.verdicts.containsKey(id),
                "P1: %s was pushed after its verdict %s",
                id,
                observed.verdicts.get(id));
        Set<String> actualContent = collectContent(commit.id(), List.of(), commit.targets());
        verify(
                observed.executions.values().stream()
                        .filter(execution ->
                                execution.result == BuildResult.PASSED && execution.request.kind() != BuildKind.PROBE)
                        .filter(execution -> id.equals(Iterables.getLast(execution.getTree(), null)))
                        .anyMatch(execution -> collectContent(
                                        execution.request.mainlineCommit(), execution.getTree(), commit.targets())
                                .equals(actualContent)),
                "P2: %s was pushed, but no worker passed the tree %s",
                id,
                actualContent);
    }

    /** Returns the changes and direct pushes that affect {@code targets}, once {@code changes} are applied to {@code commitId}. */
    private Set<String> collectContent(String commitId, List<ChangeId> changes, List<String> targets) {
        Map<String, List<String>> targetsByName = new TreeMap<>();
        remote.listCommits(null, commitId)
                .forEach(commit -> targetsByName.put(
                        commit.change() == null ? commit.id() : commit.change().value(), commit.targets()));
        changes.forEach(change -> targetsByName.put(
                change.value(), observed.acceptedChanges.get(change).targets()));
        return Maps.filterValues(targetsByName, affected -> !Collections.disjoint(affected, targets))
                .keySet();
    }
}
