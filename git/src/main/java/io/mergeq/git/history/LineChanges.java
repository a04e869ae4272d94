package io.mergeq.git.history;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.OutputLimitException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The hash codes of the lines that a diff adds and removes, in all its files and in each of its hunks. A binary file's line is its id. */
record LineChanges(Multiset<Integer> added, Multiset<Integer> removed, ListMultimap<String, Hunk> hunksByFile) {
    static final int MAX_DIFFS_PER_COMMAND = 200;

    private static final int MAX_PATCH_BYTES = 32 << 20;
    /** The words of a larger patch would need too much memory. */
    private static final int MAX_WORD_PATCH_LENGTH = 2 << 20;

    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_]+|[!<>=&|+*/%-]+");
    private static final Pattern COMMIT_ID = Pattern.compile("[0-9a-f]{40}");

    /** A new element of a list adds a comma to the previous one. */
    private static final CharMatcher LINE_END = CharMatcher.whitespace().or(CharMatcher.is(','));

    private static final Pattern HUNK_HEADER = Pattern.compile("@@ -(\\d+)(?:,(\\d+))? \\+(\\d+)(?:,(\\d+))? @@");

    /** Returns one element for each of {@code diffs}, or none if their patches are too large to read. */
    static List<LineChanges> readChanges(Git git, List<ModifiedPaths.Diff> diffs) throws GitException {
        return readChanges(git, diffs, /* readsWords= */ false);
    }

    /** With {@code readsWords}, the hunks of all but large patches have {@link Hunk#words}. */
    static List<LineChanges> readChanges(Git git, List<ModifiedPaths.Diff> diffs, boolean readsWords)
            throws GitException {
        String patches;
        try {
            patches = git.withOutputLimit(MAX_PATCH_BYTES)
                    .runWithInput(
                            ModifiedPaths.formatDiffs(diffs),
                            "diff-tree",
                            "--stdin",
                            "--always",
                            "-p",
                            "-U0",
                            "--full-index")
                    .output();
        } catch (OutputLimitException e) {
            return List.of();
        }
        return parsePatches(patches, readsWords && patches.length() <= MAX_WORD_PATCH_LENGTH);
    }

    private static List<LineChanges> parsePatches(String patches, boolean readsWords) {
        List<LineChanges> changes = new ArrayList<>();
        String fileHeader = "";
        List<String> objectIds = List.of();
        Hunk hunk = null;
        for (String line : Splitter.on('\n').split(patches)) {
            if (hunk != null && (line.startsWith("+") || line.startsWith("-"))) {
                LineChanges last = changes.get(changes.size() - 1);
                int hashCode = line.substring(1).hashCode();
                (line.startsWith("+") ? last.added : last.removed).add(hashCode);
                if (line.chars().anyMatch(Character::isLetterOrDigit)) {
                    (line.startsWith("+") ? hunk.added() : hunk.removed())
                            .add(LINE_END.trimTrailingFrom(line.substring(1)).hashCode());
                    Hunk words = hunk.words();
                    if (words != null) {
                        WORD.matcher(line.substring(1))
                                .results()
                                .map(word -> word.group().hashCode())
                                .forEach((line.startsWith("+") ? words.added() : words.removed())::add);
                    }
                }
            } else if (COMMIT_ID.matcher(line).matches()) {
                changes.add(new LineChanges(HashMultiset.create(), HashMultiset.create(), ArrayListMultimap.create()));
            } else if (line.startsWith("diff ")) {
                fileHeader = line;
                hunk = null;
            } else if (line.startsWith("index ")) {
                objectIds = COMMIT_ID
                        .matcher(line)
                        .results()
                        .map(MatchResult::group)
                        .toList();
            } else if (line.startsWith("@@") || line.startsWith("Binary files ")) {
                Matcher header = HUNK_HEADER.matcher(line);
                hunk = header.lookingAt()
                        ? new Hunk(parseRange(header, 1), parseRange(header, 3))
                        : new Hunk(Hunk.Range.NONE, Hunk.Range.NONE);
                hunk = readsWords ? hunk.withWords() : hunk;
                LineChanges last = changes.get(changes.size() - 1);
                last.hunksByFile.put(fileHeader, hunk);
                if (hunk.isBinary()) {
                    hunk.added().add(objectIds.hashCode());
                    last.removed.add(objectIds.get(0).hashCode());
                    last.added.add(objectIds.get(1).hashCode());
                }
            }
        }
        return changes;
    }

    /** Git numbers the first line of a range from 1, and names the line before an empty range. */
    private static Hunk.Range parseRange(Matcher header, int group) {
        int count = Integer.parseInt(Objects.requireNonNullElse(header.group(group + 1), "1"));
        int start = Integer.parseInt(header.group(group)) - Math.min(count, 1);
        return new Hunk.Range(start, start + count);
    }

    /** Returns whether a hunk of this diff has all lines of some hunk of {@code other} in the same file. */
    boolean containsAnyHunk(LineChanges other) {
        return matchesAnyHunk(other, Hunk::containsLines);
    }

    /** Like {@link #containsAnyHunk}, but a hunk of one line must be equal, because larger ones often contain such a line. */
    boolean repeatsAnyHunk(LineChanges other) {
        return matchesAnyHunk(
                other,
                (hunk, original) ->
                        hunk.containsLines(original) && (original.countLines() > 1 || hunk.countLines() == 1));
    }

    private boolean matchesAnyHunk(LineChanges other, BiPredicate<Hunk, Hunk> condition) {
        return other.hunksByFile.entries().stream()
                .anyMatch(entry -> hunksByFile.get(entry.getKey()).stream()
                        .anyMatch(hunk -> condition.test(hunk, entry.getValue())));
    }

    /** Returns whether {@code other} adds every line that this diff adds and does not merely move. */
    boolean addsOnlyLinesOf(LineChanges other) {
        return Multisets.containsOccurrences(other.added, Multisets.difference(added, removed));
    }

    /** Returns false if this diff cannot be the result of reverting {@code other}. */
    boolean mayRevert(LineChanges other) {
        return addsOnlyLinesOf(other.swapSides()) && swapSides().addsOnlyLinesOf(other);
    }

    private LineChanges swapSides() {
        return new LineChanges(removed, added, ImmutableListMultimap.of());
    }
}
