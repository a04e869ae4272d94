package io.mergeq.planner.attribution;

import io.mergeq.core.ledger.Build;
import io.mergeq.core.queue.ChangeSpec;

/** What a failure looks like. An outage gives its builds one symptom, so the failures with the other remain evidence. */
enum Symptom {
    /** The result names a failed target, as a compiler or a test does. */
    NAMED_TARGET,
    /** It names none, as after a timeout or an infrastructure error. */
    NO_TARGET;

    static Symptom of(Build failedBuild) {
        ChangeSpec head = failedBuild.getHead().getSpec();
        return failedBuild.getRecord().failedTargets().stream().anyMatch(head::affectsTarget)
                ? NAMED_TARGET
                : NO_TARGET;
    }
}
