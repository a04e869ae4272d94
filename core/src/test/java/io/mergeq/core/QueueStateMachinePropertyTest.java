package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SlotLedger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class QueueStateMachinePropertyTest {
    private static final int COMMAND_COUNT = 600;
    private static final int MAX_FINAL_ROUNDS = 200;
    private static final Command INITIALIZATION = new Command.InitializeQueue(10);

    @Property(seed = "1", tries = 150, shrinking = ShrinkingMode.OFF)
    void invariantsHoldAfterEveryCommandAndEveryChangeCanFinish(@ForAll long seed) {
        QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
        QueueView queue = machine.getView();
        ReferenceModel model = new ReferenceModel();
        Consumer<Command> applyAndCheck = command -> {
            if (command instanceof AttributionCommand.DecideOvertaking decision) {
                model.overtakingChanges.add(decision.change());
            }
            machine.applyCommand(queue.getTimeMs() + 1_000, command).events().forEach(model::applyEvent);
            new ModelComparison(model).checkInvariants(queue);
        };
        applyAndCheck.accept(INITIALIZATION);
        RandomCommands commands = new RandomCommands(new SplittableRandom(seed), queue);
        for (int index = 0; index < COMMAND_COUNT; index++) {
            applyAndCheck.accept(commands.generateCommand());
        }

        finishAllChanges(queue, applyAndCheck);
        assertThat(queue.getPendingAndHeldChanges()).isEmpty();
        assertThat(queue.getLedger().getChargedBuilds()).isEmpty();
    }

    @Property(seed = "2", tries = 100, shrinking = ShrinkingMode.OFF)
    void rejectedOrRepeatedCommandChangesNothing(@ForAll long seed) {
        QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
        QueueStateMachine filteredMachine = new QueueStateMachine(new InMemoryChangeHistory());
        RandomCommands commands = new RandomCommands(new SplittableRandom(seed), machine.getView());
        for (int index = 0; index < COMMAND_COUNT; index++) {
            Command command = index == 0 ? INITIALIZATION : commands.generateCommand();
            Transition transition = machine.applyCommand(0, command);
            // These change the state without an event: a repeated outage or fault, and the end of a deferral.
            boolean mayBeSilent = command instanceof AttributionCommand;
            if (transition.rejection() == null
                    && (mayBeSilent || !transition.events().isEmpty())) {
                assertThat(filteredMachine.applyCommand(0, command)).isEqualTo(transition);
            }
            assertThat(machine.createSnapshot()).isEqualTo(filteredMachine.createSnapshot());
        }
    }

    @Property(seed = "3", tries = 100, shrinking = ShrinkingMode.OFF)
    void machineRestoredAtAnyPointBehavesIdentically(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        QueueStateMachine original = new QueueStateMachine(new InMemoryChangeHistory());
        InMemoryChangeHistory restoredHistory = new InMemoryChangeHistory();
        QueueStateMachine restored = new QueueStateMachine(restoredHistory);
        RandomCommands commands = new RandomCommands(random, original.getView());
        Map<BuildId, BuildRequest> requestsAtFunding = new HashMap<>();
        int restoreInterval = random.nextBoolean() ? 1 : random.nextInt(2, 50);
        for (int index = 0; index < COMMAND_COUNT; index++) {
            if (index % restoreInterval == 0) {
                restored = QueueStateMachine.restoreSnapshot(restored.createSnapshot(), restoredHistory);
            }
            Command command = index == 0 ? INITIALIZATION : commands.generateCommand();
            long previousTimeMs = original.getView().getTimeMs();
            long timeMs = previousTimeMs + random.nextInt(-5, 10);
            Transition expected = original.applyCommand(timeMs, command);

            assertThat(expected.timeMs()).isEqualTo(Math.max(previousTimeMs, timeMs));
            assertThat(restored.applyCommand(timeMs, command)).isEqualTo(expected);
            assertThat(restored.createSnapshot()).isEqualTo(original.createSnapshot());
            for (Build build : restored.getView().getLedger().getChargedBuilds()) {
                if (build.getRecord().state() == BuildState.RUNNING) {
                    BuildRequest request =
                            restored.createBuildRequest(build.getRuns().get(0));
                    assertThat(request).isEqualTo(requestsAtFunding.computeIfAbsent(build.getId(), id -> request));
                }
            }
        }
    }

    private static void finishAllChanges(QueueView queue, Consumer<Command> applyCommand) {
        SlotLedger ledger = queue.getLedger();
        ledger.getSessions().forEach(session -> applyCommand.accept(new Command.CloseSession(session.id())));
        SessionId session = new SessionId("healthy");
        applyCommand.accept(new Command.OpenSession(session, "healthy", 1));
        applyCommand.accept(new Control.SetBudget(1, "admin"));
        applyCommand.accept(new Control.ResumeLanding("admin"));
        for (int round = 0;
                round < MAX_FINAL_ROUNDS
                        && !(queue.getPendingAndHeldChanges().isEmpty()
                                && ledger.getChargedBuilds().isEmpty());
                round++) {
            Fault fault = queue.getAttribution().getMainlineFault();
            if (fault != null) {
                verifyMainline(fault, queue, session, applyCommand);
            }
            queue.getPendingChanges().stream()
                    .filter(PendingChange::isFailureDeferred)
                    .findFirst()
                    .ifPresent(change -> applyCommand.accept(new AttributionCommand.DiscardBuilds(
                            change.getId(),
                            change.getBuildRecords().stream()
                                    .map(build -> build.spec().id())
                                    .toList())));
            queue.getPendingChanges().stream()
                    .findFirst()
                    .filter(PendingChange::isAwaitingCheck)
                    .ifPresent(change ->
                            applyCommand.accept(new AttributionCommand.DecideOvertaking(change.getId(), true)));
            queue.getPendingChanges().stream()
                    .findFirst()
                    .ifPresent(change -> applyCommand.accept(
                            new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, List.of())));
            for (Run run : ledger.getCluster().getSessionRuns(session)) {
                applyCommand.accept(new Command.FinishBuild(run.getId(), session, BuildReport.of(BuildResult.PASSED)));
            }
        }
    }

    private static void verifyMainline(
            Fault fault, QueueView queue, SessionId session, Consumer<Command> applyCommand) {
        applyCommand.accept(
                new AttributionCommand.FundCheck(Purpose.RECOVERY, fault.targets(), fault.trigger(), session, null));
        BuildId check = new BuildId(queue.getLastBuildId());
        applyCommand.accept(new Command.FinishBuild(check, session, BuildReport.of(BuildResult.PASSED)));
        applyCommand.accept(new AttributionCommand.VerifyMainline(check));
    }
}
