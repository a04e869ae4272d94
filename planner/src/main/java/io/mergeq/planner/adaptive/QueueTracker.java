package io.mergeq.planner.adaptive;

import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.QueueObserver;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.inference.ChangeBelief;
import io.mergeq.planner.inference.OutcomeModel;
import io.mergeq.planner.prior.CancellationPrior;
import io.mergeq.planner.prior.DurationPrior;
import io.mergeq.planner.prior.FailurePriors;
import io.mergeq.planner.verdict.FailureAssessor;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the queue's events: it maintains the heads, passes results to the outcome model, and learns the priors. */
final class QueueTracker implements QueueObserver {
    /** Each insertion reads all conflicting changes, so more moved changes than this enter the window in the steps of a round. */
    private static final int MAX_INSERTED_CHANGES = 64;

    /** The transitions of one log entry, which have one time, are observed without a pause. Rounds admit the changes that exceed this work. */
    private static final long MAX_WORK_PER_ENTRY = 2_000_000;

    private final QueueView queue;
    private final FailurePriors priors;
    private final QueuePriors queuePriors;

    private final CancellationPrior cancellations;

    private final HeldSuspects heldSuspects = new HeldSuspects();
    private final HeadGraph graph = new HeadGraph();
    private final StallHistory stalls;
    private final OutcomeModel model;
    private final ResultObserver results;
    private final PlanningWindow window;
    private final HeadEvaluator evaluator;
    private final ExternalFailures externalFailures;

    /** The changes that the current transition has moved. */
    private final Set<ChangeId> movedChanges = new HashSet<>();

    private SlotAllowance allowance;
    private long examinedCount;
    private long entryTimeMs = Long.MIN_VALUE;
    private long entryWorkLimit;

    QueueTracker(
            QueueView queue,
            QueuePriors queuePriors,
            FailureAssessor assessor,
            PlannerParameters parameters,
            ModelMemory.Account memory) {
        this.queue = queue;
        this.allowance = SlotAllowance.createExclusive(queue);
        this.queuePriors = queuePriors;
        this.priors = queuePriors.failures;
        DurationPrior durations = queuePriors.durations;
        this.cancellations = new CancellationPrior(durations);
        this.stalls = new StallHistory(queue);
        this.model = new OutcomeModel(priors, parameters, memory);
        this.results = new ResultObserver(queue.getAttribution(), model, graph, queuePriors, parameters);
        this.window = new PlanningWindow(queue, this::getAllowance, graph, model);
        DelayCostModel costs = new DelayCostModel(this::getAllowance, durations, queuePriors.latencies, parameters);
        this.evaluator = new HeadEvaluator(
                new PlanningContext(
                        queue,
                        this::getAllowance,
                        graph,
                        costs,
                        priors,
                        durations,
                        cancellations,
                        assessor,
                        stalls,
                        parameters),
                model,
                cancellations::countRequests);
        this.externalFailures = new ExternalFailures(queue, graph, model, evaluator::updateHead);
    }

    SlotAllowance getAllowance() {
        return allowance;
    }

    void setAllowance(SlotAllowance allowance) {
        this.allowance = allowance;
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

    /** Does what must wait until all events of {@code transition} have been observed, because it reads the queue's state. */
    void completeTransition(Transition transition) {
        stalls.updateHistory();
        if (queue.getTimeMs() != entryTimeMs) {
            entryTimeMs = queue.getTimeMs();
            entryWorkLimit = getWorkCount() + MAX_WORK_PER_ENTRY;
        }
        externalFailures.observeTransition(transition);
        if (!movedChanges.isEmpty()) {
            List<PendingChange> changes = movedChanges.stream()
                    .flatMap(id -> Stream.ofNullable(queue.findPendingChange(id)))
                    .sorted(PendingChange.QUEUE_ORDER)
                    .toList();
            for (PendingChange change : changes) {
                if (changes.size() > MAX_INSERTED_CHANGES || getWorkCount() >= entryWorkLimit) {
                    discardHeadsBehind(change);
                    break;
                }
                insertMovedChange(change);
            }
            movedChanges.clear();
            window.reloadChanges();
        }
        if (getWorkCount() < entryWorkLimit) {
            admitNextChange();
        }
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
            queuePriors.learnOutcome(outcome);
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
        // The failures that an unfinished or preempted build has reported count until it is invalidated.
        for (TrackedBuild tracked : head.builds) {
            if (tracked.hasFailedTests() && tracked.build.getRecord().cancelReason() != CancelReason.INVALIDATED) {
                validBuilds.add(tracked.build.getId());
            }
        }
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
            cancellations.observeRequest(build, queue.getTimeMs());
        }
        Head head = findHeadOf(build);
        if (head != null) {
            evaluator.updateHead(head);
        }
    }

    @Override
    public void observeReportedFailure(BuildSpec build) {
        Head head = findHeadOf(build);
        TrackedBuild tracked = head == null ? null : head.findBuild(build.id());
        if (head != null && tracked != null) {
            results.observeReportedFailures(head, tracked);
            evaluator.updateHead(head);
        }
    }

    @Override
    public void observeCompletion(BuildSpec build, BuildReport report) {
        priors.getTests().learnReport(report);
        // A refuted build may have failed because of a change that has left the model, so only its pass counts.
        boolean counts = !cancellations.observeCompletion(build.id(), queue.getTimeMs())
                || report.result() == BuildResult.PASSED;
        Head head = findHeadOf(build);
        if (head == null || !counts) {
            return;
        }
        TrackedBuild tracked = head.findBuild(build.id());
        if (tracked != null) {
            results.observeResult(head, tracked);
        }
        evaluator.updateHead(head);
    }

    private Head addHead(PendingChange change) {
        ChangeBelief belief = model.addChange(change, queue.getFinalCount(FinalState.LANDED));
        Head head = graph.addHead(change, belief, model.findNeighbors(belief));
        PassRequirement.initializePassCount(head, allowance);
        if (change.getSpec().priority() == Priority.LOW) {
            // The time for which it was deferred does not make it late.
            head.queuedAtMs = queue.getTimeMs();
        }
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
        if (change.allDependenciesMatch(dependency -> graph.findHead(dependency.getId()) != null)
                && window.hasMemoryFor(change)) {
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

    private void restoreBuilds(Head head) {
        for (List<Build> builds : List.of(head.change.getConclusiveBuilds(), head.change.getRunningBuilds())) {
            for (Build build : builds) {
                TrackedBuild tracked = new TrackedBuild(build, head, graph);
                head.builds.add(tracked);
                results.restoreBuild(head, tracked);
            }
        }
    }

    private @Nullable Head findHeadOf(BuildSpec build) {
        return build.kind() == BuildKind.MAINLINE_CHECK || !build.members().isEmpty()
                ? null
                : graph.findHead(build.head());
    }
}
