package io.mergeq.core.model;

import java.util.List;

/**
 * The checks of the team's CI that a coordinator's configuration requires of every build.
 *
 * @param revision the configuration's {@code ci_revision}, which each deliberate change of the checks raises
 * @param names sorted and distinct
 */
public record CiChecks(long revision, List<String> names) {
    public static final CiChecks NONE = new CiChecks(0, List.of());

    public CiChecks {
        names = List.copyOf(names);
    }

    /** Returns whether these checks may replace {@code other}. Only a higher revision may remove a check. */
    public boolean supersedes(CiChecks other) {
        return revision > other.revision || (revision == other.revision && names.containsAll(other.names));
    }
}
