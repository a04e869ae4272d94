package io.mergeq.core.attribution;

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

    public boolean isIncludedIn(AttributionCheck check) {
        return !firstBuild.isAfter(check.build())
                && check.job() == null
                && targets.stream().allMatch(check::coversTarget);
    }
}
