package io.mergeq.planner.verdict;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.FailureConfirmation;
import io.mergeq.core.state.LegacyFailureView;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Assesses the failures of one queue. It must observe every transition. */
public final class FailureAssessor {
    private final QueueView queue;
    private final PassHistory passes;
    private final WorkerHistory workers;
    private final FlakeRates flakeRates = new FlakeRates();
    private final FlakeRule flakes;
    private final CheckReports checkReports = new CheckReports();

    public FailureAssessor(QueueView queue) {
        this(queue, List.of());
    }

    /** Learns the flaky tests from {@code recentOutcomes}, which are oldest first. */
    public FailureAssessor(QueueView queue, List<ChangeOutcome> recentOutcomes) {
        this.queue = queue;
        this.passes = new PassHistory(queue);
        this.workers = new WorkerHistory(queue, passes);
        this.flakes = new FlakeRule(queue, flakeRates);
        recentOutcomes.forEach(flakeRates::learnOutcome);
    }

    public void observeTransition(Transition transition) {
        for (QueueEvent event : transition.events()) {
            passes.observeEvent(event);
            workers.observeEvent(event);
            checkReports.observeEvent(event);
            if (event instanceof QueueEvent.ChangeResolved resolved) {
                flakeRates.learnOutcome(resolved.outcome());
            }
        }
    }

    public FlakeRule getFlakeRule() {
        return flakes;
    }

    public CheckReports getCheckReports() {
        return checkReports;
    }

    public PassHistory getPasses() {
        return passes;
    }

    /** Returns false during a rolling upgrade, while the state machine still defers and decides failures by its own rules. */
    public boolean decidesFailures() {
        return queue.findLegacyFailureView() == null;
    }

    public FailureConfirmation getConfirmation(PendingChange change) {
        LegacyFailureView legacy = queue.findLegacyFailureView();
        return legacy != null
                ? legacy.getConfirmation(change)
                : new FailureReview(queue, passes, workers, flakes, checkReports, change);
    }

    /** Returns a forecast of the evidence against {@code change}. It is valid until the next command. */
    public FailureForecast createForecast(PendingChange change) {
        return createForecast(change, null, dependent -> true);
    }

    /**
     * Like {@link #createForecast(PendingChange)}, for a change that is expected to fail {@code expectedTest}.
     *
     * @param isLikelyToLand selects the dependents whose failed builds count. Another may fail first, and takes its builds with it
     */
    public FailureForecast createForecast(
            PendingChange change, @Nullable FailedTest expectedTest, Predicate<PendingChange> isLikelyToLand) {
        return new FailureForecast(
                queue,
                passes,
                workers,
                flakes,
                checkReports,
                new ChangeFailures(queue, change, isLikelyToLand),
                expectedTest);
    }

    /** Returns whether further failures on healthy workers are expected to show that no worker is the cause. */
    public boolean expectsQuorum() {
        return new WorkerQuorum(workers).countMissingFailures() > 0;
    }

    /** Returns the latest failure of {@code change} if flakes may explain all of them, and otherwise null. */
    public @Nullable BuildFailure findPossibleFlake(PendingChange change) {
        CountedFailures failures = CountedFailures.selectActual(new ChangeFailures(queue, change), List.of());
        return !failures.own.isEmpty()
                        && failures.own.stream().allMatch(failure -> flakes.mayBeFlake(failure, failures))
                ? failures.own.get(failures.own.size() - 1)
                : null;
    }

    /** Returns the earliest passed checks that cover each failure of {@code change} that may yet count. */
    public List<BuildId> listNeededChecks(PendingChange change) {
        Collection<AttributionCheck> checks = queue.getAttribution().listPassedChecks(change);
        return Failures.listFailures(change).stream()
                .filter(failure -> !failure.isRefuted())
                .flatMap(
                        failure -> Baseline.listBaselines(checkReports.widenIfSkipped(failure, checks), checks).stream()
                                .limit(1))
                .flatMap(baseline -> baseline.listCheckIds().stream())
                .distinct()
                .limit(AttributionCommand.RetainChecks.MAX_CHECK_COUNT)
                .toList();
    }
}
