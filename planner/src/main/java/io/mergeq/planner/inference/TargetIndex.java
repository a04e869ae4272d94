package io.mergeq.planner.inference;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.state.HeapSizes;
import io.mergeq.planner.ModelMemory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TargetState} of each target in use. A change that affects every target has an entry in all of them. Each entry is charged to
 * the queue's memory until its change leaves, except the first of a target, for which the admission of the change has paid.
 */
final class TargetIndex {
    /** On each target, conflicts are modelled with at most this many of the newest dependencies. */
    private static final int MAX_PARTNERS_PER_TARGET = 400;

    private static final int MAX_PARTNERS_PER_CHANGE = 100_000;

    /** A change's belief, and what the policy keeps for it besides the entries. */
    private static final int CHANGE_BYTES = 2_048;

    /** An entry without its partners. */
    private static final int ENTRY_BYTES = 176;

    private final ModelMemory.Account memory;
    private final Map<String, TargetState> targets = new LinkedHashMap<>();
    private final TargetState wildcard = new TargetState(ChangeSpec.ALL_TARGETS);

    private int changeCount;

    TargetIndex(ModelMemory.Account memory) {
        this.memory = memory;
    }

    int countTargets() {
        return targets.size();
    }

    boolean canAddChange(ChangeSpec spec) {
        long byteCount = estimateChangeBytes(spec);
        if (!spec.affectsAllTargets()) {
            byteCount += estimateTargetBytes()
                    * spec.targets().stream()
                            .filter(name -> !targets.containsKey(name))
                            .count();
        }
        return memory.canCharge(byteCount);
    }

    /** Creates the entries of {@code change}, and makes it a partner of those that it was moved ahead of. */
    void addChange(ChangeBelief change, double similarityExponent) {
        chargeChange(change, estimateChangeBytes(change.spec));
        changeCount++;
        List<TargetState> affected = new ArrayList<>(change.spec.targets().size());
        if (change.spec.affectsAllTargets()) {
            affected.add(wildcard);
            affected.addAll(targets.values());
        } else {
            for (String name : change.spec.targets()) {
                TargetState target = getOrCreateTarget(name);
                target.listedCount++;
                affected.add(target);
            }
        }
        change.setTargetCount(affected.size(), similarityExponent);
        int maxPartnerCount = getMaxPartnerCount(affected.size());
        for (TargetState target : affected) {
            addEntry(new TargetEntry(change, target, maxPartnerCount));
            for (int index = target.countAhead(change) + 1; index < target.entries.size(); index++) {
                target.entries.get(index).addPartner(change);
            }
        }
    }

    void removeChange(ChangeBelief change) {
        memory.releaseBytes(change.chargedBytes);
        changeCount--;
        int listedCount = change.spec.affectsAllTargets() ? 0 : 1;
        for (TargetEntry entry : change.entries) {
            entry.target.entries.remove(entry);
            entry.target.listedCount -= listedCount;
            removeIfUnused(entry.target);
        }
    }

    /** Returns the target {@code name}, or else the wildcard, which has the changes that it would start with and no failures. */
    TargetState getTargetOrTemplate(String name) {
        return targets.getOrDefault(name, wildcard);
    }

    /** Returns the target {@code name}, or null if it is not in use and the memory does not suffice for it. */
    @Nullable
    TargetState tryCreateTarget(String name) {
        return targets.containsKey(name) || memory.canCharge(estimateTargetBytes()) ? getOrCreateTarget(name) : null;
    }

    private TargetState getOrCreateTarget(String name) {
        TargetState target = targets.get(name);
        if (target == null) {
            target = new TargetState(name);
            targets.put(name, target);
            for (TargetEntry template : wildcard.entries) {
                TargetEntry entry = new TargetEntry(template.change, target, 0);
                entry.evidence.passCount = template.evidence.passCount;
                entry.change.untestedTargetCount += entry.evidence.passCount == 0 ? 1 : 0;
                chargeChange(entry.change, ENTRY_BYTES);
                addEntry(entry);
            }
        }
        return target;
    }

    void removeIfUnused(TargetState target) {
        if (target.listedCount == 0 && target.groups.isEmpty()) {
            targets.remove(target.name, target);
        }
    }

    /** Returns the greatest number of modelled changes on any one target of {@code spec}. */
    int getMaxDepth(ChangeSpec spec) {
        int depth = wildcard.entries.size();
        for (String name : spec.affectsAllTargets() ? targets.keySet() : spec.targets()) {
            depth = Math.max(depth, getTargetOrTemplate(name).entries.size());
        }
        return depth;
    }

    /** Returns what a new target adds to the changes that affect every target. */
    private long estimateTargetBytes() {
        return (long) ENTRY_BYTES * wildcard.entries.size();
    }

    private long estimateChangeBytes(ChangeSpec spec) {
        // The policy has two bits for each pair of changes.
        long byteCount = CHANGE_BYTES + 2L * changeCount / Byte.SIZE;
        if (spec.affectsAllTargets()) {
            int maxPartnerCount = getMaxPartnerCount(1 + targets.size());
            byteCount += estimateEntryBytes(wildcard, maxPartnerCount);
            for (TargetState target : targets.values()) {
                byteCount += estimateEntryBytes(target, maxPartnerCount);
            }
            return byteCount;
        }
        int maxPartnerCount = getMaxPartnerCount(spec.targets().size());
        for (String name : spec.targets()) {
            TargetState target = getTargetOrTemplate(name);
            if (!target.entries.isEmpty()) {
                byteCount += estimateEntryBytes(target, maxPartnerCount) + HeapSizes.PROBED_TARGET_BYTES;
            }
        }
        return byteCount;
    }

    private static long estimateEntryBytes(TargetState target, int maxPartnerCount) {
        int partnerCount = Math.min(maxPartnerCount, target.entries.size());
        // The nearest partners are also the candidates for a prerequisite.
        return ENTRY_BYTES + (long) HeapSizes.REFERENCE_BYTES * (partnerCount + Math.min(Long.SIZE, partnerCount));
    }

    private static int getMaxPartnerCount(int targetCount) {
        return Math.min(MAX_PARTNERS_PER_TARGET, 1 + MAX_PARTNERS_PER_CHANGE / targetCount);
    }

    private void chargeChange(ChangeBelief change, long byteCount) {
        change.chargedBytes += byteCount;
        memory.chargeBytes(byteCount);
    }

    private static void addEntry(TargetEntry entry) {
        entry.target.addEntry(entry);
        entry.change.entries.add(entry);
        entry.change.targetCount++;
    }
}
