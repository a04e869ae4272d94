package io.mergeq.api;

import java.util.List;

/**
 * The checks of the team's CI that every build of a repository must pass. A leader with other checks and a lower revision lands nothing.
 *
 * @param revision the {@code ci_revision} of the configuration that has {@code checks}
 */
public record RequiredCiChecks(long revision, List<String> checks) {
    public RequiredCiChecks {
        checks = TextChecks.checkIds("checks", checks);
    }
}
