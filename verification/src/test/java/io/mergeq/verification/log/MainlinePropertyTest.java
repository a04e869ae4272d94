package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.MoveLimit;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.planner.attribution.FailureAttribution;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random commands on a queue with a repository, against the history checker and a replica restored at each step. */
class MainlinePropertyTest {
    private static final SessionId SESSION = new SessionId("session");

    private final InMemoryChangeHistory replicaHistory = new InMemoryChangeHistory();
    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final QueueView queue = machine.getView();
    private final TransitionConverter converter = new TransitionConverter();
    private final HistoryChecker checker = HistoryChecker.forCluster(0);
    private final Map<BuildId, BuildRequest> requestsAtFunding = new HashMap<>();
    private final FailureAttribution attribution = new FailureAttribution(queue);
    private QueueStateMachine replica = new QueueStateMachine(replicaHistory);

    static LongStream listSeeds() {
        return LongStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsPromisesAndFinishesEveryChange(long seed) {
        RandomMainlineCommands commands = new RandomMainlineCommands(new SplittableRandom(seed), queue);
        applyCommand(new Command.InitializeQueue(6));
        applyCommand(new Command.OpenSession(SESSION, "worker", 6));
        applyCommand(commands.createFixingPush());
        for (int index = 0; index < 600; index++) {
            applyCommand(commands.generateCommand());
        }

        applyCommand(commands.createCompletion());
        applyCommand(commands.createFixingPush());
        for (int round = 0; round < 4; round++) {
            // The backoff of checks elapses.
            applyCommand(new Control.SetChangeUrgent(new ChangeId("c0"), false, "admin"));
            List.copyOf(queue.getPendingChanges()).forEach(change -> {
                applyCommand(new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, List.of()));
                passAllBuilds();
            });
            passAllBuilds();
            applyCommand(commands.createIntent());
            applyCommand(commands.createCompletion());
        }
        assertThat(checker.finishCheck().violation()).isNull();
    }

    private void passAllBuilds() {
        for (Run run : queue.getLedger().getCluster().getSessionRuns(SESSION)) {
            applyCommand(new Command.FinishBuild(run.getId(), SESSION, BuildReport.of(BuildResult.PASSED)));
        }
    }

    private Rejection applyCommand(Command command) {
        replica = QueueStateMachine.restoreSnapshot(replica.createSnapshot(), replicaHistory);
        Transition transition = machine.applyCommand(
                queue.getTimeMs() + (command instanceof Control.SetChangeUrgent ? MoveLimit.ROUND_DURATION_MS : 1),
                command);
        assertThat(replica.applyCommand(transition.timeMs(), command)).isEqualTo(transition);
        converter.convertTransition(transition).forEach(checker::checkEntry);
        for (Build build : replica.getView().getLedger().getChargedBuilds()) {
            if (build.getRecord().state() == BuildState.RUNNING) {
                BuildRequest request =
                        replica.createBuildRequest(build.getRuns().get(0));
                assertThat(request).isEqualTo(requestsAtFunding.computeIfAbsent(build.getId(), id -> request));
            }
        }
        attribution.observeTransition(transition);
        attribution.planRound(queue.getTimeMs()).stream()
                .findFirst()
                .ifPresent(proposal -> assertThat(applyCommand(proposal))
                        .as("rejection of %s", proposal)
                        .isNull());
        return transition.rejection();
    }
}
