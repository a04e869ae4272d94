package io.mergeq.planner.attribution;

import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.Transition;
import io.mergeq.core.attribution.BuildFailure;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.planner.Planner;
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
    private final Map<BuildId, Build> chargedBuilds = new HashMap<>();
    private List<Monitor> monitors = List.of();
    private @Nullable TrialMonitor trials;
    private long nextRoundAtMs = Long.MAX_VALUE;
    private boolean isSlotAwaited;

    /** Rebuilds everything from {@code queue}, which may be in any state. */
    public FailureAttribution(QueueView queue) {
        this.queue = queue;
        createMonitors();
    }

    public void observeTransition(Transition transition) {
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
        return round.commands;
    }

    /** Returns {@code policyCommands} without those that cancel a build which a verdict needs. */
    List<Command> filterCommands(List<Command> policyCommands) {
        TrialMonitor monitor = trials;
        return monitor == null
                ? policyCommands
                : policyCommands.stream()
                        .filter(command -> !monitor.interruptsTrial(command))
                        .toList();
    }

    boolean isSlotAwaited() {
        return isSlotAwaited;
    }

    long getNextRoundAtMs() {
        return nextRoundAtMs;
    }

    /** The monitors are in order of urgency: causes are established before slots are spent and verdicts are proposed. */
    private void createMonitors() {
        if (queue.getRulesVersion() < RulesVersion.V3) {
            return;
        }
        FailureIndex failures = new FailureIndex(queue);
        OutageMonitor outages = new OutageMonitor(queue, failures);
        WorkerMonitor workers = new WorkerMonitor(queue, failures);
        CheckSizeLimit sizeLimit = new CheckSizeLimit(queue);
        CheckFunder checks = new CheckFunder(queue, sizeLimit, workers);
        SlowdownMonitor slowdowns = new SlowdownMonitor(queue);
        trials = new TrialMonitor(queue);
        monitors = List.of(
                failures,
                sizeLimit,
                slowdowns,
                outages,
                workers,
                new MainlineMonitor(queue, failures, outages, trials, sizeLimit),
                new RecoveryChecks(queue, outages, checks),
                new HoldRetries(queue, checks),
                new ConfirmationMonitor(queue, slowdowns, trials),
                trials,
                new BaselineChecks(queue, failures, checks, slowdowns),
                new AdvanceChecks(queue, checks));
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
