package io.mergeq.core.model;

/** Which {@link TargetPass}es let a build of a queue skip their targets. */
public enum PassReuse {
    /** Every build runs all its targets. */
    OFF,

    /** Those whose tree has no pending change that the new tree lacks, because any code in a tree can write its reports. */
    STRICT,

    /**
     * Also those whose tree has such a change, on the targets that this change does not affect. It shortens the builds after a dependency
     * has failed. It is not the default, because a change that never lands can then make a defect land; turn it on if every submitter may
     * push to the mainline. See {@code journal/target-skipping.md}.
     */
    TRUSTED
}
