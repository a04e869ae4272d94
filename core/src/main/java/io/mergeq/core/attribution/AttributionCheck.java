package io.mergeq.core.attribution;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import java.util.Collections;
import java.util.List;

/**
 * A build of the mainline alone that helps to attribute failed builds.
 *
 * @param targets sorted and distinct, like those of a {@link ChangeSpec}
 * @param trigger a change whose build called for the check. A simulated executor takes its environment from that change's payload
 */
public record AttributionCheck(
        BuildId build, Purpose purpose, String workerName, long fundedAtMs, List<String> targets, ChangeId trigger) {
    /** The question that a check answers. */
    public enum Purpose {
        /** Whether the targets also fail without the changes whose builds failed. */
        BASELINE,
        /** The same, in advance, for the targets of the builds that were just funded. */
        PERIODIC,
        /** Whether the mainline has recovered. */
        RECOVERY,
        /** Whether a quarantined worker has recovered. */
        WORKER_TEST,
        /** Whether a direct push broke its targets. */
        DIRECT_PUSH
    }

    public AttributionCheck {
        targets = List.copyOf(targets);
    }

    public boolean coversTarget(String target) {
        return targets.get(0).equals(ChangeSpec.ALL_TARGETS) || Collections.binarySearch(targets, target) >= 0;
    }

    public AttributionCheck withPurpose(Purpose newPurpose) {
        return new AttributionCheck(build, newPurpose, workerName, fundedAtMs, targets, trigger);
    }
}
