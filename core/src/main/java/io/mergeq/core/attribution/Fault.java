package io.mergeq.core.attribution;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.queue.ChangeId;
import java.util.List;

/**
 * A failure of the mainline or of one worker. It lasts until a later check of {@code targets} passes.
 *
 * @param trigger see {@link AttributionCheck#trigger}
 * @param build the latest build that showed the fault
 * @param workerName the worker that ran {@code build}
 * @param nextCheckAtMs used only under rules version 2
 */
public record Fault(
        List<String> targets, ChangeId trigger, BuildId build, String workerName, long sinceMs, long nextCheckAtMs) {
    public Fault {
        targets = List.copyOf(targets);
    }

    public boolean isClearedBy(AttributionCheck passedCheck) {
        return passedCheck.build().isAfter(build) && targets.stream().allMatch(passedCheck::coversTarget);
    }
}
