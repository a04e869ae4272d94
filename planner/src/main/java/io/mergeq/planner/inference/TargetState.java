package io.mergeq.planner.inference;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The modelled changes that affect one target, and the failures that name it. */
final class TargetState {
    final String name;

    /** In queue order. */
    final List<TargetEntry> entries = new ArrayList<>(2);

    /** The number of entries whose change lists the target, instead of affecting every target. */
    int listedCount;

    /** The group that takes the new failures of each test. The empty name stands for failures that name no test. */
    final Map<String, FailureGroup> groups = new LinkedHashMap<>(2);

    /** Temporary storage of {@link CauseCollector}: the failures that this target may have caused. */
    long failureMask;

    /** The passed builds of the target that may contain one of its entries, in order of completion. */
    private final List<BuildTree> passes = new ArrayList<>(0);

    private long droppedPassCount;
    private double excessFlakeRate;

    TargetState(String name) {
        this.name = name;
    }

    FailureGroup getOrCreateGroup(String test) {
        return groups.computeIfAbsent(test, unused -> new FailureGroup(this, test));
    }

    void addEntry(TargetEntry entry) {
        entries.add(countAhead(entry.change), entry);
        entry.change.excessFlakeRate += excessFlakeRate;
    }

    /** Returns the number of entries that precede {@code change}, in time linear in the number of the others. */
    int countAhead(ChangeBelief change) {
        int count = entries.size();
        while (count > 0 && entries.get(count - 1).change.getRank() >= change.getRank()) {
            count--;
        }
        return count;
    }

    /** Records that all tests but {@code failedTests} have passed on {@code tree}. */
    void addPass(BuildTree tree, List<String> failedTests) {
        for (FailureGroup group : groups.values()) {
            if (!failedTests.contains(group.test)) {
                group.addPass(tree);
            }
        }
        if (!failedTests.isEmpty()) {
            return;
        }
        passes.add(tree);
        int obsoleteCount = 0;
        while (passes.get(obsoleteCount).head.getRank() < entries.get(0).change.getRank()) {
            obsoleteCount++;
        }
        passes.subList(0, obsoleteCount).clear();
        droppedPassCount += obsoleteCount;
    }

    long getPassCount() {
        return droppedPassCount + passes.size();
    }

    /** Returns the passes that followed an earlier result {@code passCount} of {@link #getPassCount}. */
    List<BuildTree> listPassesSince(long passCount) {
        return passes.subList((int) Math.max(0, passCount - droppedPassCount), passes.size());
    }

    /** Recomputes the share of current builds that flake on this target, beyond what the priors predict. */
    void updateExcessFlakeRate() {
        double rate = 0;
        for (FailureGroup group : groups.values()) {
            rate += group.excessFlakeRate;
        }
        if (rate != excessFlakeRate) {
            for (TargetEntry entry : entries) {
                entry.change.excessFlakeRate += rate - excessFlakeRate;
            }
            excessFlakeRate = rate;
        }
    }
}
