package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.mergeq.coordinator.control.EpochCommands;
import io.mergeq.coordinator.lease.RunInputs;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.LandableUnit;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.loop.EventLoop;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.planner.attribution.AttributingPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The real state machine and planner as one replicated log, which a restore can cut back. Passed changes land at once. */
final class SimulatedCiCluster implements RunInputs {
    private record Entry(long timeMs, Command command) {}

    private final CiEnvironment environment;
    private final Policy policy;
    private final Consumer<QueueEvent> eventListener;
    private final List<Entry> log = new ArrayList<>();
    private QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private Planner planner;
    private EventLoop.Timer roundTimer = () -> {};

    SimulatedCiCluster(CiEnvironment environment, Policy policy, Consumer<QueueEvent> eventListener) {
        this.environment = environment;
        this.policy = policy;
        this.eventListener = eventListener;
        this.planner = createPlanner();
    }

    QueueView getView() {
        return machine.getView();
    }

    int getLogLength() {
        return log.size();
    }

    /** Returns whether the state machine accepted {@code command}. */
    boolean applyCommand(Command command) {
        // The queue's time runs ahead of the ids of builds, as a wall clock does.
        Entry entry = new Entry(1_000_000 + environment.getNowMs(), command);
        log.add(entry);
        Transition transition = machine.applyCommand(entry.timeMs, command);
        planner.observeTransition(transition);
        transition.events().forEach(eventListener);
        scheduleRound(10);
        return transition.rejection() == null;
    }

    /** Discards all entries but the first {@code length}, and starts the next epoch. */
    void restoreLog(int length) {
        long epoch = machine.getCluster().getEpoch() + 1;
        log.subList(length, log.size()).clear();
        machine = new QueueStateMachine(new InMemoryChangeHistory());
        log.forEach(entry -> machine.applyCommand(entry.timeMs, entry.command));
        planner = createPlanner();
        EpochCommands.createCommands(epoch, null, List.of(), machine.getCluster(), 0)
                .forEach(this::applyCommand);
        applyCommand(new Command.CloseSession(SessionId.PREVIOUS_EPOCH));
    }

    @Override
    public BuildRequest createRequest(Run run) {
        return machine.createBuildRequest(run);
    }

    @Override
    public BuildReport correctReport(Run run, BuildReport report) {
        return report;
    }

    private Planner createPlanner() {
        return new AttributingPlanner(getView(), policy.createPlanner(getView(), List.of()));
    }

    private void scheduleRound(long delayMs) {
        roundTimer.cancel();
        roundTimer = environment.loop.scheduleTask(delayMs, () -> {
            landChanges();
            long timeMs = 1_000_000 + environment.getNowMs();
            List<Command> commands = planner.planRound(timeMs);
            commands.forEach(this::applyCommand);
            long timerAtMs = getView().getAttribution().getNextTimerAtMs();
            if (timerAtMs <= timeMs) {
                applyCommand(new Command.AdvanceTime());
            } else if (commands.isEmpty()) {
                scheduleRound(
                        Longs.constrainToRange(Math.min(planner.getNextRoundAtMs(), timerAtMs) - timeMs, 10, 60_000));
            }
        });
    }

    private void landChanges() {
        if (getView().getMainline().getIntent() != null) {
            applyCommand(new MainlineCommand.CompleteLanding("intent"));
        }
        List<LandingIntent.Member> members = LandableUnit.findUnits(getView(), 100).stream()
                .flatMap(unit -> unit.changes().stream()
                        .map(change ->
                                new LandingIntent.Member(change.getId(), "commit-" + change.getId(), unit.group())))
                .toList();
        if (!members.isEmpty()) {
            assertThat(applyCommand(new MainlineCommand.BeginLanding(
                            new LandingIntent("intent", getView().getMainline().getCommit(), "", 0, members))))
                    .isTrue();
            landChanges();
        }
    }
}
