package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.BuildId;
import io.mergeq.core.BuildRecord;
import io.mergeq.core.BuildReport;
import io.mergeq.core.BuildResult;
import io.mergeq.core.BuildSpec;
import io.mergeq.core.CancelReason;
import io.mergeq.core.ChangeId;
import io.mergeq.core.ChangeOutcome;
import io.mergeq.core.Command;
import io.mergeq.core.PendingChange;
import io.mergeq.core.QueueEvent;
import io.mergeq.core.QueueView;
import io.mergeq.core.Transition;
import io.mergeq.planner.K;
import io.mergeq.planner.Planner;
import io.mergeq.planner.inference.OutcomeModel;
import io.mergeq.planner.prior.DurationPrior;
import io.mergeq.planner.prior.FailurePriors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The default policy. The {@link OutcomeModel} gives probabilities, one {@link CandidateStream} per head yields builds
 * best first, and the {@link ValueAllocator} spends the budget.
 *
 * <p>Streams and heaps persist between rounds. A round re-evaluates the heads that events have touched, and those whose
 * evaluation has aged, because values rise as changes wait.
 */
public final class AdaptivePlanner implements Planner {
    private final QueueView queue;
    private final FailurePriors priors = new FailurePriors();
    private final DurationPrior durations = new DurationPrior();
    private final LatencyWindow latencies = new LatencyWindow();
    private final OutcomeModel model = new OutcomeModel(priors);
    private final DelayCostModel costs = new DelayCostModel(durations, latencies);
    private final ValueAllocator allocator = new ValueAllocator();
    private final FailureAdvisor failures = new FailureAdvisor();
    private final Map<ChangeId, Head> heads = new LinkedHashMap<>();
    private final PriorityQueue<Head> staleHeads = new PriorityQueue<>(Head.QUEUE_ORDER);

    /** The cancelling builds whose slots will soon be free. */
    private final Set<BuildId> cancellingBuilds = new HashSet<>();

    private List<Head> sweptHeads = List.of();
    private int sweepIndex;
    private long sweepStartMs = Long.MIN_VALUE / 2;
    private long lastRoundMs;

    public AdaptivePlanner(QueueView queue, List<ChangeOutcome> recentOutcomes) {
        this.queue = queue;
        recentOutcomes.forEach(this::learnOutcome);
        queue.getPendingChanges().forEach(this::addHead);
        for (Head head : heads.values()) {
            for (Build build : head.change.getConclusiveBuilds()) {
                head.builds.add(TrackedBuild.of(build, head));
                if (isSelfContained(build.getRecord())) {
                    observeResult(
                            build.getSpec(),
                            Objects.requireNonNull(build.getRecord().completion())
                                    .report());
                }
            }
            head.change.getRunningBuilds().forEach(build -> head.builds.add(TrackedBuild.of(build, head)));
        }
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
                learnOutcome(resolved.outcome());
                removeHead(resolved.outcome());
            } else if (event instanceof QueueEvent.BuildFunded funded) {
                Head head = Objects.requireNonNull(heads.get(funded.build().head()));
                head.builds.add(TrackedBuild.of(
                        Objects.requireNonNull(queue.getLedger()
                                .findChargedBuild(funded.build().id())),
                        head));
                markStale(head);
            } else if (event instanceof QueueEvent.BuildCancelRequested request) {
                if (request.reason() != CancelReason.SESSION_SUSPECTED) {
                    cancellingBuilds.add(request.build().id());
                }
                markStale(heads.get(request.build().head()));
            } else if (event instanceof QueueEvent.BuildFinished finished) {
                if (!cancellingBuilds.remove(finished.build().id())
                        || finished.report().result() == BuildResult.PASSED) {
                    observeResult(finished.build(), finished.report());
                }
                if (finished.report().result() != BuildResult.CANCELLED) {
                    markStale(heads.get(finished.build().head()));
                }
            } else if (event instanceof QueueEvent.UrgencyChanged) {
                sweepStartMs = Long.MIN_VALUE / 2;
            }
        }
    }

    @Override
    public List<Command> planRound(long nowMs) {
        lastRoundMs = nowMs;
        updateBeliefs();
        advanceSweep(nowMs);
        markOldestHead();
        for (Head head = staleHeads.poll(); head != null; head = staleHeads.poll()) {
            head.stale = false;
            if (!head.resolved) {
                evaluateHead(head, nowMs);
            }
        }
        // Failures go in a round of their own, because they change which paths exist.
        List<Command> commands = failures.proposeFailures();
        return commands.isEmpty()
                ? allocator.allocateSlots(queue.getLedger(), cancellingBuilds.size(), this::markStale)
                : commands;
    }

    @Override
    public long getNextRoundAtMs() {
        return heads.isEmpty() ? Long.MAX_VALUE : lastRoundMs + Math.max(20, Math.round(getSweepPeriodMs() / 2));
    }

    @Override
    public double getLandProbability(PendingChange change) {
        updateBeliefs();
        double probability = 1;
        for (Head head = heads.get(change.getId()); head != null; head = head.parent) {
            probability *= head.belief.getSoundProbability() * (1 - getCancelProbability(head, queue.getTimeMs()));
        }
        return probability;
    }

    private void updateBeliefs() {
        model.updateBeliefs(belief -> markStale(heads.get(belief.getId())));
    }

    private void learnOutcome(ChangeOutcome outcome) {
        priors.learnOutcome(outcome);
        durations.learnOutcome(outcome);
        latencies.learnOutcome(outcome);
    }

    /** Returns whether the result of {@code build} can be interpreted without the changes that have left the queue. */
    private static boolean isSelfContained(BuildRecord build) {
        return build.failedTargets().isEmpty()
                ? !build.isContradicted()
                : build.failedTargets().stream().noneMatch(build::isContradictedOn);
    }

    private void observeResult(BuildSpec build, BuildReport report) {
        if (report.result() == BuildResult.PASSED) {
            model.observePass(build);
        } else if (report.result() == BuildResult.FAILED) {
            model.observeFailure(build, report.failedTargets());
        }
    }

    private void addHead(PendingChange change) {
        List<Head> dependencies = new ArrayList<>(change.getDependencies().size());
        change.getDependencies()
                .forEach(dependency -> dependencies.add(Objects.requireNonNull(heads.get(dependency.getId()))));
        PendingChange parent = change.getPendingParent();
        Head head = new Head(
                change, model.addChange(change), dependencies, parent == null ? null : heads.get(parent.getId()));
        dependencies.forEach(dependency -> dependency.dependents.add(head));
        heads.put(change.getId(), head);
        costs.initializeCurve(head, queue.getTimeMs());
        markStale(head);
    }

    private void removeHead(ChangeOutcome outcome) {
        model.removeChange(outcome);
        Head head = heads.remove(outcome.spec().id());
        if (head == null) {
            return;
        }
        head.resolved = true;
        allocator.removeHead(head);
        failures.scheduleCheck(head);
        head.dependencies.forEach(dependency -> dependency.dependents.remove(head));
        for (Head dependent : head.dependents) {
            dependent.dependencies.remove(head);
            dependent.builds.forEach(build -> build.excluded().remove(head));
            if (dependent.parent == head) {
                dependent.parent = null;
            }
            markStale(dependent);
        }
        head.dependencies.clear();
        head.dependents.clear();
        head.builds.clear();
        head.candidates = null;
    }

    private void markStale(@Nullable Head head) {
        if (head != null && !head.stale) {
            head.stale = true;
            staleHeads.add(head);
        }
    }

    private void markOldestHead() {
        Head head = heads.isEmpty() ? null : heads.values().iterator().next();
        if (head != null && !head.oldest) {
            head.oldest = true;
            markStale(head);
        }
    }

    private double getSweepPeriodMs() {
        return K.refresh * costs.getTimeScaleMs();
    }

    /** Marks heads stale at an even pace, so that each is re-evaluated once per period and no round takes them all. */
    private void advanceSweep(long nowMs) {
        double progress = Math.min(1, (nowMs - sweepStartMs) / getSweepPeriodMs());
        while (sweepIndex < progress * sweptHeads.size()) {
            markStale(sweptHeads.get(sweepIndex++));
        }
        if (progress == 1) {
            queue.getLedger().getChargedBuilds().stream()
                    .findFirst()
                    .ifPresent(build -> durations.learnLowerBound(
                            (double) (nowMs - build.getSpec().fundedAtMs())));
            sweptHeads = List.copyOf(heads.values());
            sweepIndex = 0;
            sweepStartMs = nowMs;
            costs.recomputeCurves(sweptHeads, nowMs);
        }
    }

    private void evaluateHead(Head head, long nowMs) {
        head.cancelProbability = getCancelProbability(head, nowMs);
        if (head.publishProbability()) {
            head.dependents.forEach(this::markStale);
        }
        head.durationMs = durations.predictDurationMs(head.change, nowMs);
        head.builds.removeIf(build -> !build.isRelevant());
        CandidateStream stream = new CandidateStream(head, costs, nowMs);
        head.candidates = stream;
        costs.updateForecast(head, stream.getPaths(), nowMs);
        allocator.updateHead(head, stream);
        failures.scheduleCheck(head);
    }

    private double getCancelProbability(Head head, long nowMs) {
        return priors.getCancelProbability((double) Math.max(0, nowMs - head.change.getAcceptedAtMs()));
    }
}
