package io.mergeq.verification.log;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.planner.Policy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A seeded schedule of changes and faults for a {@link VirtualFarm}, and the ground truth from which builds get their results.
 * No build is flaky, and one worker is never broken.
 */
final class RandomFaults {
    static final int CHANGE_COUNT = 12;

    private static final List<String> TARGETS = List.of("a", "b", "c", "d", "e", "f");
    private static final Duration TARGET_DURATION = Duration.ofSeconds(10);
    private static final int MAX_TARGETS_PER_BUILD = 3;
    private static final Duration TIMEOUT =
            TARGET_DURATION.multipliedBy(MAX_TARGETS_PER_BUILD).plusSeconds(5);
    private static final Duration EARLY_END = Duration.ofSeconds(2);

    enum Kind {
        VALID,
        DEFECTIVE,
        LOSES_BUILDS,
        NEEDS_OTHER,
        CONFLICTS_WITH_OTHER,
        MERGES_ONLY_AFTER_OTHER,
        DOES_NOT_MERGE_AFTER_OTHER
    }

    /** {@code other} is an earlier change that shares {@code target}, on which the defect shows. */
    record Change(String id, Kind kind, List<String> targets, String target, String other, String parent) {}

    final VirtualFarm farm;
    final Map<String, Change> changes = new LinkedHashMap<>();

    private final SplittableRandom random;
    private final int workerCount;
    private final boolean hasFix;
    private final boolean namesTargets;
    private final VirtualFarm.Result workerFailure;
    private final Set<String> brokenWorkers = new HashSet<>();
    private String brokenTarget;

    /** Without {@code hasFix}, a breakage lasts until {@link #repairMainline}. */
    RandomFaults(long seed, boolean hasFix, int rulesVersion) {
        this.hasFix = hasFix;
        random = new SplittableRandom(seed);
        workerCount = random.nextInt(1, 4);
        namesTargets = random.nextBoolean();
        workerFailure = random.nextBoolean() ? VirtualFarm.FAST_FAILURE : VirtualFarm.INFRASTRUCTURE_ERROR;
        Policy policy = random.nextInt(4) > 0 ? Policy.DEFAULT : chooseElement(List.of(Policy.values()));
        farm = new VirtualFarm(policy, workerCount, random.nextInt(1, 5), rulesVersion);
        farm.applyCommand(new Control.SetBudget(random.nextInt(1, 5), "admin"));
        farm.pushDirectly();
        farm.setModel(this::computeResult);
    }

    /** Submits all changes and injects all faults. The broken workers stay broken, and the breakage lasts until its fix lands. */
    void runSchedule() {
        int workerFaultIndex = random.nextInt(2 * CHANGE_COUNT);
        int breakageIndex = random.nextInt(hasFix ? 2 * CHANGE_COUNT : CHANGE_COUNT / 2);
        int fixIndex = Math.min(CHANGE_COUNT - 1, breakageIndex + random.nextInt(4));
        for (int index = 0; index < CHANGE_COUNT; index++) {
            if (index == workerFaultIndex) {
                IntStream.range(0, workerCount).forEach(worker -> brokenWorkers.add("worker-" + worker));
                brokenWorkers.remove("worker-" + random.nextInt(workerCount));
            }
            if (index == breakageIndex) {
                brokenTarget = chooseElement(TARGETS);
                farm.pushDirectly(brokenTarget);
            }
            submitChange("c" + index);
            if (index == fixIndex && brokenTarget != null && hasFix) {
                addChange(new Change("fix", Kind.VALID, List.of(brokenTarget), brokenTarget, null, null));
            }
            // Consecutive changes without a delay are a batch.
            if (random.nextBoolean()) {
                farm.runSeconds(random.nextInt(1, 60));
                injectEvent();
            }
        }
    }

    /** Ends the breakage at a random time, without a change or a push. */
    void repairMainline() {
        farm.runSeconds(random.nextInt(1, 900));
        brokenTarget = null;
    }

    /** Returns whether {@code change} passes on top of exactly {@code landedIds}. */
    boolean isValid(Change change, Collection<String> landedIds) {
        return change.targets.size() <= MAX_TARGETS_PER_BUILD
                && (change.parent == null || landedIds.contains(change.parent))
                && switch (change.kind) {
                    case VALID -> true;
                    case DEFECTIVE, LOSES_BUILDS -> false;
                    case NEEDS_OTHER, MERGES_ONLY_AFTER_OTHER -> landedIds.contains(change.other);
                    case CONFLICTS_WITH_OTHER, DOES_NOT_MERGE_AFTER_OTHER -> !landedIds.contains(change.other);
                }
                && changes.values().stream()
                        .noneMatch(later -> later.kind == Kind.CONFLICTS_WITH_OTHER
                                && change.id.equals(later.other)
                                && landedIds.contains(later.id));
    }

    private void injectEvent() {
        switch (random.nextInt(8)) {
            case 0 -> farm.restartWorker("worker-" + random.nextInt(workerCount), random.nextBoolean());
            case 1 ->
                farm.pushDirectly(TARGETS.subList(0, random.nextInt(1, TARGETS.size() + 1))
                        .toArray(String[]::new));
            case 2 ->
                farm.applyCommand(new Control.SetChangeUrgent(
                        new ChangeId(chooseElement(List.copyOf(changes.keySet()))), true, "admin"));
            case 3 ->
                farm.applyCommand(new Command.HoldSuspect(new ChangeId(chooseElement(List.copyOf(changes.keySet())))));
            case 4 -> farm.replacePlanner();
            default -> {}
        }
    }

    private void submitChange(String id) {
        String target = chooseElement(TARGETS);
        Set<String> targets = new TreeSet<>(List.of(target, random.nextBoolean() ? target : chooseElement(TARGETS)));
        List<Change> earlierChanges = changes.values().stream()
                .filter(change -> change.targets.contains(target) && !change.id.equals("fix"))
                .toList();
        Kind kind = random.nextBoolean()
                ? Kind.VALID
                : chooseElement(List.of(Kind.values()).subList(0, earlierChanges.isEmpty() ? 3 : Kind.values().length));
        Change other = earlierChanges.isEmpty() ? null : chooseElement(earlierChanges);
        boolean isStacked = other != null && random.nextInt(4) == 0;
        if (isStacked) {
            targets.addAll(other.targets);
        }
        addChange(new Change(
                id, kind, List.copyOf(targets), target, other == null ? null : other.id, isStacked ? other.id : null));
    }

    private void addChange(Change change) {
        changes.put(change.id, change);
        farm.submitStackedChange(change.id, change.parent, change.targets);
    }

    private VirtualFarm.Result computeResult(VirtualFarm.Run run) {
        if (brokenWorkers.contains(run.workerName())) {
            return workerFailure;
        }
        Set<String> failedTargets = new TreeSet<>();
        List<String> appliedIds = new ArrayList<>();
        boolean isLost = false;
        for (String id : run.tree()) {
            Change change = changes.get(id);
            boolean followsOther = appliedIds.contains(change.other);
            if (change.kind == (followsOther ? Kind.DOES_NOT_MERGE_AFTER_OTHER : Kind.MERGES_ONLY_AFTER_OTHER)) {
                MergeFailure failure = new MergeFailure(new ChangeId(id), FailureReason.MERGE_CONFLICT);
                return new VirtualFarm.Result(new BuildReport(BuildResult.FAILED, List.of(), "", failure), EARLY_END);
            }
            appliedIds.add(id);
            isLost |= change.kind == Kind.LOSES_BUILDS && run.targets().contains(change.target);
            if (change.kind == Kind.DEFECTIVE
                    || change.kind
                            == (run.tree().contains(change.other) ? Kind.CONFLICTS_WITH_OTHER : Kind.NEEDS_OTHER)) {
                failedTargets.add(change.target);
            }
        }
        if (brokenTarget != null && !run.tree().contains("fix")) {
            failedTargets.add(brokenTarget);
        }
        failedTargets.retainAll(run.targets());
        if (isLost) {
            return new VirtualFarm.Result(BuildReport.of(BuildResult.LOST), EARLY_END);
        }
        BuildReport report = new BuildReport(
                failedTargets.isEmpty() ? BuildResult.PASSED : BuildResult.FAILED,
                namesTargets ? List.copyOf(failedTargets) : List.of(),
                "");
        return VirtualFarm.limitDuration(
                report, TARGET_DURATION.multipliedBy(run.targets().size()), TIMEOUT);
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
