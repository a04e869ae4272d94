package io.mergeq.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.clock.QueueClock;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.coordinator.storage.StoreFollower;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.planner.Policy;
import io.mergeq.protocol.storage.CommandBatch;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerReplicaTest {
    private static final SessionId SESSION = new SessionId("session");

    private final VirtualEventLoop plannerLoop = new VirtualEventLoop();
    private final QueueStore store = QueueStore.createInMemory();
    private final PlannerReplica replica = new PlannerReplica(plannerLoop, store, Policy.SINGLE_PATH);

    @ParameterizedTest
    @ValueSource(ints = {1, StoreFollower.MAX_BACKLOG_BYTES / 4, StoreFollower.MAX_BACKLOG_BYTES})
    void copyReachesTheStoresStateFromAnyBacklog(int entryBytes) {
        applyCommands(
                entryBytes,
                new Command.InitializeQueue(2),
                new Command.OpenSession(SESSION, "worker", 2),
                createSubmission("a"),
                createSubmission("b"),
                createFunding("a"),
                createFunding("b"),
                new Command.CancelChange(new ChangeId("b"), "author", false),
                new Command.FinishBuild(new BuildId(1), SESSION, BuildReport.of(BuildResult.PASSED)),
                createSubmission("a"),
                createSubmission("c"));
        CompletableFuture<List<Object>> summary =
                replica.readPlanner(QueueName.DEFAULT, (queue, planner) -> summarizeQueue(queue));
        plannerLoop.advanceTime(0);

        assertThat(summary).isCompletedWithValue(summarizeQueue(store.getView()));
    }

    @Test
    void plansNoRoundUntilItHasAppliedThePreviousOne() {
        List<Command> proposed = new ArrayList<>();
        applyCommands(
                1,
                new Command.InitializeQueue(2),
                new Command.OpenSession(SESSION, "worker", 2),
                createSubmission("a"));
        Runnable stopper = replica.startPlanning(new QueueClock(plannerLoop, () -> Instant.EPOCH), round -> {
            proposed.addAll(round);
            applyCommands(1, round.toArray(Command[]::new));
            return CompletableFuture.completedFuture(null);
        });
        plannerLoop.advanceTime(1_000);
        stopper.run();
        applyCommands(1, createSubmission("b"));
        plannerLoop.advanceTime(1_000);

        assertThat(proposed).containsExactly(createFunding("a"));
    }

    @Test
    void plansARoundAfterItSkipsItsBacklog() {
        List<Command> proposed = new ArrayList<>();
        applyCommands(1, new Command.InitializeQueue(1), new Command.OpenSession(SESSION, "worker", 1));
        var unused = replica.startPlanning(new QueueClock(plannerLoop, () -> Instant.EPOCH), round -> {
            proposed.addAll(round);
            return new CompletableFuture<>();
        });
        plannerLoop.advanceTime(1_000);

        applyCommands(StoreFollower.MAX_BACKLOG_BYTES + 1, createSubmission("a"), createSubmission("b"));
        plannerLoop.advanceTime(1_000);

        assertThat(proposed).containsExactly(createFunding("a"));
    }

    /** The upgrade has no event, and leaves to the planner the check that ends the breakage. */
    @Test
    void plansARoundAfterTheRulesVersionRises() {
        List<Command> proposed = new ArrayList<>();
        BuildReport failure = BuildReport.of(BuildResult.FAILED);
        applyCommands(
                1,
                new Command.InitializeQueue(1),
                new Command.OpenSession(SESSION, "worker", 1),
                new MainlineCommand.UpdateMainline(
                        new MainlineUpdate(null, "broken", false, List.of("target"), false, List.of(), List.of()), 0),
                new Command.FinishBuild(new BuildId(1), SESSION, failure),
                new Command.FinishBuild(new BuildId(2), SESSION, failure));
        var unused = replica.startPlanning(new QueueClock(plannerLoop, () -> Instant.EPOCH), round -> {
            proposed.addAll(round);
            return new CompletableFuture<>();
        });
        plannerLoop.advanceTime(1_000);

        applyCommands(1, new Command.RaiseRulesVersion(RulesVersion.V3));
        plannerLoop.advanceTime(1_000);

        assertThat(proposed).singleElement().isInstanceOf(AttributionCommand.FundCheck.class);
    }

    @Test
    void reportsRoundsAndLag() {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        replica.getMetrics().bindTo(registry);
        applyCommands(1, new Command.InitializeQueue(1));
        var unused = replica.startPlanning(
                new QueueClock(plannerLoop, () -> Instant.EPOCH), round -> new CompletableFuture<>());
        plannerLoop.advanceTime(1_000);

        assertThat(registry.get("mergeq.planning.round").timer().count()).isEqualTo(1);
        assertThat(registry.get("mergeq.planner.lag").timeGauge().value()).isZero();
    }

    private void applyCommands(int entryBytes, Command... commands) {
        for (Command command : commands) {
            CommandBatch entry = new CommandBatch(0, List.of(command));
            store.applyEntry(
                    entry, transition -> assertThat(transition.rejection()).isNull());
            replica.getFollower().applyEntry(entry, entryBytes);
        }
    }

    private static List<Object> summarizeQueue(QueueView queue) {
        return List.of(
                queue.getPendingChanges().stream().map(PendingChange::getId).toList(),
                queue.getLedger().getChargedBuilds().stream()
                        .map(Build::getRecord)
                        .toList(),
                queue.getFinalCount(FinalState.LANDED),
                queue.getNextSequence());
    }

    private static Command createFunding(String id) {
        return new Command.FundBuild(new ChangeId(id), BuildKind.SPECULATIVE, List.of());
    }

    private static Command createSubmission(String id) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of("target"), 1, null);
        return new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "author", id));
    }
}
