package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.verdict.FailureAssessor;
import io.mergeq.planner.verdict.PassHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Proposes every {@link AttributionCommand}. It follows the contract of a {@link Planner}, and proposes nothing before
 * {@link RulesVersion#V3}, because the state machine then does this work.
 */
public final class FailureAttribution {
    private final QueueView queue;
    private final FailureAssessor assessor;
    private final Map<BuildId, Build> chargedBuilds = new HashMap<>();
    private List<Monitor> monitors = List.of();
    private @Nullable TrialMonitor trials;
    private long nextRoundAtMs = Long.MAX_VALUE;
    private boolean isSlotAwaited;
    private boolean lacksSlot;

    /** Rebuilds everything from {@code queue}, which may be in any state. */
    public FailureAttribution(QueueView queue) {
        this(queue, List.of());
    }

    /** Also relearns the flaky tests from {@code recentOutcomes}. */
    FailureAttribution(QueueView queue, List<ChangeOutcome> recentOutcomes) {
        this.queue = queue;
        this.assessor = new FailureAssessor(queue, recentOutcomes);
        createMonitors();
    }

    public void observeTransition(Transition transition) {
        assessor.observeTransition(transition);
        if (monitors.isEmpty()) {
            createMonitors();
            return;
        }
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.BuildFunded funded) {
                observeFunding(Objects.requireNonNull(
                        queue.getLedger().findChargedBuild(funded.build().id())));
            } else if (event instanceof QueueEvent.BuildFinished finished) {
                observeResult(Objects.requireNonNull(
                        chargedBuilds.remove(finished.build().id())));
            } else {
                monitors.forEach(monitor -> monitor.observeEvent(event));
            }
        }
    }

    /** Returns the most urgent commands. Once they are applied, another round may have more. */
    public List<Command> planRound(long nowMs) {
        return planRound(nowMs, /* includesAllMonitors= */ false);
    }

    /** With {@code includesAllMonitors}, the less urgent commands follow, although the earlier ones may make them invalid. */
    List<Command> planRound(long nowMs, boolean includesAllMonitors) {
        Round round = new Round(queue.getLedger(), nowMs);
        for (Monitor monitor : monitors) {
            if (includesAllMonitors || round.commands.isEmpty()) {
                monitor.proposeCommands(round);
            }
        }
        nextRoundAtMs = round.commands.isEmpty() ? round.getNextRoundAtMs() : nowMs;
        isSlotAwaited = round.isSlotAwaited;
        lacksSlot = round.lacksSlot;
        return round.commands;
    }

    /** Returns {@code policyCommands} without those that cancel a build which a verdict needs. */
    List<Command> filterCommands(List<Command> policyCommands) {
        TrialMonitor monitor = trials;
        return monitor == null
                ? policyCommands
                : policyCommands.stream()
                        .filter(command -> !monitor.interruptsTrial(command) && !preemptsCheck(command))
                        .toList();
    }

    private boolean preemptsCheck(Command command) {
        Build build = command instanceof Command.PreemptBuild preemption
                ? queue.getLedger().findChargedBuild(preemption.build())
                : null;
        return build != null && build.isCheck();
    }

    boolean isSlotAwaited() {
        return isSlotAwaited;
    }

    /** Returns whether the latest round found no slot for a check or a confirming build. */
    boolean lacksSlot() {
        return lacksSlot;
    }

    long getNextRoundAtMs() {
        return nextRoundAtMs;
    }

    /** The monitors are in order of urgency: causes are established before slots are spent and verdicts are proposed. */
    private void createMonitors() {
        if (queue.getRulesVersion() < RulesVersion.V3) {
            return;
        }
        PassHistory passes = assessor.getPasses();
        FailureIndex failures = new FailureIndex(queue);
        OutageMonitor outages = new OutageMonitor(queue, failures, passes);
        WorkerMonitor workers = new WorkerMonitor(queue, failures);
        CheckSizeLimit sizeLimit = new CheckSizeLimit(queue, passes);
        RepetitionChecks repetitionChecks = new RepetitionChecks(queue, sizeLimit, workers, assessor);
        CheckFunder checks = new CheckFunder(queue, sizeLimit, workers, repetitionChecks);
        SlowdownMonitor slowdowns = new SlowdownMonitor(queue, assessor);
        FlakeHistory flakes = new FlakeHistory(queue, assessor.getFlakeRule());
        FaultScope scope = new FaultScope(queue);
        OvertakingMonitor overtaking = new OvertakingMonitor(queue, passes, scope);
        trials = new TrialMonitor(queue);
        monitors = List.of(
                failures,
                new TestQuarantineMonitor(queue, failures),
                sizeLimit,
                flakes,
                scope,
                slowdowns,
                outages,
                new FailureBurstMonitor(failures),
                workers,
                new MainlineMonitor(queue, failures, outages, trials, sizeLimit, flakes, overtaking, assessor),
                overtaking,
                new RecoveryChecks(queue, outages, checks, flakes, overtaking, passes),
                new HoldRetries(queue, checks, passes),
                new FailureLimitMonitor(queue, assessor),
                new CheckRetention(queue, failures, assessor),
                new ConfirmationMonitor(queue, slowdowns, trials, assessor),
                trials,
                repetitionChecks,
                new BaselineChecks(queue, failures, checks, repetitionChecks, slowdowns, assessor),
                new AdvanceChecks(queue, checks, passes));
        queue.getLedger().getChargedBuilds().forEach(build -> chargedBuilds.put(build.getId(), build));
    }

    private void observeFunding(Build build) {
        chargedBuilds.put(build.getId(), build);
        monitors.forEach(monitor -> monitor.observeFunding(build));
    }

    private void observeResult(Build build) {

        BuildFailure failure = WorkerMonitor.isWorkerError(queue, build) || BuildFailure.hasFailedCommand(build)
                ? BuildFailure.of(build)
                : null;
        monitors.forEach(monitor -> monitor.observeResult(build, failure));
    }
}
