package io.mergeq.planner.adaptive;

import io.mergeq.core.QueueView;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Verdict;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.QueueObserver;
import io.mergeq.planner.inference.ChangeBelief;
import io.mergeq.planner.inference.OutcomeModel;
import io.mergeq.planner.prior.DurationPrior;
import io.mergeq.planner.prior.FailurePriors;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the queue's events: it maintains the heads, passes results to the outcome model, and learns the priors. */
final class QueueTracker implements QueueObserver {
    /** A cause involves at most two changes, and the later entries of a hint are mostly wrong. */
    private static final int MAX_HINT_COUNT = 2;

    /** Each insertion reads all conflicting changes, so more moved changes than this enter the window in the steps of a round. */
    private static final int MAX_INSERTED_CHANGES = 64;

    private final QueueView queue;
    private final PlannerParameters parameters;
    private final FailurePriors priors = new FailurePriors();
    private final DurationPrior durations = new DurationPrior();
    private final LatencyWindow latencies = new LatencyWindow();

    /** The cancelling builds whose slots will soon be free. */
    private final Set<BuildId> cancellingBuilds = new HashSet<>();

    private final HeldSuspects heldSuspects = new HeldSuspects();
    private final HeadGraph graph = new HeadGraph();
    private final OutcomeModel model;
    private final PlanningWindow window;
    private final HeadEvaluator evaluator;

    /** The changes that the current transition has moved. */
    private final Set<ChangeId> movedChanges = new HashSet<>();

    private long examinedCount;

    QueueTracker(QueueView queue, List<ChangeOutcome> recentOutcomes, PlannerParameters parameters) {
        this.queue = queue;
        this.parameters = parameters;
        recentOutcomes.forEach(this::learnOutcome);
        this.model = new OutcomeModel(priors, parameters);
        this.window = new PlanningWindow(queue, graph, model);
        DelayCostModel costs = new DelayCostModel(queue, durations, latencies, parameters);
        this.evaluator = new HeadEvaluator(
                new PlanningContext(queue, graph, costs, priors, durations, parameters), model, cancellingBuilds::size);
    }

    HeadEvaluator getEvaluator() {
        return evaluator;
    }

    HeadGraph getGraph() {
        return graph;
    }

    boolean hasPendingChanges() {
        return !queue.getPendingChanges().isEmpty();
    }

    long getWorkCount() {
        return examinedCount + model.getWorkCount() + evaluator.getWorkCount();
    }

    /** Does what must wait until all events of a transition have been observed, because it reads the queue's state. */
    void completeTransition() {
        if (!movedChanges.isEmpty()) {
            List<PendingChange> changes = movedChanges.stream()
                    .flatMap(id -> Stream.ofNullable(queue.findPendingChange(id)))
                    .sorted(PendingChange.QUEUE_ORDER)
                    .toList();
            if (changes.size() <= MAX_INSERTED_CHANGES) {
                changes.forEach(this::insertMovedChange);
            } else {
                discardHeadsBehind(changes.get(0));
            }
            movedChanges.clear();
            window.reloadChanges();
        }
        admitNextChange();
        evaluator.discardBacklogIfIdle();
    }

    /** Examines one change outside the window, and returns false if none can enter it. */
    boolean admitNextChange() {
        if (!window.canExamineChange()) {
            return false;
        }
        examinedCount++;
        PendingChange change = window.examineChange();
        if (change != null) {
            addHead(change);
        }
        return true;
    }

    double computeLandProbability(PendingChange change) {
        boolean hasWork = true;
        while (hasWork) {
            hasWork = admitNextChange() || evaluator.updateNextBelief();
        }
        double probability = 1;
        for (PendingChange member = change; member != null; member = member.getPendingParent()) {
            Head head = graph.findHead(member.getId());
            probability *= head == null
                    ? 1 - priors.getDefectProbability(member.getSpec())
                    : head.belief.getSoundProbability();
            probability *= 1 - priors.getCancelProbability((double) (queue.getTimeMs() - member.getAcceptedAtMs()));
        }
        return probability;
    }

    @Override
    public void observeArrival(ChangeId id) {
        window.addChange(id);
    }

    @Override
    public void observeDeparture(ChangeId id, @Nullable ChangeOutcome outcome) {
        Head head = graph.findHead(id);
        if (outcome != null) {
            learnOutcome(outcome);
            heldSuspects.removeChange(id);
        }
        if (head != null) {
            removeHead(head, outcome);
        }
        window.removeChange(id);
    }

    @Override
    public void observeSuspectHold(ChangeId id) {
        Head head = graph.findHead(id);
        if (head != null) {
            heldSuspects.addHold(head);
            discardHead(head);
        }
        window.removeChange(id);
    }

    private void removeHead(Head head, @Nullable ChangeOutcome outcome) {
        if (outcome == null) {
            model.discardFailures(head.belief, build -> true);
        } else if (outcome.isLanded() || head.rejectable) {
            if (head.hinted) {
                priors.learnHint(!outcome.isLanded());
            }
            priors.learnIntermittence(head.belief.getIntermittentProbability());
            if (head.dependencyCount + head.landedDependencyCount > 0) {
                priors.learnConflict(outcome.isLanded() ? 0 : head.belief.getConflictShare());
            }
        }
        if (outcome != null && outcome.verdict() instanceof Verdict.Landed landed) {
            model.removeLandedChange(head.belief, landed.mainlineIndex());
            evaluator.removeHead(head, /* landed= */ true);
        } else {
            discardHead(head);
        }
    }

    @Override
    public void observeMove(ChangeId id) {
        movedChanges.add(id);
        observeDeparture(id, null);
    }

    @Override
    public void observeUpdate(ChangeId id) {
        Head head = graph.findHead(id);
        if (head == null) {
            return;
        }
        Set<BuildId> validBuilds = new HashSet<>();
        head.change.getConclusiveBuilds().forEach(build -> validBuilds.add(build.getId()));
        if (head.builds.removeIf(tracked -> tracked.build.getRecord().state() == BuildState.FINISHED
                && !validBuilds.contains(tracked.build.getId()))) {
            model.discardFailures(head.belief, build -> !validBuilds.contains(build));
            head.finishedProbeCount = 0;
        }
        evaluator.updateHead(head);
    }

    @Override
    public void observeFunding(BuildSpec spec) {
        Head head = findHeadOf(spec);
        Build build = queue.getLedger().findChargedBuild(spec.id());
        if (head == null || build == null) {
            return;
        }
        head.builds.add(new TrackedBuild(build, head, graph));
        if (spec.kind() == BuildKind.PROBE) {
            evaluator.observeProbe(head);
        }
        if (head.proposedBuildCount > 0) {
            head.proposedBuildCount--;
        } else {
            evaluator.updateHead(head);
        }
    }

    @Override
    public void observeCancelRequest(BuildSpec build, CancelReason reason) {
        if (reason != CancelReason.SESSION_SUSPECTED) {
            cancellingBuilds.add(build.id());
        }
        Head head = findHeadOf(build);
        if (head != null) {
            evaluator.updateHead(head);
        }
    }

    @Override
    public void observeCompletion(BuildSpec build, BuildReport report) {
        // A refuted build may have failed because of a change that has left the model, so only its pass counts.
        boolean counts = !cancellingBuilds.remove(build.id()) || report.result() == BuildResult.PASSED;
        Head head = findHeadOf(build);
        if (head == null || !counts) {
            return;
        }
        for (TrackedBuild tracked : head.builds) {
            if (tracked.build.getId().equals(build.id())) {
                observeResult(head, tracked);
            }
        }
        evaluator.updateHead(head);
    }

    private Head addHead(PendingChange change) {
        ChangeBelief belief = model.addChange(change, queue.getFinalCount(FinalState.LANDED));
        Head head = graph.addHead(change, belief, model.findNeighbors(belief));
        PassRequirement.initializePassCount(head, queue);
        HeldSuspects.Entry hold = heldSuspects.findEntry(head.id);
        if (hold != null) {
            head.holdCount = hold.holdCount();
            head.queuedAtMs = queue.getTimeMs();
            if (hold.evidence().isSuspect() && queue.getAttribution().getOutage() == null) {
                model.restoreEvidence(belief, hold.evidence(), queue.getTimeMs());
            }
        }
        evaluator.addHead(head);
        restoreBuilds(head);
        return head;
    }

    private void discardHead(Head head) {
        model.discardChange(head.belief, queue.getLastBuildId());
        evaluator.removeHead(head, /* landed= */ false);
    }

    /** Keeps the rule that all dependencies of a change in the window are in it too. */
    private void insertMovedChange(PendingChange change) {
        if (change.allDependenciesMatch(dependency -> graph.findHead(dependency.getId()) != null)) {
            Arrays.stream(graph.listDependents(addHead(change))).forEach(evaluator::updateHead);
        } else if (change.getDependents().stream().anyMatch(dependent -> graph.findHead(dependent.getId()) != null)) {
            discardHeadsBehind(change);
        }
    }

    private void discardHeadsBehind(PendingChange change) {
        graph.getHeads().stream()
                .filter(head -> head.rank > change.getRank())
                .toList()
                .forEach(this::discardHead);
    }

    private void learnOutcome(ChangeOutcome outcome) {
        priors.learnOutcome(outcome);
        durations.learnOutcome(outcome);
        latencies.learnOutcome(outcome);
    }

    private void restoreBuilds(Head head) {
        for (Build build : head.change.getConclusiveBuilds()) {
            TrackedBuild tracked = new TrackedBuild(build, head, graph);
            head.builds.add(tracked);
            if (isSelfContained(build.getRecord())) {
                observeResult(head, tracked);
            }
        }
        head.change.getRunningBuilds().forEach(build -> head.builds.add(new TrackedBuild(build, head, graph)));
    }

    /** Returns whether the result of {@code build} can be interpreted without the changes that have left the queue. */
    static boolean isSelfContained(BuildRecord build) {
        return build.failedTargets().isEmpty()
                ? build.result() == BuildResult.PASSED || !build.isContradicted()
                : build.failedTargets().stream().noneMatch(build::isContradictedOn);
    }

    private void observeResult(Head head, TrackedBuild tracked) {
        BuildRecord record = tracked.build.getRecord();
        if (record.result() == BuildResult.PASSED) {
            model.observePass(tracked.tree);
        } else if (record.result() == BuildResult.FAILED
                && !record.isMergeFailureOfDependency()
                && head.change.getConclusiveBuilds().contains(tracked.build)) {
            List<ChangeId> hintedChanges =
                    record.hintedChanges().stream().limit(MAX_HINT_COUNT).toList();
            hintedChanges.stream()
                    .map(graph::findHead)
                    .filter(Objects::nonNull)
                    .forEach(hinted -> hinted.hinted = true);
            model.observeFailure(
                    tracked.tree,
                    record.failedTargets(),
                    hintedChanges,
                    Math.pow(durations.getFlakeRatio(head.change, record), parameters.timingExponent()));
        } else {
            return;
        }
        head.finishedProbeCount += tracked.isProbe() ? 1 : 0;
    }

    private @Nullable Head findHeadOf(BuildSpec build) {
        return build.kind() == BuildKind.MAINLINE_CHECK ? null : graph.findHead(build.head());
    }
}
