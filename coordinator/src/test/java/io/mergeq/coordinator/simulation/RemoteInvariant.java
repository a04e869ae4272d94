package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Maps;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.RollbackState;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** P1 and P2 on the remote: it holds exactly the landed changes whose loss no operator has accepted, once each, in order, and each on a tree that a worker passed. */
final class RemoteInvariant implements Invariant {
    private final Observations observed;
    private final QueueName queue;
    private final List<ChangeId> mainline;
    private final SimulatedRemote remote;

    /** The commit of each change's latest push. A rollback may have removed it. */
    private final Map<ChangeId, String> pushedCommitIds = new HashMap<>();

    RemoteInvariant(Observations observed, QueueName queue, SimulatedRemote remote) {
        this.observed = observed;
        this.queue = queue;
        this.mainline = observed.mainlinesByQueue.get(queue);
        this.remote = remote;
        remote.setLandingListener(push -> push.forEach(commit -> checkPush(commit, push)));
    }

    @Override
    public boolean coversQueue(QueueName other) {
        return other.equals(queue);
    }

    @Override
    public void checkCommittedEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeResolved resolved) {
            ChangeId id = resolved.outcome().spec().id();
            Verdict verdict = resolved.outcome().verdict();
            String commitId = verdict instanceof Verdict.Landed landed ? landed.commit() : null;
            verify(
                    commitId == null ? !listMainline().contains(id) : commitId.equals(pushedCommitIds.get(id)),
                    "P1: %s is %s, but its commit on the remote is %s",
                    id,
                    verdict,
                    pushedCommitIds.get(id));
        }
    }

    @Override
    public void checkFinalState(List<QueueStore> replicas) {
        RollbackState rollbacks = replicas.get(0)
                .getView()
                .getCluster()
                .findQueue(queue)
                .getMainline()
                .getRollbacks();
        verify(
                remote.requestedRepairs.containsAll(remote.pushedRepairs),
                "P2: the lost tips %s were pushed again, but the operator asked for %s",
                remote.pushedRepairs,
                remote.requestedRepairs);
        IntStream.range(0, mainline.size())
                .filter(rollbacks::isLossAccepted)
                .mapToObj(mainline::get)
                .forEach(id -> verify(
                        remote.acceptedLosses.stream().anyMatch(commit -> id.equals(commit.change())),
                        "P1: the queue has dropped the landing of %s, whose loss no operator has accepted",
                        id));
        List<ChangeId> expected = IntStream.range(0, mainline.size())
                .filter(index -> !rollbacks.isLossAccepted(index))
                .mapToObj(mainline::get)
                .toList();
        verify(
                listMainline().equals(expected),
                "P2: the remote has %s, but the queue confirms %s",
                listMainline(),
                expected);
    }

    private List<ChangeId> listMainline() {
        return listChanges(remote.getRefs().tip());
    }

    private List<ChangeId> listChanges(String tipId) {
        return remote.listCommits(null, tipId).stream()
                .map(SimulatedRemote.Commit::change)
                .filter(Objects::nonNull)
                .toList();
    }

    private void checkPush(SimulatedRemote.Commit commit, List<SimulatedRemote.Commit> push) {
        ChangeId id = commit.change();
        pushedCommitIds.put(id, commit.id());
        verify(!listChanges(commit.parentId()).contains(id), "P1: %s was pushed twice", id);
        verify(
                !observed.verdicts.containsKey(id),
                "P1: %s was pushed after its verdict %s",
                id,
                observed.verdicts.get(id));
        verify(
                observed.executions.values().stream()
                        .filter(execution ->
                                execution.result == BuildResult.PASSED && execution.request.kind() != BuildKind.PROBE)
                        .filter(execution -> execution.getMembers().contains(id))
                        .anyMatch(execution -> hasTestedTree(execution, commit, push)),
                "P2: %s was pushed, but no worker passed the tree %s",
                id,
                collectContent(commit.id(), List.of(), commit.targets()));
    }

    /** The tested tree of a group is that of its last commit in {@code push}, by which every member must have landed. */
    private boolean hasTestedTree(
            Execution execution, SimulatedRemote.Commit commit, List<SimulatedRemote.Commit> push) {
        List<ChangeId> members = execution.getMembers();
        String lastCommit = push.stream()
                .filter(other -> members.contains(other.change()))
                .reduce((first, second) -> second)
                .orElseThrow()
                .id();
        return listChanges(lastCommit).containsAll(members)
                && collectContent(execution.request.mainlineCommit(), execution.getTree(), commit.targets())
                        .equals(collectContent(lastCommit, List.of(), commit.targets()));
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
