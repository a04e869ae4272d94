package io.mergeq.faults.git;

import io.mergeq.api.ChangeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates modules that each depend on an earlier one or on none, and branches whose outcomes depend only on the order
 * of their submission.
 */
final class BranchGenerator {
    private static final int BRANCHES_PER_MODULE = 8;

    /** Of this many branches, one is of each planted kind. */
    private static final int BRANCHES_PER_PLANTED_KIND = 25;

    private static final int BRANCHES_PER_ENDLESS_BUILD = 100;

    /** The two branches of a pair are at most about this many submissions apart. */
    private static final int MAX_PAIR_DISTANCE = 10;

    private final int branchCount;
    private final Random random;

    /** For each module, the module that it depends on, or itself. */
    private final int[] libraries;

    private final Map<String, String> initialFiles = new TreeMap<>();
    private final Map<Double, PlantedBranch> branchesByPosition = new TreeMap<>();

    BranchGenerator(int branchCount, long seed) {
        this.branchCount = branchCount;
        this.random = new Random(seed);
        this.libraries = IntStream.rangeClosed(0, branchCount / BRANCHES_PER_MODULE)
                .map(module -> module - random.nextInt(module % 4 + 1))
                .toArray();
        addModules();
        for (int index = 0; index < branchCount / BRANCHES_PER_PLANTED_KIND; index++) {
            addSemanticConflict(index);
            addTextualConflict(index);
            addStack(index, "txt", ChangeState.LANDED);
            addStack(index, "defect", ChangeState.FAILED);
            addBranches(createFileBranch("defect-" + index, null, "defect", ChangeState.FAILED));
            addBranches(new PlantedBranch("empty-" + index, null, Map.of(), ChangeState.FAILED));
        }
        for (int index = 0; index < branchCount / BRANCHES_PER_ENDLESS_BUILD; index++) {
            addBranches(createFileBranch("endless-" + index, null, "endless", ChangeState.FAILED));
        }
        for (int index = 0; branchesByPosition.size() < branchCount; index++) {
            addBranches(createFileBranch("good-" + index, null, "txt", ChangeState.LANDED));
        }
    }

    Map<String, String> getInitialFiles() {
        return initialFiles;
    }

    /** Returns the branches in the order of their submission. */
    List<PlantedBranch> getBranches() {
        return List.copyOf(branchesByPosition.values());
    }

    private void addModules() {
        StringBuilder targets = new StringBuilder("format: mergeq-targets/1\ntargets:\n");
        for (int module = 0; module < libraries.length; module++) {
            String dependencies = libraries[module] == module ? "" : ", dependencies: [m" + libraries[module] + "]";
            targets.append("- {name: m" + module + ", paths: [m" + module + "]" + dependencies + "}\n");
            initialFiles.put("m" + module + "/README", "Module " + module + "\n");
        }
        initialFiles.put(".mergeq/targets.yaml", targets.toString());
    }

    /** One branch renames a function, and the other calls it from a dependent module. */
    private void addSemanticConflict(int index) {
        int module = random.nextInt(libraries.length);
        String function = "m" + libraries[module] + "/" + index + ".function";
        initialFiles.put(function, function + "\n");
        List<Map<String, String>> edits = new ArrayList<>(List.of(
                Map.of(function, "", function + "-renamed", function + "\n"),
                Map.of("m" + module + "/" + index + ".call", function + "\n")));
        Collections.shuffle(edits, random);
        addConflict("semantic-" + index, edits.get(0), edits.get(1));
    }

    private void addTextualConflict(int index) {
        String path = "m" + random.nextInt(libraries.length) + "/shared-" + index + ".txt";
        initialFiles.put(path, "original\n");
        addConflict("textual-" + index, Map.of(path, "first\n"), Map.of(path, "second\n"));
    }

    private void addConflict(String name, Map<String, String> firstFiles, Map<String, String> secondFiles) {
        addBranches(
                new PlantedBranch(name + "-first", null, firstFiles, ChangeState.LANDED),
                new PlantedBranch(name + "-second", null, secondFiles, ChangeState.FAILED));
    }

    private void addStack(int index, String parentExtension, ChangeState expectedState) {
        String parent = "stack-" + parentExtension + "-" + index;
        addBranches(
                createFileBranch(parent, null, parentExtension, expectedState),
                createFileBranch(parent + "-child", parent, "txt", expectedState));
    }

    private PlantedBranch createFileBranch(
            String name, @Nullable String parent, String extension, ChangeState expectedState) {
        String path = "m" + random.nextInt(libraries.length) + "/-" + name + " '文件'." + extension;
        return new PlantedBranch(name, parent, Map.of(path, name + "\n"), expectedState);
    }

    private void addBranches(PlantedBranch... branches) {
        double position = random.nextDouble(branchCount);
        for (PlantedBranch branch : branches) {
            branchesByPosition.put(position, branch);
            position += random.nextDouble(MAX_PAIR_DISTANCE);
        }
    }
}
