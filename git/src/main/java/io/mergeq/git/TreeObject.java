package io.mergeq.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.ImmutableIntArray;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A canonical tree object. Comparisons and edits work on ranges of its content, because a change modifies few entries of a large
 * tree. The key of an entry is its name in ISO 8859-1, with a slash after a directory's, which gives git's order.
 */
final class TreeObject {
    private static final int ID_BYTES = 20;
    private static final String TREE_MODE = "40000";

    /** Git replaces any other mode when it writes a tree again. */
    private static final Set<String> CANONICAL_MODES = Set.of(TREE_MODE, "100644", "100755", "120000", "160000");

    private final String content;
    private final List<String> keys;

    /** The offset of each entry, and the length of {@link #content}. */
    private final ImmutableIntArray offsets;

    /** {@code text} is a mode, a space, a name, a NUL and the raw id, in ISO 8859-1. */
    record Entry(String text) {
        String formatId() {
            return HexFormat.of()
                    .formatHex(text.substring(text.length() - ID_BYTES).getBytes(ISO_8859_1));
        }

        Entry withId(String id) {
            return new Entry(text.substring(0, text.length() - ID_BYTES)
                    + new String(HexFormat.of().parseHex(id), ISO_8859_1));
        }
    }

    private TreeObject(String content, List<String> keys, ImmutableIntArray offsets) {
        this.content = content;
        this.keys = keys;
        this.offsets = offsets;
    }

    /** Throws unless {@code content}, in ISO 8859-1, is a tree as git writes it. */
    static TreeObject parseContent(String content) throws IOException {
        List<String> keys = new ArrayList<>();
        ImmutableIntArray.Builder offsets = ImmutableIntArray.builder();
        for (int start = 0; start < content.length(); ) {
            int nameStart = content.indexOf(' ', start) + 1;
            int idStart = content.indexOf('\0', start) + 1;
            if (nameStart == 0 || idStart <= nameStart + 1 || idStart + ID_BYTES > content.length()) {
                throw new IOException("malformed tree entry at offset " + start);
            }
            String mode = content.substring(start, nameStart - 1);
            String name = content.substring(nameStart, idStart - 1);
            String key = mode.equals(TREE_MODE) ? name + "/" : name;
            if (!CANONICAL_MODES.contains(mode)
                    || name.indexOf('/') >= 0
                    || (start > 0 && key.compareTo(keys.get(keys.size() - 1)) <= 0)) {
                throw new IOException("tree entry at offset " + start + " is not canonical");
            }
            keys.add(key);
            offsets.add(start);
            start = idStart + ID_BYTES;
        }
        return new TreeObject(content, keys, offsets.add(content.length()).build());
    }

    int getEntryCount() {
        return keys.size();
    }

    @Nullable
    Entry findEntry(String key) {
        int index = Collections.binarySearch(keys, key);
        return index < 0 ? null : new Entry(content.substring(offsets.get(index), offsets.get(index + 1)));
    }

    /** Returns the keys whose entry differs in {@code other}, or exists in only one of the two trees. */
    List<String> listDifferentKeys(TreeObject other) {
        List<String> differentKeys = new ArrayList<>();
        int index = 0;
        int otherIndex = 0;
        while (index < keys.size() && otherIndex < other.keys.size()) {
            int order = keys.get(index).compareTo(other.keys.get(otherIndex));
            if (order < 0) {
                differentKeys.add(keys.get(index++));
            } else if (order > 0) {
                differentKeys.add(other.keys.get(otherIndex++));
            } else {
                int start = offsets.get(index);
                if (!content.regionMatches(
                        start, other.content, other.offsets.get(otherIndex), offsets.get(index + 1) - start)) {
                    differentKeys.add(keys.get(index));
                }
                index++;
                otherIndex++;
            }
        }
        differentKeys.addAll(keys.subList(index, keys.size()));
        differentKeys.addAll(other.keys.subList(otherIndex, other.keys.size()));
        return differentKeys;
    }

    /** Returns this tree with the entries of {@code edits}. An empty value removes its key. */
    TreeObject applyEdits(SortedMap<String, Optional<Entry>> edits) throws IOException {
        StringBuilder result = new StringBuilder(content.length());
        int copiedCount = 0;
        for (Map.Entry<String, Optional<Entry>> edit : edits.entrySet()) {
            int index = Collections.binarySearch(keys, edit.getKey());
            int precedingCount = index < 0 ? -index - 1 : index;
            result.append(content.substring(offsets.get(copiedCount), offsets.get(precedingCount)));
            edit.getValue().ifPresent(entry -> result.append(entry.text()));
            copiedCount = index < 0 ? precedingCount : precedingCount + 1;
        }
        return parseContent(
                result.append(content.substring(offsets.get(copiedCount))).toString());
    }

    /** Returns the object with its header. */
    byte[] toBytes() {
        return ("tree " + content.length() + "\0" + content).getBytes(ISO_8859_1);
    }
}
