package io.mergeq.git.targets;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a target command says that it has computed its graph from.
 *
 * @param contents the files whose modification, addition or deletion can change the graph
 * @param names the files and directories of which only the addition or deletion can
 */
record GraphInputs(PathPatterns contents, PathPatterns names) {
    private static final int MAX_PATTERN_COUNT = 50_000;

    /** Returns null for too many patterns, so that the command always runs. */
    static @Nullable GraphInputs fromPatterns(List<String> contents, List<String> names) {
        return contents.size() + names.size() > MAX_PATTERN_COUNT
                ? null
                : new GraphInputs(new PathPatterns(contents), new PathPatterns(names));
    }
}
