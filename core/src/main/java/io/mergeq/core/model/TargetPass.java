package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Targets that one run of {@code build} has executed and reported as passed.
 *
 * @param job the run's {@link RequiredJob}, or null for the worker's own command
 * @param targets sorted, and not empty
 */
public record TargetPass(BuildId build, @Nullable String job, List<String> targets) {
    public TargetPass {
        targets = List.copyOf(targets);
    }
}
