package io.mergeq.simulator.generator;

import io.mergeq.simulator.workload.WorkloadChange;
import java.util.List;

/** The suffix of a growing list of changes to which stacks, conflicts and prerequisites may refer. */
final class RecentChangeWindow {
    private static final double WINDOW_S = 1200;

    private final List<WorkloadChange> changes;
    private int firstIndex;

    RecentChangeWindow(List<WorkloadChange> changes) {
        this.changes = changes;
    }

    /** Returns a view that is valid until the list grows. {@code nowS} must not decrease between calls. */
    List<WorkloadChange> getRecentChanges(double nowS) {
        while (firstIndex < changes.size() && changes.get(firstIndex).submitS() <= nowS - WINDOW_S) {
            firstIndex++;
        }
        return changes.subList(firstIndex, changes.size());
    }
}
