package io.mergeq.core.mainline;

import io.mergeq.core.ledger.BuildId;
import java.util.List;

/**
 * A confirmed failure of the mainline alone.
 *
 * @param targets the failed targets, or every unverified target if {@code build} named none of them
 */
public record MainlineBreakage(String commit, BuildId build, List<String> targets) {
    public MainlineBreakage {
        targets = List.copyOf(targets);
    }
}
