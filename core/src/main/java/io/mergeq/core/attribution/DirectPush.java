package io.mergeq.core.attribution;

import io.mergeq.core.RulesVersion;
import io.mergeq.core.ledger.BuildId;
import java.util.List;

/**
 * One or more consecutive direct pushes that no passed check includes.
 *
 * @param targets sorted and distinct
 * @param firstBuild the first build whose mainline has all of these pushes
 * @param nextSequence the sequence of the first change that was accepted after the first of them
 */
public record DirectPush(List<String> targets, BuildId firstBuild, long nextSequence) {
    public DirectPush {
        targets = List.copyOf(targets);
    }

    /** Returns whether a pass of {@code check} verifies some of the targets. Before rules version 4 it must verify all. */
    public boolean isReducedBy(AttributionCheck check, int rulesVersion) {
        return check.job() == null && isBuiltBy(check, rulesVersion);
    }

    /** Like {@link #isReducedBy}, and from rules version 4 on also for a check of one job. */
    boolean isBuiltBy(AttributionCheck check, int rulesVersion) {
        return !firstBuild.isAfter(check.build())
                && (check.job() == null || rulesVersion >= RulesVersion.V4)
                && check.coversPart(targets, rulesVersion);
    }
}
