package io.mergeq.core.model;

import java.util.List;

/**
 * The branch that starts a run on the team's CI. It is recorded before its push, so a run without one has never been pushed.
 *
 * @param id names the branch. It is the id of the run, unless that was adopted
 * @param commit the only commit whose results count
 * @param checks the checks whose end is the end of the run
 * @param createdAtMs the time of {@code commit} on a wall clock
 * @param pushNumber counts the queue's pushes that create branches, from 1. It is 0 for an adopted branch
 */
public record CiBranch(BuildId id, String commit, List<String> checks, long createdAtMs, long pushNumber) {
    public static final String NAME_PREFIX = "mergeq/build/";

    public CiBranch {
        checks = List.copyOf(checks);
    }

    public CiBranch withPushNumber(long number) {
        return new CiBranch(id, commit, checks, createdAtMs, number);
    }

    /** Returns the name without {@code refs/heads/}. */
    public String formatName() {
        return NAME_PREFIX + id;
    }
}
