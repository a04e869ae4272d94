package io.mergeq.benchmarks.planner;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A state machine with one large worker, and a few landed changes from which a planner learns the build duration. */
final class SyntheticQueue {
    static final long BUILD_DURATION_MS = 18 * 60_000;

    private static final SessionId SESSION = new SessionId("session");
    private static final int LANDED_CHANGE_COUNT = 5;
    private static final int DEPENDENCY_WINDOW = 300;

    private static final List<ChangeOutcome> LANDED_OUTCOMES = landChanges();

    private final InMemoryChangeHistory history = new InMemoryChangeHistory();
    private final QueueStateMachine machine = new QueueStateMachine(history);
    private long nowMs;

    SyntheticQueue(int budget) {
        applyCommand(new Command.InitializeQueue(budget));
        applyCommand(new Command.OpenSession(SESSION, "worker", budget));
    }

    private static List<ChangeOutcome> landChanges() {
        SyntheticQueue queue = new SyntheticQueue(LANDED_CHANGE_COUNT);
        for (int index = 0; index < LANDED_CHANGE_COUNT; index++) {
            String id = "landed-" + index;
            queue.applyCommand(createSubmission(id, List.of(id)));
            queue.applyCommand(new Command.FundBuild(new ChangeId(id), BuildKind.SPECULATIVE, List.of()));
        }
        queue.advanceTime(BUILD_DURATION_MS);
        for (Build build : List.copyOf(queue.getView().getLedger().getChargedBuilds())) {
            queue.applyCommand(createReport(build, BuildResult.PASSED));
        }
        return queue.history.getChanges().stream().map(FinalChange::outcome).toList();
    }

    /** Returns a queue in which each head depends on 10 to 16 of the 300 changes before it, or on all if fewer exist. */
    static SyntheticQueue createWithHeads(int headCount, int budget, long seed) {
        Random random = new Random(seed);
        List<List<String>> targets = new ArrayList<>();
        for (int head = 0; head < headCount; head++) {
            targets.add(new ArrayList<>(List.of("own-" + head)));
            int[] dependencies = random.ints(Math.max(0, head - DEPENDENCY_WINDOW), Math.max(1, head))
                    .distinct()
                    .limit(Math.min(head, random.nextInt(10, 17)))
                    .toArray();
            for (int dependency : dependencies) {
                String sharedTarget = "shared-" + dependency + "-" + head;
                targets.get(dependency).add(sharedTarget);
                targets.get(head).add(sharedTarget);
            }
        }
        SyntheticQueue queue = new SyntheticQueue(budget);
        for (int head = 0; head < headCount; head++) {
            queue.applyCommand(createSubmission("change-" + head, targets.get(head)));
        }
        return queue;
    }

    static Command createSubmission(String id, List<String> targets) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", targets, 50, null);
        return new Command.SubmitChange(new Submission(spec, new Payload("benchmark", "", List.of()), "author", id));
    }

    static Command createReport(Build build, BuildResult result) {
        return new Command.FinishBuild(build.getId(), SESSION, BuildReport.of(result));
    }

    /** Creates the planner of a {@link Policy}, or the {@link RecomputingPlanner}. */
    Planner createPlanner(String policyName) {
        if (policyName.equals(RecomputingPlanner.NAME)) {
            return new RecomputingPlanner(getView());
        }

        return requirePolicy(policyName).createPlanner(getView(), LANDED_OUTCOMES);
    }

    static Policy requirePolicy(String name) {
        return Policy.findByName(name).orElseThrow(() -> new IllegalArgumentException("unknown policy " + name));
    }

    Transition applyCommand(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        if (transition.rejection() != null && !(command instanceof Command.FailChange)) {
            throw new IllegalStateException(command + " was rejected: " + transition.rejection());
        }
        return transition;
    }

    /** Plans one round after completing its preparation. */
    List<Command> planFullRound(Planner planner) {
        boolean prepared = false;
        while (!prepared) {
            prepared = planner.prepareRound(nowMs);
        }
        return planner.planRound(nowMs);
    }

    /** Plans one round, applies its commands, and returns them. */
    List<Command> runRound(Planner planner) {
        List<Command> commands = planFullRound(planner);
        commands.forEach(command -> planner.observeTransition(applyCommand(command)));
        return commands;
    }

    QueueView getView() {
        return machine.getView();
    }

    Build getOldestBuild() {
        return getView().getLedger().getChargedBuilds().iterator().next();
    }

    int getChargedCount() {
        return getView().getLedger().getChargedBuilds().size();
    }

    long getNowMs() {
        return nowMs;
    }

    void advanceTime(long durationMs) {
        nowMs += durationMs;
    }
}
