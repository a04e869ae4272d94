package io.mergeq.benchmarks.planner;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.Build;
import io.mergeq.planner.Planner;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;

/** Drives a queue of 800 slots with a round after every command, and times each step that cannot be interrupted. */
final class BacklogRun {
    private static final double DEFECT_PROBABILITY = 0.07;
    private static final long SUBMISSION_INTERVAL_MS = 5;

    private final SyntheticQueue queue = new SyntheticQueue(800);
    private final StepTimes times = new StepTimes();
    private final Set<ChangeId> defectiveChanges = new HashSet<>();
    private final Random random = new Random(2);
    private final Planner planner;

    BacklogRun(String policyName) {
        this.planner = queue.createPlanner(policyName);
    }

    StepTimes getTimes() {
        return times;
    }

    void submitChanges(int changeCount, Supplier<List<String>> targets) {
        for (int index = 0; index < changeCount; index++) {
            String id = "change-" + index;
            if (random.nextDouble() < DEFECT_PROBABILITY) {
                defectiveChanges.add(new ChangeId(id));
            }
            queue.advanceTime(SUBMISSION_INTERVAL_MS);
            applyCommand("submit", SyntheticQueue.createSubmission(id, targets.get()));
            runRounds();
        }
    }

    /** Finishes cancelling builds at once, and the others in funding order. */
    void finishBuilds(int resultCount) {
        for (int index = 0; index < resultCount && queue.getChargedCount() > 0; index++) {
            BuildSpec build = queue.getOldestBuild().getSpec();
            queue.advanceTime(Math.max(0, build.fundedAtMs() + SyntheticQueue.BUILD_DURATION_MS - queue.getNowMs()));
            boolean fails = defectiveChanges.contains(build.head())
                    || build.assumesLanded().listIds(queue.getView()).stream().anyMatch(defectiveChanges::contains);
            BuildResult result = fails ? BuildResult.FAILED : BuildResult.PASSED;
            long startNs = System.nanoTime();
            applyCommand("result", SyntheticQueue.createReport(queue.getOldestBuild(), result));
            for (Build charged : List.copyOf(queue.getView().getLedger().getChargedBuilds())) {
                if (charged.getRecord().state() == BuildState.CANCELLING) {
                    applyCommand("other command", SyntheticQueue.createReport(charged, BuildResult.CANCELLED));
                }
            }
            runRounds();
            times.recordDuration("result to funding", System.nanoTime() - startNs);
        }
    }

    private void runRounds() {
        List<Command> commands;
        do {
            boolean prepared = false;
            while (!prepared) {
                prepared = times.measureStep("prepareRound", () -> planner.prepareRound(queue.getNowMs()));
            }
            commands = times.measureStep("planRound", () -> planner.planRound(queue.getNowMs()));
            commands.forEach(command -> applyCommand("other command", command));
        } while (!commands.isEmpty());
    }

    private void applyCommand(String step, Command command) {
        long startNs = System.nanoTime();
        planner.observeTransition(queue.applyCommand(command));
        times.recordDuration(step, System.nanoTime() - startNs);
    }
}
