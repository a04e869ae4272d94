package io.mergeq.planner.inference;

import io.mergeq.core.model.ChangeSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The {@link TargetState} of each target in use. A change that affects every target has an entry in all of them. */
final class TargetIndex {
    /** On each target, conflicts are modelled with at most this many of the newest dependencies. */
    private static final int MAX_PARTNERS_PER_TARGET = 400;

    private static final int MAX_PARTNERS_PER_CHANGE = 100_000;

    private final Map<String, TargetState> targets = new LinkedHashMap<>();
    private final TargetState wildcard = new TargetState(ChangeSpec.ALL_TARGETS);

    /** Creates the entries of {@code change}, and makes it a partner of those that it was moved ahead of. */
    void addChange(ChangeBelief change, double similarityExponent) {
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
        int maxPartnerCount = Math.min(MAX_PARTNERS_PER_TARGET, 1 + MAX_PARTNERS_PER_CHANGE / affected.size());
        for (TargetState target : affected) {
            addEntry(new TargetEntry(change, target, maxPartnerCount));
            for (int index = target.countAhead(change) + 1; index < target.entries.size(); index++) {
                target.entries.get(index).addPartner(change);
            }
        }
    }

    void removeChange(ChangeBelief change) {
        int listedCount = change.spec.affectsAllTargets() ? 0 : 1;
        for (TargetEntry entry : change.entries) {
            entry.target.entries.remove(entry);
            entry.target.listedCount -= listedCount;
            removeIfUnused(entry.target);
        }
    }

    TargetState getOrCreateTarget(String name) {
        TargetState target = targets.get(name);
        if (target == null) {
            target = new TargetState(name);
            targets.put(name, target);
            for (TargetEntry template : wildcard.entries) {
                TargetEntry entry = new TargetEntry(template.change, target, 0);
                entry.evidence.passCount = template.evidence.passCount;
                entry.change.untestedTargetCount += entry.evidence.passCount == 0 ? 1 : 0;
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
            depth = Math.max(depth, targets.getOrDefault(name, wildcard).entries.size());
        }
        return depth;
    }

    private static void addEntry(TargetEntry entry) {
        entry.target.addEntry(entry);
        entry.change.entries.add(entry);
        entry.change.targetCount++;
    }
}
