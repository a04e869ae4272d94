package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the steps of operations on a backlog, at two sizes that are ten times apart. */
class BoundedWorkTest {
    private static final int SLOT_COUNT = 8_000;

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final QueueView queue = machine.getView();

    @BeforeEach
    void connectWorker() {
        applyCommand(new Command.InitializeQueue(SLOT_COUNT));
        applyCommand(new Command.OpenSession(new SessionId("session"), "worker", SLOT_COUNT));
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 500})
    void searchesReadNoChangeOncePerSharedTarget(int targetCount) {
        int changeCount = 400;
        for (int index = 0; index < changeCount; index++) {
            submitChange("wide" + index, null, createTargets(targetCount));
            submitChange("unrelated" + index, null, "own" + index);
        }
        assertThat(getChange("wide0").getConflictQueues()).hasSize(2);
        // Now no two targets share a queue.
        for (String target : createTargets(targetCount)) {
            submitChange(target, null, target);
            applyCommand(new Command.CancelChange(new ChangeId(target), "admin", true));
        }
        PendingChange first = getChange("wide0");
        PendingChange last = getChange("wide" + (changeCount - 1));

        List<Runnable> searches = List.of(
                () -> assertThat(last.countDependencies()).isEqualTo(changeCount - 1),
                () -> assertThat(first.getDependents()).hasSize(changeCount - 1),
                () -> fundBuild(last.toString()),
                () -> applyCommand(new Command.CancelChange(first.getId(), "admin", true)));
        for (Runnable search : searches) {
            assertThat(countSteps(search)).isBetween(1L, 16L * changeCount + 4L * targetCount);
        }
    }

    @Test
    void searchesFindExactlyTheConflictingChanges() {
        Random random = new Random(1);
        for (int index = 0; index < 300; index++) {
            int offset = 30 * random.nextInt(3);
            String[] targets = random.ints(1 + random.nextInt(random.nextBoolean() ? 2 : 60), offset, offset + 40)
                    .mapToObj(target -> "target" + target)
                    .toArray(String[]::new);
            submitChange("c" + index, null, random.nextInt(50) == 0 ? new String[] {ChangeSpec.ALL_TARGETS} : targets);
            if (random.nextInt(10) == 0) {
                fundBuild("c" + index);
            }
        }
        for (PendingChange change : queue.getPendingChanges()) {
            List<PendingChange> dependencies =
                    queue.getPendingChanges().stream().filter(change::dependsOn).toList();
            List<PendingChange> dependents = queue.getPendingChanges().stream()
                    .filter(other -> other.dependsOn(change))
                    .toList();
            assertThat(change.getDependencies()).isEqualTo(dependencies);
            assertThat(change.countDependencies()).isEqualTo(dependencies.size());
            assertThat(change.listNearestDependencies(40))
                    .isEqualTo(dependencies.subList(Math.max(0, dependencies.size() - 40), dependencies.size()));
            assertThat(change.allDependenciesMatch(dependencies::contains)).isTrue();
            dependencies.forEach(excluded -> assertThat(change.allDependenciesMatch(other -> other != excluded))
                    .isFalse());
            assertThat(change.getDependents()).isEqualTo(dependents);
            assertThat(change.conflicts.listBuiltDependents())
                    .isEqualTo(dependents.stream()
                            .filter(PendingChange::hasHadBuild)
                            .toList());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1_000})
    void confirmationUpdatesEachLaterBuildOnce(int changeCount) {
        IntStream.range(0, changeCount).forEach(index -> submitChange("restored" + index, null, "app"));
        List<PendingChange> restored = List.copyOf(queue.getPendingChanges());
        applyCommand(new Control.RequireConfirmation("restore"));
        for (int index = 0; index < changeCount; index++) {
            submitChange("later" + index, null, "app");
            fundBuild("later" + index);
        }
        PendingChange last = getChange("later" + (changeCount - 1));

        long stepCount = countSteps(() -> applyCommand(new Control.ConfirmChanges(
                restored.stream().map(PendingChange::getId).toList(), "admin")));

        // Up to 256 omissions of a build are indexed one by one.
        assertThat(stepCount).isBetween(1L, (changeCount > 256 ? 10L : 266L) * changeCount);
        assertThat(last.getRunningBuilds().get(0).getOmittedDependencies()).isEqualTo(restored);
        BuildSpec build = fundBuild("restored0");
        applyCommand(new Command.FinishBuild(build.id(), build.session(), BuildReport.of(BuildResult.PASSED)));
        assertThat(queue.getLedger().getChargedBuilds())
                .hasSize(changeCount)
                .allMatch(each -> each.getRecord().cancelReason() == CancelReason.REFUTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1_000})
    void urgentStackReadsTheBacklogOnce(int changeCount) {
        IntStream.range(0, changeCount).forEach(index -> submitChange("backlog" + index, null, "app"));
        for (int index = 0; index < changeCount; index++) {
            submitChange("stack" + index, index == 0 ? null : "stack" + (index - 1), "app");
        }

        for (boolean isUrgent : List.of(true, false)) {
            Control control = new Control.SetChangeUrgent(new ChangeId("stack" + (changeCount - 1)), isUrgent, "admin");
            assertThat(countSteps(() -> applyCommand(control))).isBetween(1L, 20L * changeCount);
            assertThat(getChange("stack0").hasDependencies()).isNotEqualTo(isUrgent);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 500})
    void moveReadsNoChangeOncePerSharedTarget(int targetCount) {
        int changeCount = 400;
        for (int index = 0; index < changeCount; index++) {
            submitChange("wide" + index, null, createTargets(targetCount));
            fundBuild("wide" + index);
        }
        for (String target : createTargets(targetCount)) {
            submitChange(target, null, target);
            applyCommand(new Command.CancelChange(new ChangeId(target), "admin", true));
        }
        PendingChange last = getChange("wide" + (changeCount - 1));

        long stepCount = countSteps(() -> applyCommand(new Control.SetChangeUrgent(last.getId(), true, "admin")));

        assertThat(stepCount).isBetween(1L, 16L * changeCount + 4L * targetCount);
        assertThat(getChange("wide0").getRunningBuilds().get(0).getOmittedDependencies())
                .containsExactly(last);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 500})
    void commandsThatCannotEndAHoldReadNoSuspect(int suspectCount) {
        submitChange("first", null, "app");
        for (int index = 0; index < suspectCount; index++) {
            submitChange("suspect" + index, null, "app");
            applyCommand(new Command.HoldSuspect(new ChangeId("suspect" + index)));
        }

        assertThat(countSteps(() -> submitChange("other", null, "other"))).isZero();
        applyCommand(new Command.CancelChange(new ChangeId("first"), "admin", true));
        assertThat(getChange("suspect0")).isNotNull();
    }

    @Test
    void departuresContradictExactlyTheSharedTargets() {
        Random random = new Random(1);
        List<List<String>> targetLists = IntStream.range(0, 12)
                .mapToObj(index -> random.ints(List.of(2, 30, 400, 5_000).get(index % 4), 0, 4_000)
                        .mapToObj(target -> "target" + target)
                        .toList())
                .toList();
        IntStream.range(0, 12)
                .forEach(index ->
                        submitChange("c" + index, null, targetLists.get(index).toArray(String[]::new)));
        List<String> headTargets = getChange("c11").getSpec().targets();
        fundBuild("c11");
        Set<String> affectedTargets = new HashSet<>();

        for (int index = 0; index < 11; index++) {
            applyCommand(new Command.CancelChange(new ChangeId("c" + index), "admin", true));
            affectedTargets.addAll(targetLists.get(index));

            assertThat(getChange("c11").getBuildRecords().get(0).contradictedTargets())
                    .isEqualTo(headTargets.stream()
                            .filter(affectedTargets::contains)
                            .toList());
        }
    }

    private long countSteps(Runnable action) {
        long previousCount = queue.getGraphStepCount();
        action.run();
        return queue.getGraphStepCount() - previousCount;
    }

    private PendingChange getChange(String id) {
        return queue.findPendingChange(new ChangeId(id));
    }

    private void submitChange(String id, String parent, String... targets) {
        applyCommand(TestQueue.createSubmission(id, parent, targets));
    }

    private BuildSpec fundBuild(String id) {
        Transition transition = applyCommand(TestQueue.createFunding(id, BuildKind.SPECULATIVE));
        return ((QueueEvent.BuildFunded) transition.events().get(0)).build();
    }

    private Transition applyCommand(Command command) {
        Transition transition = machine.applyCommand(0, command);
        assertThat(transition.rejection()).isNull();
        return transition;
    }

    private static String[] createTargets(int count) {
        return IntStream.range(0, count).mapToObj(index -> "shared" + index).toArray(String[]::new);
    }
}
