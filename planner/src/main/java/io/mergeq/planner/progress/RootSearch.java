package io.mergeq.planner.progress;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.core.state.VerdictRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the <i>root</i> of a change: that change, or one for which it waits, that lacks nothing but a release or builds of
 * its own. A search reads each change once, and is valid until the next command.
 */
final class RootSearch {
    private final QueueView queue;
    private final Set<PendingChange> blockedChanges = new HashSet<>();
    private final Map<String, Boolean> hasWorkerByJob = new HashMap<>();

    RootSearch(QueueView queue) {
        this.queue = queue;
    }

    /** Returns whether a hold for {@code reason} has no other cause than a decision of the policy. */
    static boolean isPolicyHold(HoldReason reason) {
        return reason.isPlannerHold() || reason == HoldReason.SUSPECTED;
    }

    /** Returns null if {@code change} waits for a cause that no build ends, such as a pause or an absent platform. */
    @Nullable
    PendingChange findRoot(PendingChange change) {
        List<PendingChange> chain = new ArrayList<>();
        for (PendingChange current = change;
                current != null && !blockedChanges.contains(current) && !isBlocked(current);
                current = findPredecessor(current)) {
            if (current.getHoldReason() != HoldReason.SUSPECTED && !current.hasDependencies()) {
                return hasPassed(current) ? blockChain(chain) : current;
            }
            chain.add(current);
        }
        return blockChain(chain);
    }

    /** Makes later searches skip the changes that wait for {@code root}. */
    void skipRoot(PendingChange root) {
        blockedChanges.add(root);
    }

    private @Nullable PendingChange blockChain(List<PendingChange> chain) {
        blockedChanges.addAll(chain);
        return null;
    }

    /** A suspect returns once the conflicting changes ahead of it have left the queue. */
    private @Nullable PendingChange findPredecessor(PendingChange change) {
        if (change.getHoldReason() == null) {
            return change.listNearestDependencies(1).get(0);
        }
        return queue.getPendingChanges().stream()
                .takeWhile(other -> other.getRank() < change.getRank())
                .filter(other ->
                        !other.getSpec().getSharedTargets(change.getSpec()).isEmpty())
                .findFirst()
                .orElse(null);
    }

    private boolean isBlocked(PendingChange change) {
        HoldReason reason = change.getHoldReason();
        return queue.isLandingPausedFor(change)
                || !hasWorkers(change)
                || (reason != null && (!isPolicyHold(reason) || hasHeldParent(change) || awaitsRepair(change)));
    }

    /** A change without a build may be the fix. One in the graph is held by the rules for the mainline once it has failed. */
    private boolean awaitsRepair(PendingChange change) {
        return change.hasHadBuild()
                && queue.getAttribution().hasMainlineFaultOn(change.getSpec().targets());
    }

    private boolean hasHeldParent(PendingChange change) {
        ChangeId parentId = change.getSpec().parent();
        PendingChange parent = parentId == null ? null : queue.findUndecidedChange(parentId);
        return parent != null && parent.getHoldReason() != null;
    }

    private boolean hasWorkers(PendingChange change) {
        return queue.getLedger().getJobs().selectJobs(change.getSpec().targets()).stream()
                .allMatch(job -> hasWorkerByJob.computeIfAbsent(job.name(), unused -> canGetSlot(job)));
    }

    /** Returns false if {@code job} has no worker, or other queues hold all of its slots. */
    private boolean canGetSlot(RequiredJob job) {
        SlotLedger ledger = queue.getLedger();
        return ledger.getJobs().hasFreeSlot(job)
                || ledger.getRuns().stream()
                        .flatMap(run -> Stream.ofNullable(
                                ledger.findSession(run.getSpec().session())))
                        .anyMatch(session -> ledger.acceptsJob(session, job.name()));
    }

    /** Such a change waits for its push, or for a check of the mainline. */
    private boolean hasPassed(PendingChange change) {
        return queue.getMainline().isLanding(change.getId())
                || VerdictRules.findEligiblePass(change) != null
                || change.getGroups().stream()
                        .anyMatch(group -> queue.getGroups().canLandAfter(group, Set.of()));
    }
}
