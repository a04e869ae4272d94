package io.mergeq.planner.grouping;

import io.mergeq.planner.grouping.FailureCause.Kind;
import it.unimi.dsi.fastutil.longs.Long2IntArrayMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists the causes of failures that name no target, from what each change in their trees still has untested. */
final class OpaqueCauses {
    private final ChangeModel model;
    private final List<ModeledBuild> failures;
    private final List<FailureCause> causes = new ArrayList<>();

    // The failures that contain each change before its landing, that have it as a member, and that test each target.
    private final Map<ModeledChange, Long> treeMasks = new LinkedHashMap<>();
    private final Map<ModeledChange, Long> memberMasks = new HashMap<>();
    private final Map<ModeledTarget, Long> targetMasks = new HashMap<>();

    private OpaqueCauses(ChangeModel model, List<ModeledBuild> failures) {
        this.model = model;
        this.failures = failures;
    }

    static List<FailureCause> listCauses(ChangeModel model, List<ModeledBuild> failures) {
        OpaqueCauses lister = new OpaqueCauses(model, failures);
        for (int bit = 0; bit < failures.size(); bit++) {
            lister.markFailure(failures.get(bit), 1L << bit);
        }
        lister.treeMasks.forEach((change, mask) -> {
            lister.addOwnCauses(change, mask);
            lister.addConflicts(change, mask);
        });
        return lister.causes;
    }

    private void markFailure(ModeledBuild failure, long mask) {
        for (ModeledChange change : failure.tree) {
            treeMasks.merge(change, mask, (first, second) -> first | second);
        }
        failure.members.forEach(member -> memberMasks.merge(member, mask, (first, second) -> first | second));
    }

    private long findTestingFailures(ModeledTarget target) {
        return targetMasks.computeIfAbsent(target, unused -> {
            long mask = 0;
            for (int bit = 0; bit < failures.size(); bit++) {
                mask |= failures.get(bit).testsTarget(target) ? 1L << bit : 0;
            }
            return mask;
        });
    }

    private void addOwnCauses(ModeledChange change, long treeMask) {
        if (change.isLanded()) {
            return;
        }
        long memberMask = memberMasks.getOrDefault(change, 0L);
        Long2IntArrayMap targetCounts = new Long2IntArrayMap();
        for (int index = 0; change.unclearedCount > 0 && index < change.targets.length; index++) {
            long mask = change.isCleared[index]
                    ? 0
                    : treeMask == memberMask ? treeMask : treeMask & findTestingFailures(change.targets[index]);
            if (mask != 0) {
                targetCounts.put(mask, targetCounts.get(mask) + 1);
            }
        }
        targetCounts.forEach((mask, count) -> causes.add(
                new FailureCause(Kind.DEFECT, change, null, change.defectPrior * count / change.targets.length, mask)));
        if (change.failureCount > 0 && memberMask != 0) {
            // It stands for an intermittent defect, a prerequisite, and a conflict with a change that is no partner.
            causes.add(new FailureCause(Kind.UNKNOWN, change, null, model.parameters.intermittentRate / 4, memberMask));
        }
    }

    private void addConflicts(ModeledChange change, long treeMask) {
        for (ChangePair pair : change.pairs) {
            ModeledChange partner = pair.getPartner(change);
            // Each pair is listed once, and a final change lists none.
            if (pair.isTested || (change == pair.earlier && partner.isUndecided())) {
                continue;
            }
            long mask = treeMasks.getOrDefault(partner, 0L);
            for (int bit = 0; partner.isLanded() && bit < failures.size(); bit++) {
                mask |= failures.get(bit).hasOnMainline(partner) ? 1L << bit : 0;
            }
            mask &= treeMask;
            mask &= mask == 0 ? 0 : findTestingFailures(pair.target);
            if (mask != 0) {
                causes.add(new FailureCause(Kind.CONFLICT, pair.later, pair.earlier, pair.getConflictRisk(), mask));
            }
        }
    }
}
