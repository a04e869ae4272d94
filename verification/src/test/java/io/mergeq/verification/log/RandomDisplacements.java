package io.mergeq.verification.log;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * A seeded schedule of changes that are valid unless two of them conflict, and of every event that displaces a change through no fault
 * of its own: outages, force-pushes, new edges of the graph, a frozen remote, and containers that are cancelled or submitted again.
 */
final class RandomDisplacements {
    private static final int STEP_COUNT = 24;
    private static final List<String> TARGETS = List.of("a", "b", "c");
    private static final Duration BUILD_DURATION = Duration.ofSeconds(10);

    /** {@code conflictsWith} is an earlier change or null. A tree with both fails on {@code target}. */
    record Change(String id, String target, List<String> targets, String conflictsWith, String parent) {}

    final VirtualFarm farm;

    /** In the order of acceptance. */
    final Map<String, Change> changes = new LinkedHashMap<>();

    /** The current container of each contained change. */
    private final Map<String, String> containers = new LinkedHashMap<>();

    private final SplittableRandom random;
    private final BuildResult outageResult;
    private final boolean namesTargets;
    private boolean hasOutage;
    private boolean isFrozen;

    RandomDisplacements(long seed, int rulesVersion) {
        random = new SplittableRandom(seed);
        outageResult = random.nextBoolean() ? BuildResult.LOST : BuildResult.FAILED;
        namesTargets = random.nextBoolean();
        Policy policy = random.nextInt(4) > 0 ? Policy.DEFAULT : chooseElement(List.of(Policy.values()));
        farm = new VirtualFarm(policy, random.nextInt(2, 4), random.nextInt(1, 6), rulesVersion);
        if (seed % 8 != 0) {
            farm.disableSnapshots();
        }
        farm.pushDirectly();
        farm.setModel(this::computeResult);
    }

    /** Runs the schedule, and then ends every fault. Returns whether landing was stopped until then. */
    boolean runSchedule() {
        for (int step = 0; step < STEP_COUNT; step++) {
            if (random.nextBoolean()) {
                submitChange();
            } else {
                injectEvent();
            }
            farm.runSeconds(random.nextBoolean() ? 0 : random.nextInt(1, 25));
        }
        if (hasOutage) {
            toggleOutage();
        }
        boolean wasStopped = isFrozen || farm.queue.getLandingPause() != null;
        setFrozen(false);
        farm.applyCommand(new Control.ResumeLanding("admin"));
        return wasStopped;
    }

    private void injectEvent() {
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> toggleOutage();
            case 3 -> pushDirectly(random.nextBoolean(), random.nextInt(4) == 0);
            case 4 -> {
                isFrozen = !isFrozen;
                setFrozen(isFrozen);
            }
            case 5, 6 -> requeueChange();
            case 7 -> farm.replacePlanner();
            case 8 ->
                farm.applyCommand(
                        random.nextInt(3) > 0
                                ? new Control.PauseLanding("reason", "admin")
                                : new Control.ResumeLanding("admin"));
            case 9 -> {
                if (!changes.isEmpty()) {
                    cancelChange(chooseElement(List.copyOf(changes.keySet())));
                }
            }
            default -> {
                if (!containers.isEmpty()) {
                    replaceContainer(chooseElement(List.copyOf(containers.keySet())));
                }
            }
        }
    }

    private void setFrozen(boolean refusesPushes) {
        farm.setCompletesPushes(!refusesPushes);
        farm.applyCommand(new MainlineCommand.SetRemoteError(refusesPushes ? "frozen" : null));
    }

    /** A check sees each outage. A shorter one, or a shorter interval between two, looks like a flaky test. */
    private void toggleOutage() {
        if (hasOutage) {
            farm.runSeconds(random.nextInt(20, 120));
        }
        hasOutage = !hasOutage;
        if (!hasOutage) {
            submitChange();
            farm.runSeconds(random.nextInt(30, 60));
        }
    }

    private void pushDirectly(boolean isRewritten, boolean extendsGraph) {
        abandonIntent();
        MainlineUpdate update = new MainlineUpdate(
                farm.queue.getMainline().getCommit(),
                "push-" + random.nextLong(),
                isRewritten,
                List.of(chooseElement(TARGETS)),
                extendsGraph,
                List.of(),
                List.of());
        farm.applyCommand(new MainlineCommand.UpdateMainline(update, farm.queue.getNextSequence()));
    }

    private void requeueChange() {
        if (isFrozen) {
            abandonIntent();
            VerdictRules.findLandableChanges(farm.queue, 1)
                    .forEach(change -> farm.applyCommand(new MainlineCommand.RequeueChange(
                            change.getId(), farm.queue.getMainline().getCommit())));
        }
    }

    private void abandonIntent() {
        farm.applyCommand(new MainlineCommand.AbandonLanding("intent", "refused"));
    }

    private void cancelChange(String id) {
        abandonIntent();
        farm.applyCommand(new Command.CancelChange(new ChangeId(id), "author", false));
    }

    private void replaceContainer(String contained) {
        String container = containers.get(contained);
        if (!isUndecided(container) || !isUndecided(contained)) {
            return;
        }
        if (random.nextBoolean()) {
            cancelChange(container);
            return;
        }
        abandonIntent();
        Change successor = addChange(changes.get(contained).target, changes.get(container).targets, null, null);
        containers.put(contained, successor.id);
        farm.submitBranch(createSpec(successor), container, List.of(), List.of(contained), /* isSeparable= */ true);
    }

    private void submitChange() {
        String target = chooseElement(TARGETS);
        TreeSet<String> targets =
                new TreeSet<>(List.of(target, random.nextBoolean() ? target : chooseElement(TARGETS)));
        List<Change> earlierChanges = new ArrayList<>(changes.values());
        earlierChanges.removeIf(change ->
                !change.targets.contains(target) || !isUndecided(change.id) || containers.containsValue(change.id));
        Change other = earlierChanges.isEmpty() ? null : chooseElement(earlierChanges);
        int draw = random.nextInt(8);
        if (draw == 0) {
            Change container = addChange(target, List.copyOf(targets), null, null);
            farm.submitBranch(createSpec(container), null, List.of(), List.of(), /* isSeparable= */ true);
            Change contained = addChange(target, List.of(target), null, null);
            containers.put(contained.id, container.id);
            farm.submitBranch(createSpec(contained), null, List.of(container.id), List.of(), /* isSeparable= */ true);
            return;
        }
        boolean isStacked = other != null && draw == 1 && !containers.containsKey(other.id);
        if (isStacked) {
            targets.addAll(other.targets);
        }
        String otherId = other == null ? null : other.id;
        Change change = addChange(target, List.copyOf(targets), draw > 2 ? otherId : null, isStacked ? otherId : null);
        farm.submitStackedChange(change.id, change.parent, change.targets);
    }

    private Change addChange(String target, List<String> targets, String conflictsWith, String parent) {
        Change change = new Change("c" + changes.size(), target, targets, conflictsWith, parent);
        changes.put(change.id, change);
        return change;
    }

    private static ChangeSpec createSpec(Change change) {
        return new ChangeSpec(new ChangeId(change.id), "author", "", change.targets, 1, null);
    }

    private boolean isUndecided(String id) {
        return farm.queue.findUndecidedChange(new ChangeId(id)) != null;
    }

    private VirtualFarm.Result computeResult(VirtualFarm.Run run) {
        if (hasOutage) {
            boolean namesTarget = namesTargets && outageResult == BuildResult.FAILED;
            return new VirtualFarm.Result(
                    new BuildReport(outageResult, namesTarget ? run.targets().subList(0, 1) : List.of(), ""),
                    Duration.ofSeconds(1));
        }
        List<String> failedTargets = run.tree().stream()
                .map(changes::get)
                .filter(change -> run.tree().contains(change.conflictsWith))
                .map(Change::target)
                .filter(target ->
                        run.targets().contains(target) || run.targets().contains(ChangeSpec.ALL_TARGETS))
                .distinct()
                .toList();
        BuildResult result = failedTargets.isEmpty() ? BuildResult.PASSED : BuildResult.FAILED;
        return new VirtualFarm.Result(
                new BuildReport(result, namesTargets ? failedTargets : List.of(), ""), BUILD_DURATION);
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
