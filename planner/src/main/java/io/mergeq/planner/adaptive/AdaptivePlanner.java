package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.Command;
import io.mergeq.core.PendingChange;
import io.mergeq.core.QueueEvent;
import io.mergeq.core.QueueView;
import io.mergeq.core.Transition;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.planner.Planner;
import io.mergeq.planner.inference.ChangeBelief;
import io.mergeq.planner.inference.OutcomeModel;
import io.mergeq.planner.prior.DurationPrior;
import io.mergeq.planner.prior.FailurePriors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The default policy. The {@link OutcomeModel} gives probabilities, one {@link CandidateStream} per head yields builds
 * best first, and the {@link ValueAllocator} spends the budget. Streams and heaps persist between rounds; the
 * {@link EvaluationSchedule} says which heads a round updates.
 */
public final class AdaptivePlanner implements Planner {
    /** In mean build durations. */
    private static final double SWEEP_PERIOD = 0.05;

    /** Keeps the sweeps of a long queue of very short builds from occupying the thread. */
    private static final double MIN_SWEEP_MS_PER_HEAD = 0.2;

    private static final long MIN_IDLE_ROUND_INTERVAL_MS = 20;

    // One step of preparation takes a fraction of a millisecond. Its work is counted in dependency edges.
    private static final int CAUSES_PER_STEP = 5_000;
    private static final int CURVE_EDGES_PER_STEP = 10_000;
    private static final int EVALUATED_EDGES_PER_STEP = 2_000;
    private static final int EDGES_PER_EVALUATION = 40;

    private final QueueView queue;
    private final FailurePriors priors = new FailurePriors();
    private final DurationPrior durations = new DurationPrior();
    private final LatencyWindow latencies = new LatencyWindow();
    private final OutcomeModel model;
    private final DelayCostModel costs;
    private final ValueAllocator allocator = new ValueAllocator();
    private final FailureAdvisor failures = new FailureAdvisor();
    private final EvaluationSchedule schedule = new EvaluationSchedule();
    private final HeadGraph graph = new HeadGraph();

    /** The cancelling builds whose slots will soon be free. */
    private final Set<BuildId> cancellingBuilds = new HashSet<>();

    /** The heads that the commands of the previous round concern. */
    private final List<Head> proposedHeads = new ArrayList<>();

    private boolean urgencyChanged;
    private long roundTimeMs;

    public AdaptivePlanner(QueueView queue, List<ChangeOutcome> recentOutcomes) {
        this.queue = queue;
        this.model = new OutcomeModel(priors, queue);
        this.costs = new DelayCostModel(queue, durations, latencies);
        this.roundTimeMs = queue.getTimeMs();
        recentOutcomes.forEach(this::learnOutcome);
        queue.getPendingChanges().forEach(this::addHead);
        graph.getHeads().forEach(this::restoreBuilds);
    }

    @Override
    public void observeTransition(Transition transition) {
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.ChangeAccepted accepted) {
                PendingChange change = queue.findPendingChange(accepted.spec().id());
                if (change != null) {
                    addHead(change);
                }
            } else if (event instanceof QueueEvent.ChangeResolved resolved) {
                observeOutcome(resolved.outcome());
            } else if (event instanceof QueueEvent.BuildFunded funded) {
                observeFunding(funded.build());
            } else if (event instanceof QueueEvent.BuildCancelRequested request) {
                if (request.reason() != CancelReason.SESSION_SUSPECTED) {
                    cancellingBuilds.add(request.build().id());
                }
                markHeadDue(request.build());
            } else if (event instanceof QueueEvent.BuildFinished finished) {
                // A refuted build may have failed because of a change that has left the model, so only its pass counts.
                if (!cancellingBuilds.remove(finished.build().id())
                        || finished.report().result() == BuildResult.PASSED) {
                    observeResult(finished.build(), finished.report());
                }
            } else if (event instanceof QueueEvent.UrgencyChanged) {
                urgencyChanged = true;
            }
        }
        // A follower never plans, so nothing else would drain the model's and the schedule's work lists.
        if (transition.timeMs() - roundTimeMs > 10 * MIN_IDLE_ROUND_INTERVAL_MS + durations.getMeanMs()) {
            roundTimeMs = transition.timeMs();
            updateBeliefs();
            schedule.removeResolvedHeads();
            failures.proposeFailures();
        }
    }

    @Override
    public List<Command> planRound(long nowMs) {
        boolean prepared = false;
        while (!prepared) {
            prepared = prepareRound(nowMs);
        }
        // Failures go in a round of their own, because they change which paths exist.
        List<Command> commands = failures.proposeFailures();
        return commands.isEmpty()
                ? allocator.allocateSlots(
                        queue.getLedger(), cancellingBuilds.size(), this::evaluateHead, proposedHeads::add)
                : commands;
    }

    @Override
    public long getNextRoundAtMs() {
        return graph.getHeads().isEmpty()
                ? Long.MAX_VALUE
                : roundTimeMs + Math.max(MIN_IDLE_ROUND_INTERVAL_MS, Math.round(getSweepPeriodMs() / 2));
    }

    @Override
    public double getLandProbability(PendingChange change) {
        updateBeliefs();
        double probability = 1;
        for (Head head = graph.findHead(change.getId()); head != null; head = head.parent) {
            probability *= head.belief.getSoundProbability() * (1 - getCancelProbability(head, queue.getTimeMs()));
        }
        return probability;
    }

    private void addHead(PendingChange change) {
        Head head = graph.addHead(change, model.addChange(change));
        costs.initializeCurve(head, graph.getHeads().size() - 1);
        schedule.markDue(head);
    }

    private void restoreBuilds(Head head) {
        for (Build build : head.change.getConclusiveBuilds()) {
            head.addBuild(build);
            if (isSelfContained(build.getRecord())) {
                observeResult(
                        build.getSpec(),
                        Objects.requireNonNull(build.getRecord().completion()).report());
            }
        }
        head.change.getRunningBuilds().forEach(head::addBuild);
    }

    /** Returns whether the result of {@code build} can be interpreted without the changes that have left the queue. */
    private static boolean isSelfContained(BuildRecord build) {
        return build.failedTargets().isEmpty()
                ? !build.isContradicted()
                : build.failedTargets().stream().noneMatch(build::isContradictedOn);
    }

    private void learnOutcome(ChangeOutcome outcome) {
        priors.learnOutcome(outcome);
        durations.learnOutcome(outcome);
        latencies.learnOutcome(outcome);
    }

    private void observeOutcome(ChangeOutcome outcome) {
        learnOutcome(outcome);
        model.removeChange(outcome);
        Head head = graph.findHead(outcome.spec().id());
        if (head == null) {
            return;
        }
        double predictionError = Math.abs((outcome.isLanded() ? 1 : 0) - head.getLandProbability());
        for (Head dependent : head.dependents) {
            schedule.addDrift(dependent, predictionError);
            failures.scheduleCheck(dependent);
        }
        allocator.removeHead(head);
        graph.removeHead(head);
    }

    private void observeFunding(BuildSpec spec) {
        Head head = graph.findHead(spec.head());
        Build build = queue.getLedger().findChargedBuild(spec.id());
        if (head == null || build == null) {
            return;
        }
        head.addBuild(build);
        if (head.proposedBuildCount > 0) {
            head.proposedBuildCount--;
        } else {
            schedule.markDue(head);
        }
    }

    private void observeResult(BuildSpec build, BuildReport report) {
        if (report.result() == BuildResult.PASSED) {
            model.observePass(build);
        } else if (report.result() == BuildResult.FAILED) {
            model.observeFailure(build, report.failedTargets());
        }
        markHeadDue(build);
    }

    private void markHeadDue(BuildSpec build) {
        Head head = graph.findHead(build.head());
        if (head != null) {
            schedule.markDue(head);
        }
    }

    private void updateBeliefs() {
        model.updateBeliefs(this::observeBelief);
    }

    private void observeBelief(ChangeBelief belief) {
        Head head = graph.getHead(belief);
        // A new head is due, and its evaluation does both.
        if (head.candidates != null) {
            schedule.addDrift(head, 3 * publishProbability(head));
            failures.scheduleCheck(head);
        }
    }

    @Override
    public boolean prepareRound(long nowMs) {
        roundTimeMs = nowMs;
        for (Head head : proposedHeads) {
            if (head.proposedBuildCount > 0) {
                // Its stream has advanced past a command that was rejected or dropped.
                head.proposedBuildCount = 0;
                schedule.markDue(head);
            }
        }
        proposedHeads.clear();
        if (!model.continueUpdate(CAUSES_PER_STEP, this::observeBelief)
                || !costs.continueRecomputation(CURVE_EDGES_PER_STEP)) {
            return false;
        }
        if (schedule.advanceSweep(roundTimeMs, getSweepPeriodMs()) || urgencyChanged) {
            startSweep();
            return false;
        }
        Head oldest =
                graph.getHeads().isEmpty() ? null : graph.getHeads().iterator().next();
        if (oldest != null && !oldest.oldest) {
            oldest.oldest = true;
            schedule.markDue(oldest);
        }
        for (int remaining = EVALUATED_EDGES_PER_STEP; remaining > 0; ) {
            Head head = schedule.pollDueHead();
            if (head == null) {
                return true;
            }
            evaluateHead(head);
            remaining -= EDGES_PER_EVALUATION + head.getDependencies().length;
        }
        return false;
    }

    private double getSweepPeriodMs() {
        double minPeriodMs = MIN_SWEEP_MS_PER_HEAD * graph.getHeads().size();
        return Math.max(Math.max(MIN_IDLE_ROUND_INTERVAL_MS, minPeriodMs), SWEEP_PERIOD * costs.getTimeScaleMs());
    }

    private void startSweep() {
        List<Head> heads = List.copyOf(graph.getHeads());
        if (!heads.isEmpty()) {
            durations.learnLowerBound((double) (roundTimeMs - heads.get(0).acceptedAtMs));
        }
        schedule.startSweep(heads, roundTimeMs);

        costs.startRecomputation(heads, roundTimeMs, allocator.getMeanPrice());
        if (urgencyChanged) {
            urgencyChanged = false;
            for (Head head : heads) {
                head.urgent = head.change.isUrgent();
                schedule.markDue(head);
            }
        }
    }

    private void evaluateHead(Head head) {
        head.cancelProbability = getCancelProbability(head, roundTimeMs);
        publishProbability(head);
        head.markEvaluated(roundTimeMs);
        head.durationMs =
                head.everFunded ? durations.predictDurationMs(head.change, roundTimeMs) : durations.getMeanMs();
        CandidateStream stream = new CandidateStream(head, costs, durations, roundTimeMs);
        head.candidates = stream;
        head.delayCurve.forecast =
                ReadinessForecast.of(head, stream.getNewestPath(), roundTimeMs, costs.getTimeScaleMs());
        allocator.updateHead(head, stream);
        failures.scheduleCheck(head);
    }

    /** Passes the current land probability of {@code head} to its dependents, and returns how far it has moved. */
    private double publishProbability(Head head) {
        double previous = head.getLandProbability();
        if (!head.publishProbability()) {
            return 0;
        }
        double drift = Math.abs(head.getLandProbability() - previous);
        // Heads are first evaluated in queue order, so the dependents of a new head are all due.
        if (head.candidates != null) {
            head.dependents.forEach(dependent -> schedule.addDrift(dependent, drift));
        }
        return drift;
    }

    private double getCancelProbability(Head head, long nowMs) {
        return priors.getCancelProbability((double) Math.max(0, nowMs - head.acceptedAtMs));
    }
}
