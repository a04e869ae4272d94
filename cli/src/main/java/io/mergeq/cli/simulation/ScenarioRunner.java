package io.mergeq.cli.simulation;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.cli.ProgressReporter;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.QueueStalledException;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.JsonLinesWriter;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.verification.log.HistoryChecker;
import io.mergeq.verification.log.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs every seed of every scenario, one run per core at a time. */
final class ScenarioRunner {
    private final List<Scenario> scenarios;
    private final ProgressReporter progress;
    private final @Nullable JsonLinesWriter eventWriter;
    private final boolean checksPromises;
    private final int runCount;
    private final AtomicInteger finishedRunCount = new AtomicInteger();

    /** The sum over all runs of the fraction of their changes that are final. */
    private final DoubleAdder completedWork = new DoubleAdder();

    /** Creates a runner. With an {@code eventWriter}, {@code scenarios} must hold exactly one run. */
    ScenarioRunner(
            List<Scenario> scenarios,
            ProgressReporter progress,
            @Nullable JsonLinesWriter eventWriter,
            boolean checksPromises) {
        this.scenarios = scenarios;
        this.progress = progress;
        this.eventWriter = eventWriter;
        this.checksPromises = checksPromises;
        this.runCount = scenarios.stream()
                .mapToInt(scenario -> scenario.workloads().size())
                .sum();
    }

    List<ScenarioResult> runScenarios() {
        ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
        try {
            List<List<CompletableFuture<ScenarioResult.Run>>> runs = scenarios.stream()
                    .map(scenario -> startRuns(scenario, executor))
                    .toList();
            return IntStream.range(0, scenarios.size())
                    .mapToObj(index -> ScenarioResult.summarizeRuns(
                            scenarios.get(index),
                            runs.get(index).stream()
                                    .map(CompletableFuture::join)
                                    .toList()))
                    .toList();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        } finally {
            executor.shutdownNow();
        }
    }

    private List<CompletableFuture<ScenarioResult.Run>> startRuns(Scenario scenario, ExecutorService executor) {
        return scenario.workloads().stream()
                .map(workload -> CompletableFuture.supplyAsync(
                        () -> runWorkload(workload.get().withBudget(scenario.budget()), scenario.policy()), executor))
                .toList();
    }

    private ScenarioResult.Run runWorkload(Workload workload, @Nullable Policy policy) {
        long seed = workload.header().seed();
        try {
            if (policy == null) {
                completedWork.add(1);
                return new ScenarioResult.Run(seed, Oracle.runWorkload(workload), null);
            }
            HistoryChecker checker = checksPromises ? HistoryChecker.forSimulation(workload) : null;
            TransitionConverter converter = new TransitionConverter();
            Metrics metrics = Simulator.runWorkload(
                    workload,
                    queue -> policy.createPlanner(queue, List.of()),
                    transition -> observeTransition(transition, workload, converter, checker));
            Violation violation = checker == null ? null : checker.finishCheck().violation();
            return violation == null
                    ? new ScenarioResult.Run(seed, metrics, null)
                    : new ScenarioResult.Run(seed, null, violation.toString());
        } catch (QueueStalledException exception) {
            return new ScenarioResult.Run(seed, null, exception.getMessage());
        } finally {
            finishedRunCount.incrementAndGet();
            reportProgress();
        }
    }

    private void observeTransition(
            Transition transition, Workload workload, TransitionConverter converter, @Nullable HistoryChecker checker) {
        if (eventWriter != null || checker != null) {
            for (LogEntry entry : converter.convertTransition(transition)) {
                if (eventWriter != null) {
                    eventWriter.writeLine(entry.toJson());
                }
                if (checker != null) {
                    checker.checkEntry(entry);
                }
            }
        }
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.ChangeResolved) {
                completedWork.add(1.0 / workload.changes().size());
                reportProgress();
            }
        }
    }

    private void reportProgress() {
        int percent = (int) (100 * completedWork.sum() / runCount);
        progress.showProgress("Simulating: " + percent + "% of changes final, " + finishedRunCount + " of " + runCount
                + " runs finished");
    }
}
