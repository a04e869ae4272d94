package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Targets that one run of {@code build} has executed and reported as passed.
 *
 * @param job the run's {@link RequiredJob}, or null for the worker's own command
 * @param targets sorted, and not empty
 * @param commandDigest see {@link TestResults#commandDigest}
 */
public record TargetPass(BuildId build, @Nullable String job, List<String> targets, String commandDigest) {
    public TargetPass {
        targets = List.copyOf(targets);
    }

    public TargetPass(BuildId build, @Nullable String job, List<String> targets) {
        this(build, job, targets, "");
    }

    public TargetPass withTargets(List<String> newTargets) {
        return new TargetPass(build, job, newTargets, commandDigest);
    }
}
