package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A confirmed failure of the mainline alone.
 *
 * @param commit null without a repository
 * @param targets the failed targets, or every checked target if {@code build} named none of them
 */
public record MainlineBreakage(@Nullable String commit, BuildId build, List<String> targets) {
    public MainlineBreakage {
        targets = List.copyOf(targets);
    }
}
