package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.ChangeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiffAnalysisTest {
    private static final int TARGET_COUNT = 12;

    @Test
    void sharesTargetWheneverChangesConflictOnUnionOfGraphs() {
        int independentCount = 0;
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            List<Target> mainline = IntStream.range(0, TARGET_COUNT)
                    .mapToObj(index -> new Target(
                            "t" + index,
                            List.of("t" + index),
                            random.nextInt(3) == 0 ? List.of(drawName(random)) : List.of()))
                    .toList();
            List<Target> union = new ArrayList<>(mainline);
            Map<ChangeId, TargetImpact> pending = new LinkedHashMap<>();
            Map<ChangeId, String> editedNames = new HashMap<>();
            for (int index = 0; index < 8; index++) {
                String name = drawName(random);
                List<Target> after = new ArrayList<>(mainline);
                if (random.nextBoolean()) {
                    after.replaceAll(target -> target.name().equals(name)
                            ? new Target(name, target.paths(), List.of(drawName(random)))
                            : target);
                }
                union.addAll(after);
                TargetImpact impact =
                        createAnalysis(name + "/file", mainline, after).computeImpact(pending, 100);
                for (Map.Entry<ChangeId, TargetImpact> earlier : pending.entrySet()) {
                    if (Collections.disjoint(
                            impact.targets(), earlier.getValue().targets())) {
                        independentCount++;
                        assertThat(findAffected(name, union))
                                .as("seed %d", seed)
                                .doesNotContainAnyElementsOf(
                                        findAffected(Objects.requireNonNull(editedNames.get(earlier.getKey())), union));
                    }
                }
                assertThat(impact.targets()).as("seed %d", seed).containsAll(findAffected(name, union));
                pending.put(new ChangeId("c" + index), impact);
                editedNames.put(new ChangeId("c" + index), name);
            }
        }
        assertThat(independentCount).as("independent pairs of 8,400").isGreaterThan(4_200);
    }

    @Test
    void conflictWithEditOfSharedLibraryEndsWithThatChange() {
        List<Target> graph =
                List.of(createTarget("lib"), createTarget("a"), new Target("b", List.of("b"), List.of("lib")));
        List<Target> withEdge = List.of(graph.get(0), new Target("a", List.of("a"), List.of("lib")), graph.get(2));
        TargetImpact library = createAnalysis("lib/file", graph, graph).computeImpact(Map.of(), 100);
        TargetImpact edge =
                createAnalysis("a/file", graph, withEdge).computeImpact(Map.of(new ChangeId("library"), library), 100);

        assertThat(edge.targets()).containsExactly("a", "lib");
        assertThat(createAnalysis("b/file", graph, graph)
                        .computeImpact(Map.of(new ChangeId("edge"), edge), 100)
                        .targets())
                .containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "src", "src/y", "src/y/file"})
    void newOwnerOfPathConflictsWithEditOfThatPathInEitherOrder(String newPath) {
        List<Target> graph = List.of(new Target("y", List.of("src/y"), List.of()), createTarget("z"));
        DiffAnalysis edit = createAnalysis("src/y/file", graph, graph);
        DiffAnalysis ownership = createAnalysis(
                "z/BUILD", graph, List.of(graph.get(0), new Target("z", List.of("z", newPath), List.of())));

        assertThat(computeTargetsAfter(edit, ownership)).containsExactly("y", "z");
        assertThat(computeTargetsAfter(ownership, edit)).containsExactly("y", "z");
    }

    @Test
    void editFollowsPendingRenameIntoAnotherTarget() {
        List<Target> targets = List.of(createTarget("y"), createTarget("z"));
        TreeGraph graph = new TreeGraph(new TargetGraph(targets), TargetGraph.EMPTY);
        DiffAnalysis rename = new DiffAnalysis(
                new TreeDiff(List.of("y/file", "z/file"), Set.of("z/file"), Map.of("z/file", "y/file"), 0),
                graph,
                graph,
                "graph",
                null);

        assertThat(computeTargetsAfter(rename, createAnalysis("y/file", targets, targets)))
                .containsExactly("y", "z");
    }

    @Test
    void tooManyTargetsBecomeAllTargets() {
        List<Target> graph = List.of(createTarget("a"), new Target("b", List.of(), List.of("a")));

        assertThat(createAnalysis("a/file", graph, graph)
                        .computeImpact(Map.of(), 1)
                        .targets())
                .containsExactly("*");
    }

    @Test
    void onlyANewTargetGetsSubstitutes() {
        Target app = new Target("app", List.of("app"), List.of("lib"));
        List<Target> graph = List.of(app, createTarget("ignored:docs"), createTarget("lib"));

        assertThat(Stream.of(
                                createTarget("new"),
                                new Target("new", List.of("new"), List.of("app")),
                                new Target("lib", List.of("new"), List.of()))
                        .map(target ->
                                Stream.concat(graph.stream(), Stream.of(target)).toList())
                        .map(after -> createAnalysis("new/file", graph, after)
                                .computeImpact(Map.of(), 100)
                                .edit()
                                .substituteTargets()))
                .containsExactly(List.of("lib", "app"), List.of("lib", "app"), List.of());
    }

    private static List<String> computeTargetsAfter(DiffAnalysis earlier, DiffAnalysis later) {
        return later.computeImpact(Map.of(new ChangeId("earlier"), earlier.computeImpact(Map.of(), 100)), 100)
                .targets();
    }

    private static Target createTarget(String name) {
        return new Target(name, List.of(name), List.of());
    }

    private static DiffAnalysis createAnalysis(String path, List<Target> before, List<Target> after) {
        return new DiffAnalysis(
                new TreeDiff(List.of(path), Set.of(path), Map.of(), 1),
                new TreeGraph(new TargetGraph(before), TargetGraph.EMPTY),
                new TreeGraph(new TargetGraph(after), TargetGraph.EMPTY),
                "graph",
                null);
    }

    private static String drawName(Random random) {
        return "t" + random.nextInt(TARGET_COUNT);
    }

    private static Set<String> findAffected(String name, List<Target> graph) {
        Set<String> affected = new HashSet<>(Set.of(name));
        for (int round = 0; round < TARGET_COUNT; round++) {
            for (Target target : graph) {
                if (!Collections.disjoint(target.dependencies(), affected)) {
                    affected.add(target.name());
                }
            }
        }
        return affected;
    }
}
