package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One planner follows random moves, holds, releases, invalidations and failures, and proposes only valid commands. */
class QueueEventPropertyTest {
    private static final int STEP_COUNT = 700;
    private static final List<String> TARGETS = List.of("a", "a", "a", "a", "b", "c", "d", ChangeSpec.ALL_TARGETS);

    private PlannedQueue queue;
    private Random random;

    @ParameterizedTest
    @EnumSource(Policy.class)
    void firstChangeGetsItsPassAfterAnyEvents(Policy policy) {
        for (int seed = 0; seed < 4; seed++) {
            random = new Random(seed);
            queue = new PlannedQueue(policy, 30);
            pushCommit("initial", false);
            for (int step = 0; step < STEP_COUNT; step++) {
                applyRandomEvent("c" + step);
                queue.advanceTime(1_000);
                queue.runRound();
            }
            for (int round = 0; round < 20; round++) {
                queue.runRoundsUntilIdle();
                queue.advanceTime(600_000);
                List.copyOf(queue.getView().getLedger().getChargedBuilds())
                        .forEach(build -> queue.finishBuild(build, BuildResult.PASSED));
            }

            assertThat(VerdictRules.findLandableChanges(queue.getView(), 1))
                    .as("seed %d", seed)
                    .isNotEmpty();
        }
    }

    private void applyRandomEvent(String id) {
        List<PendingChange> pending = List.copyOf(queue.getView().getPendingChanges());
        List<Build> builds = List.copyOf(queue.getView().getLedger().getChargedBuilds());
        int choice = pending.isEmpty() || builds.isEmpty() ? 0 : random.nextInt(100);
        if (choice < 25) {
            queue.submitChange(id, chooseElement(TARGETS), chooseElement(TARGETS));
        } else if (choice < 30) {
            queue.submitStackedChange(id, chooseElement(pending).toString(), chooseElement(TARGETS));
        } else if (choice < 34) {
            queue.applyCommand(
                    new Control.SetChangeUrgent(chooseElement(pending).getId(), true, "admin"));
        } else if (choice < 38) {
            queue.applyCommand(new Control.SetChangeUrgent(pending.get(0).getId(), false, "admin"));
        } else if (choice < 42) {
            queue.applyCommand(new Command.CancelChange(chooseElement(pending).getId(), "admin", true));
        } else if (choice < 43) {
            pushCommit(id, random.nextBoolean());
        } else if (choice < 55) {
            Build build = chooseElement(builds);
            queue.finishBuild(
                    build,
                    BuildResult.FAILED,
                    build.getHead().getSpec().targets().stream()
                            .limit(random.nextInt(3))
                            .toArray(String[]::new));
        } else {
            queue.finishBuild(builds.get(0), BuildResult.PASSED);
        }
    }

    private void pushCommit(String commit, boolean rewritten) {
        QueueView view = queue.getView();
        MainlineUpdate update = new MainlineUpdate(
                view.getMainline().getCommit(),
                commit,
                rewritten,
                List.of(chooseElement(TARGETS)),
                random.nextInt(5) == 0,
                List.of(),
                List.of());
        queue.applyCommand(new MainlineCommand.UpdateMainline(update, view.getNextSequence(), true));
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
