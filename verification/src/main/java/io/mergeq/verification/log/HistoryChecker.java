package io.mergeq.verification.log;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.FinalState;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one complete event log in a single pass, up to its first violation. The time per event is proportional to the
 * running builds and to the conflicts of the change that it concerns. An instance is confined to one thread.
 */
public final class HistoryChecker {
    private final LogState state = new LogState();
    private final List<PromiseCheck> checks = new ArrayList<>();
    private final @Nullable GroundTruth truth;
    private final Consumer<LogEvent> dispatcher = createDispatcher();
    private long eventCount;
    private boolean isLogEnded;
    private @Nullable Violation violation;

    private HistoryChecker(@Nullable Workload workload, RunConditions conditions) {
        truth = workload == null ? null : new GroundTruth(workload);
        checks.add(new FinalStateCheck(state));
        checks.add(new LandingCheck(state));
        checks.add(
                new BudgetCheck(state, workload == null ? 0 : workload.header().budget(), !conditions.isCluster()));
        checks.add(new RefutationCheck(state, conditions.toleranceS()));
        checks.add(new SlotCheck(state));
        checks.add(new FailureCheck(state));
        checks.add(new LogFormatCheck(state, conditions.toleranceS(), truth == null));
        if (truth != null) {
            checks.add(new WorkloadCheck(state, truth, conditions));
            checks.add(new BuildModelCheck(state, truth, conditions));
        }
    }

    /** Creates a checker for a run in virtual time, in which every event must be on time. */
    public static HistoryChecker forSimulation(Workload workload) {
        return new HistoryChecker(workload, RunConditions.SIMULATION);
    }

    /**
     * Creates a checker for a cluster's log that uses the ids and the time of {@code workload}. The budget is the
     * workload's until the log sets another.
     */
    public static HistoryChecker forReplay(Workload workload, double toleranceS) {
        return new HistoryChecker(workload, new RunConditions(toleranceS, true));
    }

    /** Creates a checker for a cluster's log from its first event, which gives the budget, targets and parents itself. */
    public static HistoryChecker forCluster(double toleranceS) {
        return new HistoryChecker(null, new RunConditions(toleranceS, true));
    }

    public CheckReport checkLog(Iterable<LogEntry> entries) {
        entries.forEach(this::checkEntry);
        return finishCheck();
    }

    /** Declares, before its funding, that the log omits assumptions of {@code buildId}, in which it may differ from another build. */
    public void addPartialPath(String buildId) {
        state.partialPathIds.add(buildId);
    }

    public void checkEntry(LogEntry entry) {
        eventCount++;
        state.nowS = entry.timeS();
        LogEvent event = entry.event();
        if (!runChecks(check -> check.onEvent(event))) {
            return;
        }
        dispatcher.accept(event);
    }

    /** Applies each event to the state. The ignored types concern only a single check, which sees every event. */
    private Consumer<LogEvent> createDispatcher() {
        return new EventHandlers()
                .addHandler(LogEvent.ChangeAccepted.class, this::acceptChange)
                .addHandler(LogEvent.BuildFunded.class, this::fundBuild)
                .addHandler(LogEvent.BuildCancelRequested.class, request -> {
                    LoggedBuild build = state.getChargedBuild(request.build());
                    runChecks(check -> check.onCancelRequested(build));
                    state.requestCancel(build);
                })
                .addHandler(LogEvent.BuildFinished.class, this::finishBuild)
                .addHandler(LogEvent.JobsRequired.class, required -> state.jobs.requiredJobs = required.jobs())
                .addHandler(LogEvent.JobStarted.class, state::startRun)
                .addHandler(
                        LogEvent.JobCancelRequested.class,
                        request -> state.stopRun(request.run(), /* hasPassed= */ false))
                .addHandler(LogEvent.JobFinished.class, finished -> {
                    state.stopRun(finished.run(), finished.result().equals("passed"));
                    state.releaseRun(finished.run());
                })
                .addHandler(
                        LogEvent.ChangeLanded.class,
                        landed -> resolveChange(
                                landed.change(),
                                FinalState.LANDED,
                                (check, change) -> check.onChangeLanded(change, landed.build())))
                .addHandler(
                        LogEvent.ChangeFailed.class,
                        failed -> resolveChange(
                                failed.change(),
                                FinalState.FAILED,
                                (check, change) -> check.onChangeFailed(change, failed.reason())))
                .addHandler(
                        LogEvent.ChangeCancelled.class,
                        cancelled -> resolveChange(cancelled.change(), FinalState.CANCELLED, (check, change) -> {}))
                .addHandler(LogEvent.ChangeHeld.class, held -> {
                    state.getChange(held.change()).holdReason = held.reason();
                    if (state.heldChangeIds.add(held.change())) {
                        resolveChange(held.change(), FinalState.CANCELLED, (check, change) -> {});
                    }
                })
                .addHandler(LogEvent.ChangeMoved.class, moved -> {
                    state.moveChange(
                            state.getChange(moved.change()),
                            moved.before() == null ? null : state.getChange(moved.before()));
                    runChecks(PromiseCheck::afterMove);
                })
                .addHandler(
                        LogEvent.ChangeReleased.class,
                        released -> state.releaseChange(released.change(), released.targets()))
                .addHandler(
                        LogEvent.BuildsInvalidated.class,
                        invalidated -> state.invalidateBuilds(state.getChange(invalidated.change())))
                .addHandler(
                        LogEvent.FailuresDiscarded.class,
                        discarded -> state.getChange(discarded.change())
                                .finishedBuilds
                                .removeIf(build -> discarded.builds().contains(build.id)))
                .addHandler(
                        LogEvent.PassesRequired.class,
                        required -> state.getChange(required.change()).requiredPassCount = required.passCount())
                .addHandler(
                        LogEvent.MainlineUpdated.class, updated -> state.invalidateAffectedBuilds(updated.targets()))
                .buildDispatcher(
                        LogEvent.QueueInitialized.class,
                        LogEvent.BudgetChanged.class,
                        LogEvent.SessionOpened.class,
                        LogEvent.SessionClosed.class,
                        LogEvent.LandingBegun.class,
                        LogEvent.LandingAbandoned.class);
    }

    /** Checks that every change is final and every slot is released, and returns the result for the whole log. */
    public CheckReport finishCheck() {
        isLogEnded = true;
        runChecks(PromiseCheck::onLogEnd);
        return getReport();
    }

    /** Returns the result for the entries so far. */
    public CheckReport getReport() {
        return new CheckReport(checks.stream().map(PromiseCheck::getPromise).toList(), eventCount, violation);
    }

    private void acceptChange(LogEvent.ChangeAccepted event) {
        WorkloadChange submitted = truth == null ? null : truth.getChange(event.change());
        List<String> targets = submitted == null ? Objects.requireNonNull(event.targets()) : submitted.targets();
        String parent = submitted == null ? event.parent() : submitted.parent();
        state.addChange(new LoggedChange(event.change(), targets, parent == null ? null : state.getChange(parent)));
    }

    private void fundBuild(LogEvent.BuildFunded event) {
        BuildKind kind = BuildKind.valueOf(event.kind().toUpperCase(Locale.ROOT));
        LoggedChange head = kind == BuildKind.MAINLINE_CHECK ? state.mainline : state.getChange(event.head());
        Set<LoggedChange> included =
                event.assumesLanded().stream().map(state::getChange).collect(Collectors.toSet());
        Stream<LoggedChange> excluded = kind == BuildKind.PROBE
                ? state.findPendingDependencies(head).stream().filter(dependency -> !included.contains(dependency))
                : event.assumesNotLanded().stream().map(state::getChange);
        LoggedBuild build =
                new LoggedBuild(event.build(), head, kind, state.nowS, included, excluded.collect(Collectors.toSet()));
        runChecks(check -> check.onBuildFunded(build));
        if (truth != null) {
            build.expected = kind == BuildKind.MAINLINE_CHECK
                    ? truth.computeCheck(build, Objects.requireNonNullElse(event.targets(), List.of()))
                    : truth.computeBuild(build, state);
        }
        state.addBuild(build);
    }

    private void finishBuild(LogEvent.BuildFinished event) {
        LoggedBuild build = state.getChargedBuild(event.build());
        BuildResult result = BuildResult.valueOf(event.result().toUpperCase(Locale.ROOT));
        List<String> expectedTargets =
                build.expected == null ? List.of() : build.expected.report().failedTargets();
        List<String> failedTargets = Objects.requireNonNullElse(event.failedTargets(), expectedTargets);
        runChecks(check -> check.onBuildFinished(build, result, failedTargets));
        state.finishBuild(build, result, failedTargets);
    }

    private void resolveChange(String id, FinalState finalState, BiConsumer<PromiseCheck, LoggedChange> checkVerdict) {
        LoggedChange change = state.getChange(id);
        runChecks(check -> check.onChangeResolved(change, finalState));
        runChecks(check -> checkVerdict.accept(check, change));
        state.resolveChange(change, finalState);
    }

    /** Passes each check to {@code callback} unless a violation is recorded, and returns whether none is. */
    private boolean runChecks(Consumer<PromiseCheck> callback) {
        for (int index = 0; index < checks.size() && violation == null; index++) {
            try {
                callback.accept(checks.get(index));
            } catch (ViolationException exception) {
                String location = isLogEnded
                        ? "the end of the log"
                        : String.format(Locale.ROOT, "event %d (time_s %.3f)", eventCount, state.nowS);
                violation =
                        new Violation(checks.get(index).getPromise(), location, String.valueOf(exception.getMessage()));
            }
        }
        return violation == null;
    }
}
