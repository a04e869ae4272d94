package io.mergeq.simulator.workload;

import io.mergeq.api.simulation.Defect;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.QueueName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks each change of a workload against the changes before it. */
final class WorkloadValidator {
    private final Map<String, WorkloadChange> earlierChanges = new HashMap<>();
    private final Map<String, QueueName> queuesByTarget = new HashMap<>();
    private double previousSubmitS;

    /** Adds {@code change}, or throws an {@link IllegalArgumentException} that names the invalid field. */
    void addChange(WorkloadChange change) {
        if (change.submitS() < previousSubmitS) {
            throw new IllegalArgumentException("submit_s must not be less than the previous change's %s, got %s"
                    .formatted(previousSubmitS, change.submitS()));
        }
        if (change.targets().contains(ChangeSpec.ALL_TARGETS)) {
            throw new IllegalArgumentException("targets must name each target, got " + ChangeSpec.ALL_TARGETS);
        }
        for (String target : change.targets()) {
            QueueName queue = queuesByTarget.computeIfAbsent(target, unused -> change.toQueueName());
            if (!queue.equals(change.toQueueName())) {
                throw new IllegalArgumentException(
                        "targets must not include a target of another queue, got " + target + " of queue " + queue);
            }
        }
        if (change.parent() != null) {
            Set<String> targets = new HashSet<>(change.targets());
            for (String target : requireEarlierChange("parent", change.parent()).targets()) {
                if (!targets.contains(target)) {
                    throw new IllegalArgumentException(
                            "targets must include target " + target + " of parent " + change.parent());
                }
            }
        }
        List<Defect> defects = change.simulation().defects();
        for (int index = 0; index < defects.size(); index++) {
            Defect defect = defects.get(index);
            checkReference("simulation.defects[" + index + "].with", defect.with(), defect.target());
            checkReference("simulation.defects[" + index + "].without", defect.without(), defect.target());
        }
        if (earlierChanges.putIfAbsent(change.id(), change) != null) {
            throw new IllegalArgumentException("id " + change.id() + " is already used by an earlier change");
        }
        previousSubmitS = change.submitS();
    }

    boolean hasChange(String id) {
        return earlierChanges.containsKey(id);
    }

    private void checkReference(String field, @Nullable String id, String target) {
        if (id != null && !requireEarlierChange(field, id).targets().contains(target)) {
            throw new IllegalArgumentException(
                    field + " must name a change that affects target " + target + ", got " + id);
        }
    }

    private WorkloadChange requireEarlierChange(String field, String id) {
        WorkloadChange change = earlierChanges.get(id);
        if (change == null) {
            throw new IllegalArgumentException(field + " must name an earlier change, got " + id);
        }
        return change;
    }
}
