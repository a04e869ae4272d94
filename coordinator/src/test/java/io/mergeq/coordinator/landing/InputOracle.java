package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The strictest deterministic test suite: a target fails on every input on which no build has really run and passed it. If its full build
 * passes on a landed commit, so does that of any other suite. A tree is a set of paths, because no file is ever modified.
 */
final class InputOracle {
    /** Each is a directory. {@code a} depends on a later {@code b} once both {@code a/uses-b} and {@code b/exported} exist. */
    static final List<String> TARGETS = List.of("a", "b", "c", "d");

    static final String TARGET_COMMAND = """
            printf 'format: mergeq-targets/1\\ntargets:\\n'
            for name in a b c d; do
              used=
              for other in a b c d; do
                if [ -e $name/uses-$other ] && [ -e $other/exported ]; then used="$used$other,"; fi
              done
              echo "- {name: $name, paths: [$name/], dependencies: [$used]}"
            done
            """;

    private record Input(String target, String command, Set<String> paths) {}

    private final Map<Input, NavigableSet<Long>> buildsByInput = new HashMap<>();

    /** The passes of the builds up to this id count only for those builds themselves. */
    private final Map<String, Long> lastVoidBuildsByTarget = new HashMap<>();

    void recordPass(BuildId build, String target, String command, Set<String> tree) {
        buildsByInput
                .computeIfAbsent(computeInput(target, command, tree), unused -> new TreeSet<>())
                .add(build.value());
    }

    /** Records that something outside the tree may have broken {@code target} since the funding of {@code lastBuild}. */
    void voidPasses(String target, long lastBuild) {
        lastVoidBuildsByTarget.put(target, lastBuild);
    }

    /** Runs the full build of {@code tree}, which {@code build} has landed. A target with the input of {@code parentTree} keeps its result. */
    void checkLanding(BuildId build, String command, Set<String> parentTree, Set<String> tree) {
        for (String target : TARGETS) {
            Input input = computeInput(target, command, tree);
            if (!input.equals(computeInput(target, command, parentTree))) {
                assertThat(buildsByInput.getOrDefault(input, new TreeSet<>()))
                        .as("full build after the landing from %s: the valid passes of %s", build, input)
                        .anyMatch(id -> id == build.value() || id > lastVoidBuildsByTarget.getOrDefault(target, 0L));
            }
        }
    }

    /** Every target reads the files in the root directory. */
    private static Input computeInput(String target, String command, Set<String> tree) {
        Set<String> directories = new TreeSet<>(Set.of(target));
        for (String other : TARGETS) {
            if (tree.contains(other + "/exported")
                    && directories.stream().anyMatch(user -> tree.contains(user + "/uses-" + other))) {
                directories.add(other);
            }
        }
        return new Input(
                target,
                command,
                tree.stream()
                        .filter(path ->
                                !path.contains("/") || directories.contains(path.substring(0, path.indexOf('/'))))
                        .collect(Collectors.toCollection(TreeSet::new)));
    }
}
