package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisjointMergerTest {
    private static final int TRIAL_COUNT = 600;
    private static final List<String> NAMES = List.of("a", "a.b", "a0", "b", "\u00e9");
    private static final List<String> MODES = List.of("100644", "100644", "100755", "120000");

    private final Random random = new Random(1);

    /** The edits include renames of files and directories, and files that replace directories. */
    @Test
    void everyResultEqualsThatOfGit(@TempDir Path directory) throws IOException {
        Mirror mirror = Mirror.open(directory, "/unused");
        StringBuilder commits = new StringBuilder();
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            Map<String, String> base = new TreeMap<>();
            for (int index = 0; index < 14; index++) {
                putFile(base, choosePath(), createFile());
            }
            commits.append(formatCommit("base" + trial, "", base));
            for (String side : List.of("ours", "theirs")) {
                commits.append(formatCommit(side + trial, "from refs/heads/base" + trial + "\n", editFiles(base)));
            }
        }
        mirror.getGit().runWithInput(commits.toString(), "fast-import", "--quiet");

        int mergedCount = 0;
        try (DisjointMerger merger = new DisjointMerger(mirror)) {
            for (int trial = 0; trial < TRIAL_COUNT; trial++) {
                List<String> ids = mirror.getGit()
                        .runCommand("rev-parse", "ours" + trial + "^{tree}", "base" + trial, "theirs" + trial)
                        .output()
                        .lines()
                        .toList();
                Optional<String> tree = merger.tryMerge(ids.get(0), ids.get(1), ids.get(2));
                if (tree.isPresent()) {
                    mergedCount++;
                    merger.awaitWrites();
                    assertThat(new TreeMerger(mirror).mergeCommit(ids.get(0), List.of(ids.get(1)), ids.get(2)))
                            .as("trial %d", trial)
                            .isEqualTo(new TreeMerger.Merge(tree.get(), true, List.of(), ""));
                }
            }
        }
        assertThat(mergedCount).as("both outcomes are common").isBetween(TRIAL_COUNT / 5, TRIAL_COUNT * 4 / 5);
    }

    private Map<String, String> editFiles(Map<String, String> base) {
        Map<String, String> files = new TreeMap<>(base);
        for (int count = 1 + random.nextInt(2); count > 0 && !files.isEmpty(); count--) {
            String path = List.copyOf(files.keySet()).get(random.nextInt(files.size()));
            String parent = path.substring(0, path.lastIndexOf('/') + 1);
            switch (random.nextInt(6)) {
                case 0 -> files.remove(path);
                case 1 -> files.put(path, createFile());
                case 2 -> putFile(files, choosePath(), createFile());
                case 3 -> putFile(files, parent + "new" + random.nextInt(2), createFile());
                case 4 -> putFile(files, choosePath(), Objects.requireNonNull(files.remove(path)));
                default -> {
                    Map<String, String> moved = Map.copyOf(Maps.filterKeys(files, name -> name.startsWith(parent)));
                    files.keySet().removeAll(moved.keySet());
                    String destination = choosePath() + "/";
                    moved.forEach((name, file) -> putFile(files, destination + name.substring(parent.length()), file));
                }
            }
        }
        return files;
    }

    private static void putFile(Map<String, String> files, String path, String file) {
        files.keySet().removeIf(name -> name.startsWith(path + "/") || path.startsWith(name + "/"));
        files.put(path, file);
    }

    private String choosePath() {
        return random.ints(1 + random.nextInt(3), 0, NAMES.size())
                .mapToObj(NAMES::get)
                .collect(Collectors.joining("/"));
    }

    /** Returns a command of fast-import with a placeholder for the path. */
    private String createFile() {
        return "M " + MODES.get(random.nextInt(MODES.size())) + " inline %s\ndata <<END\n" + random.nextInt(40)
                + "\nEND\n";
    }

    private static String formatCommit(String branch, String parentLine, Map<String, String> files) {
        StringBuilder commit =
                new StringBuilder("commit refs/heads/" + branch + "\ncommitter A <a@example.com> 0 +0000\ndata <<END\n"
                        + branch + "\nEND\n" + parentLine + "deleteall\n");
        files.forEach((path, file) -> commit.append(file.formatted(path)));
        return commit.toString();
    }
}
