package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.GroupLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.VerdictRules;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** {@link GroupQueue} checks each landing. */
class GroupPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("groups.seedCount", 150);

    @Test
    void mainlineEqualsATestedTreeUnderRandomCommands() {
        int groupLandingCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            GroupQueue queue = new GroupQueue();
            if (seed % 2 == 1) {
                queue.connectRepository();
            }
            try {
                for (int step = 0; step < 250; step++) {
                    queue.findRejection(generateCommand(queue.view, random, step));
                }
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
            groupLandingCount += queue.groupLandingCount;
        }

        assertThat(groupLandingCount).isGreaterThan(2 * SEED_COUNT);
    }

    private static Command generateCommand(QueueView queue, SplittableRandom random, int step) {
        List<ChangeId> ids = queue.getPendingAndHeldChanges().stream()
                .map(PendingChange::getId)
                .toList();
        List<Run> runs = List.copyOf(queue.getLedger().getRuns());
        if (ids.size() < 3 || (ids.size() < 8 && random.nextInt(5) == 0)) {
            String parent = ids.isEmpty() || random.nextInt(6) > 0
                    ? null
                    : chooseElement(ids, random).value();
            String target = random.nextInt(25) == 0 ? ChangeSpec.ALL_TARGETS : "t" + random.nextInt(6);
            return TestQueue.createSubmission("c" + step, parent, target, "t" + random.nextInt(12));
        }
        ChangeId id = chooseElement(ids, random);
        BuildKind kind = chooseElement(
                List.of(
                        BuildKind.SPECULATIVE,
                        BuildKind.SPECULATIVE,
                        BuildKind.SPECULATIVE,
                        BuildKind.HEDGE,
                        BuildKind.PROBE),
                random);
        int draw = random.nextInt(100);
        if (draw < 30) {
            return new Command.FundGroup(
                    chooseSubset(ids, random, 0.4),
                    kind,
                    chooseSubset(ids, random, 0.1),
                    chooseSubset(ids, random, 0.2));
        } else if (draw < 40) {
            return new Command.FundBuild(id, kind, chooseSubset(ids, random, 0.1));
        } else if (draw < 62 && !runs.isEmpty()) {
            return new Command.FinishBuild(
                    chooseElement(runs, random).getId(),
                    GroupQueue.SESSION,
                    BuildReport.of(random.nextInt(8) == 0 ? BuildResult.FAILED : BuildResult.PASSED));
        } else if (draw < 76) {
            return switch (random.nextInt(6)) {
                case 0 -> new Command.CancelChange(id, "admin", true);
                case 1 -> new Command.HoldSuspect(id);
                case 2 -> new Control.SetChangeUrgent(id, random.nextBoolean(), "admin");
                case 3 -> new Command.RequirePasses(id, random.nextInt(1, 3));
                case 4 ->
                    random.nextInt(4) == 0
                            ? new Control.PauseLanding("", "admin", true)
                            : new Control.ResumeLanding("admin");
                default -> new Command.PreemptBuild(new BuildId(queue.getLastBuildId()));
            };
        }
        return generateLandingStep(queue, random);
    }

    /** Proposes single passes and groups, of which some lack a member. */
    private static Command generateLandingStep(QueueView queue, SplittableRandom random) {
        if (queue.getMainline().getCommit() == null) {
            return new Command.AdvanceTime();
        }
        if (queue.getMainline().getIntent() != null) {
            return random.nextInt(6) == 0
                    ? new MainlineCommand.AbandonLanding("intent", "")
                    : new MainlineCommand.CompleteLanding("intent");
        }
        List<LandingIntent.Member> members = new ArrayList<>();
        VerdictRules.findLandableChanges(queue, random.nextInt(3))
                .forEach(change -> members.add(new LandingIntent.Member(change.getId(), "commit-" + change)));
        for (Build group : chooseSubset(List.copyOf(queue.getGroups().getGroups()), random, 0.5)) {
            if (group.getRecord().result() != null || random.nextInt(10) == 0) {
                chooseSubset(GroupLedger.listPendingMembers(group), random, 0.9)
                        .forEach(change -> members.add(
                                new LandingIntent.Member(change.getId(), "commit-" + change, group.getId())));
            }
        }
        return new MainlineCommand.BeginLanding(
                new LandingIntent("intent", queue.getMainline().getCommit(), "", 0, members));
    }

    private static <T> List<T> chooseSubset(List<T> elements, SplittableRandom random, double probability) {
        return elements.stream()
                .filter(element -> random.nextDouble() < probability)
                .toList();
    }

    private static <T> T chooseElement(List<T> elements, SplittableRandom random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
