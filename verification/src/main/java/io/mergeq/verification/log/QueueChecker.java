package io.mergeq.verification.log;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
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

/** Checks the events of one queue. */
final class QueueChecker {
    private final LoggedCluster cluster;
    private final LogState state;
    private final List<PromiseCheck> checks = new ArrayList<>();
    private final @Nullable GroundTruth truth;
    private final Consumer<LogEvent> dispatcher;

    QueueChecker(QueueName name, LoggedCluster cluster, @Nullable GroundTruth truth, RunConditions conditions) {
        this.cluster = cluster;
        this.truth = truth;
        state = new LogState(name, cluster);
        dispatcher = createDispatcher();
        checks.add(new FinalStateCheck(state));
        checks.add(new LandingCheck(state, /* hasAllSettings= */ truth == null || !conditions.isCluster()));
        checks.add(new BudgetCheck(state, !conditions.isCluster()));
        checks.add(new RefutationCheck(state, conditions.toleranceS()));
        checks.add(new SlotCheck(state));
        checks.add(new FailureCheck(state, /* hasAllBuilds= */ truth == null || !conditions.isCluster()));
        checks.add(new LogFormatCheck(state, conditions.toleranceS(), truth == null));

        if (truth != null) {
            checks.add(new WorkloadCheck(state, truth, conditions));
            checks.add(new BuildModelCheck(state, truth, conditions));
        }
    }

    List<Promise> listPromises() {
        return checks.stream().map(PromiseCheck::getPromise).toList();
    }

    void checkEntry(LogEntry entry) {
        state.nowS = entry.timeS();
        if (runChecks(check -> check.onEvent(entry.event()))) {
            dispatcher.accept(entry.event());
        }
    }

    void finishCheck() {
        runChecks(PromiseCheck::onLogEnd);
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
                .addHandler(LogEvent.RunAdopted.class, state::adoptRun)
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
                        LogEvent.TargetFailed.class,
                        LogEvent.SessionClosed.class,
                        LogEvent.ChangeSeparated.class,
                        LogEvent.LandingBegun.class,
                        LogEvent.CiOutageChanged.class,
                        LogEvent.LandingAbandoned.class);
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
        Stream<LoggedChange> excluded = kind == BuildKind.PROBE && event.members() == null
                ? state.findPendingDependencies(head).stream().filter(dependency -> !included.contains(dependency))
                : event.assumesNotLanded().stream().map(state::getChange);
        List<LoggedChange> members = event.members() == null
                ? List.of(head)
                : event.members().stream().map(state::getChange).toList();
        LoggedBuild build = new LoggedBuild(
                event.build(),
                members,
                event.members() != null,
                kind,
                state.nowS,
                included,
                excluded.collect(Collectors.toSet()));
        build.fundingIndex = cluster.eventCount;
        build.reusedTargets = Objects.requireNonNullElse(event.reusedTargets(), List.of());
        build.reusedPasses = Objects.requireNonNullElse(event.reusedPasses(), List.of());
        build.checkTargets = Objects.requireNonNullElse(event.targets(), List.of());
        build.worker = Objects.requireNonNullElse(event.worker(), "");
        build.session = Objects.requireNonNullElse(event.session(), "");
        runChecks(check -> check.onBuildFunded(build));
        if (truth != null) {
            build.expected = kind == BuildKind.MAINLINE_CHECK
                    ? truth.computeCheck(build, build.checkTargets)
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
        for (int index = 0; index < checks.size() && cluster.violation == null; index++) {
            try {
                callback.accept(checks.get(index));
            } catch (ViolationException exception) {
                cluster.violation = new Violation(
                        checks.get(index).getPromise(), describeLocation(), String.valueOf(exception.getMessage()));
            }
        }
        return cluster.violation == null;
    }

    private String describeLocation() {
        String position = cluster.isLogEnded
                ? "the end of the log"
                : String.format(Locale.ROOT, "event %d (time_s %.3f)", cluster.eventCount, state.nowS);
        return state.name.equals(QueueName.DEFAULT) ? position : position + " in queue " + state.name;
    }
}
