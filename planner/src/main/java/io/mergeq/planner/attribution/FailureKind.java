package io.mergeq.planner.attribution;

import io.mergeq.core.state.Build;

/** What a failure looks like. An outage gives its builds one kind of failure, so the failures with the other remain evidence. */
enum FailureKind {
    /** The result names a failed target, as a compiler or a test does. */
    NAMED_TARGET,
    /** It names none, as after a timeout or an infrastructure error. */
    NO_TARGET;

    static FailureKind of(Build failedBuild) {
        return failedBuild.getRecord().failedTargets().stream().anyMatch(failedBuild::affectsTarget)
                ? NAMED_TARGET
                : NO_TARGET;
    }
}
