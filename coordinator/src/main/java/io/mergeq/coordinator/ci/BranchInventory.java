package io.mergeq.coordinator.ci;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.git.GitException;
import io.mergeq.git.ci.BuildCommit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

/** The branches on the remote, as one leader has listed and changed them. */
final class BranchInventory {
    private final CiQueue queue;
    private final BranchRemote remote;
    private final Map<BuildId, String> existingTips = new HashMap<>();

    /** Those of {@link #existingTips} that this queue must delete once they hold no slot. */
    private final Set<BuildId> ownIds = new ConcurrentSkipListSet<>(Comparator.comparingLong(BuildId::value));

    private boolean isListed;
    private int queueCount;

    /** The queues of the cluster, and the branches for which the other queues hold slots. */
    private record Owners(String ownQueue, Set<String> queues, Set<BuildId> otherIds) {
        static Owners readOwners(QueueView view) {
            Owners owners = new Owners(view.getName().value(), new HashSet<>(), new HashSet<>());
            view.getCluster()
                    .getQueues()
                    .forEach(other -> owners.queues.add(other.getName().value()));
            for (Run run : view.getCluster().getLedger().getRuns()) {
                CiBranch branch = run.getRecord().ciBranch();
                if (branch != null && run.getLedger() != view.getLedger()) {
                    owners.otherIds.add(branch.id());
                }
            }
            return owners;
        }
    }

    BranchInventory(CiQueue queue, BranchRemote remote) {
        this.queue = queue;
        this.remote = remote;
    }

    boolean isListed() {
        return isListed;
    }

    /** A queue can be removed before it has deleted the branches of its last runs, so that calls for a new listing. */
    void observeQueueCount(int newQueueCount) {
        isListed &= newQueueCount >= queueCount;
        queueCount = newQueueCount;
    }

    /** Thread-safe. */
    boolean hasOwnBranches() {
        return !ownIds.isEmpty();
    }

    boolean containsBranch(BuildId id) {
        return existingTips.containsKey(id);
    }

    boolean containsCommit(CiBranch branch) {
        return branch.commit().equals(existingTips.get(branch.id()));
    }

    /**
     * Lists the remote's branches, and returns those of this queue. These include the branches that a removed queue has left,
     * and for an adoption those of queues that only lost entries had added.
     */
    List<CiBranch> listBranches(CiQueueState state) throws GitException {
        Map<BuildId, String> tips = new TreeMap<>(Comparator.comparingLong(BuildId::value));
        tips.putAll(remote.listBranches());
        Owners owners = queue.readState((view, inputs) -> Owners.readOwners(view));
        Map<BuildId, String> listedTips = Map.copyOf(tips);
        List<CiBranch> branches = new ArrayList<>(state.streamBranches()
                .filter(branch -> tips.containsKey(branch.id()))
                .toList());
        tips.keySet().removeAll(owners.otherIds);
        branches.forEach(branch -> tips.remove(branch.id()));
        boolean isAdopting = state.ledger().adoption() != CiLedger.Adoption.DONE;
        for (BuildCommit.PushedBranch pushed : remote.readBranches(tips)) {
            if (pushed.queue().equals(owners.ownQueue)
                    || (!owners.queues.contains(pushed.queue()) && (isAdopting || remote.isOfOwnCluster(pushed)))) {
                branches.add(pushed.branch());
            }
        }
        existingTips.clear();
        existingTips.putAll(listedTips);
        ownIds.retainAll(listedTips.keySet());
        branches.forEach(branch -> ownIds.add(branch.id()));
        isListed = true;
        return branches;
    }

    /** Returns the branches whose runs have ended. {@code state} must follow the adoption. */
    List<BuildId> listEndedBranches(CiQueueState state) {
        Set<BuildId> chargedIds = state.streamBranches().map(CiBranch::id).collect(Collectors.toSet());
        return ownIds.stream().filter(id -> !chargedIds.contains(id)).toList();
    }

    void recordPush(Map<BuildId, String> createdCommits, Set<BuildId> deletedIds) {
        existingTips.putAll(createdCommits);
        existingTips.keySet().removeAll(deletedIds);
        ownIds.addAll(createdCommits.keySet());
        ownIds.removeAll(deletedIds);
    }
}
