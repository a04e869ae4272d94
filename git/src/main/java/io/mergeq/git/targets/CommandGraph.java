package io.mergeq.git.targets;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run of the target command.
 *
 * @param inputs null if the command named none
 * @param requiredPaths the paths without which {@code graph} would be invalid, because they resemble patterns
 * @param endedAtNs on the clock of the {@link GraphCache}
 */
record CommandGraph(
        String tree, TargetGraph graph, @Nullable GraphInputs inputs, Set<String> requiredPaths, long endedAtNs) {}
