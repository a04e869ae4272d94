package io.mergeq.coordinator.landing;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.mergeq.git.Git;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A remote whose trees are maps. A file has a path and numbered functions, and {@code x/log} has entries. A key that a tree holds
 * twice has its values joined by a plus sign.
 */
final class ModelRepository {
    static final String LOG = "log";
    static final int PATH_INDEX = -1;
    static final int FUNCTION_COUNT = 8;

    private static final Pattern FUNCTION = Pattern.compile("f(\\d+)\\(\\) \\{\n    (.*)\n}");

    private final Git git;

    /** Parents first. */
    private final Map<String, Commit> commits = new LinkedHashMap<>();

    /** The function {@code index} of {@code file}, or its path, or an entry of the log. */
    record Element(String file, int index) implements Comparable<Element> {
        @Override
        public int compareTo(Element other) {
            return Comparator.comparing(Element::file)
                    .thenComparingInt(Element::index)
                    .compare(this, other);
        }
    }

    /** An absent value is null. */
    record Edit(String oldValue, String newValue) {}

    record Commit(String id, List<String> parents, String message, Map<Element, String> state, Set<String> ancestors) {
        boolean hasDuplicates() {
            return state.values().stream().anyMatch(value -> value.contains("+"));
        }
    }

    ModelRepository(Git git) {
        this.git = git;
    }

    static Map<Element, Edit> computeEdits(Map<Element, String> oldState, Map<Element, String> newState) {
        Map<Element, Edit> edits = new TreeMap<>();
        for (Element key : Sets.union(oldState.keySet(), newState.keySet())) {
            if (!Objects.equals(oldState.get(key), newState.get(key))) {
                edits.put(key, new Edit(oldState.get(key), newState.get(key)));
            }
        }
        return edits;
    }

    /** Returns nothing for a merge or a root. */
    Map<Element, Edit> getEdits(Commit commit) {
        return commit.parents().size() == 1
                ? computeEdits(getCommit(commit.parents().get(0)).state(), commit.state())
                : Map.of();
    }

    Commit getCommit(String id) {
        return commits.get(id);
    }

    /** Returns the commits of {@code ids}, parents first. */
    List<Commit> sortCommits(Set<String> ids) {
        return List.copyOf(Maps.filterKeys(commits, ids::contains).values());
    }

    Commit readCommit(String id) throws IOException {
        if (!commits.containsKey(id)) {
            List<String> fields =
                    git.runCommand("log", "-1", "-z", "--format=%P%x00%B", id).splitFields();
            List<String> parents = Splitter.on(' ').omitEmptyStrings().splitToList(fields.get(0));
            Set<String> ancestors = new HashSet<>(Set.of(id));
            for (String parent : parents) {
                ancestors.addAll(readCommit(parent).ancestors());
            }
            commits.put(id, new Commit(id, parents, fields.get(1), readState(id), ancestors));
        }
        return commits.get(id);
    }

    Map<Element, String> readState(String revision) throws IOException {
        Map<String, String> texts = new TreeMap<>();
        for (String line : git.runUnchecked("", List.of("grep", "-z", "-e", "", revision, "--", "x"))
                .output()
                .lines()
                .toList()) {
            int separatorIndex = line.indexOf('\0');
            texts.merge(
                    line.substring(line.indexOf('/') + 1, separatorIndex),
                    line.substring(separatorIndex + 1) + "\n",
                    String::concat);
        }
        Map<Element, String> state = new TreeMap<>();
        BiConsumer<Element, String> addValue =
                (key, value) -> state.merge(key, value, (first, second) -> first + "+" + second);
        texts.forEach((path, text) -> {
            if (path.equals(LOG)) {
                text.lines()
                        .skip(1)
                        .forEach(entry -> addValue.accept(new Element(LOG, Integer.parseInt(entry)), "present"));
                return;
            }
            String file = text.substring(0, text.indexOf(' '));
            addValue.accept(new Element(file, PATH_INDEX), path);
            FUNCTION.matcher(text)
                    .results()
                    .forEach(match ->
                            addValue.accept(new Element(file, Integer.parseInt(match.group(1))), match.group(2)));
        });
        return state;
    }

    /** Creates a commit with the other files of its first parent, and a branch that keeps it. The log continues that of {@code source}. */
    Commit writeCommit(List<String> parents, String source, Map<Element, String> state, String message)
            throws IOException {
        String log = git.runUnchecked("", List.of("cat-file", "blob", source + ":x/" + LOG))
                .output();
        Map<String, String> texts = new TreeMap<>(Map.of(LOG, log.isEmpty() ? "Changes\n" : log));
        new TreeMap<>(state).forEach((key, value) -> {
            if (key.file().equals(LOG)) {
                String line = key.index() + "\n";
                texts.merge(LOG, log.contains("\n" + line) ? "" : line, String::concat);
            } else if (key.index() == PATH_INDEX) {
                // The header lets git detect renames, and keeps it from confusing two files.
                texts.put(
                        value,
                        IntStream.range(0, 8)
                                .mapToObj(row ->
                                        key.file() + " " + Hashing.sha256().hashUnencodedChars(key.file() + row) + "\n")
                                .collect(Collectors.joining()));
            } else {
                texts.merge(
                        state.get(new Element(key.file(), PATH_INDEX)),
                        "\nf" + key.index() + "() {\n    " + value + "\n}\n",
                        String::concat);
            }
        });
        StringBuilder script = new StringBuilder("commit refs/heads/commit-" + commits.size() + "\nmark :1\n")
                .append("committer " + TestRemote.AUTHOR + " " + (1_800_000_000 + commits.size()) + " +0000\n")
                .append(formatData(message))
                .append("from " + String.join("\nmerge ", parents) + "\nD x\n");
        texts.forEach((path, text) -> script.append("M 100644 inline x/" + path + "\n" + formatData(text)));
        return readCommit(git.runWithInput(script + "\nget-mark :1\n", "fast-import", "--quiet")
                .getFirstLine());
    }

    private static String formatData(String text) {
        return "data " + text.length() + "\n" + text + "\n";
    }
}
