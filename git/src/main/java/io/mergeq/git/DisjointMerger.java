package io.mergeq.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges trees without starting a process, if no path was modified on both sides. Not thread-safe.
 *
 * <p>Git has the same result then: it merges no content, and a rename matters only if the other side touched its source,
 * its destination or a directory that it removes. Every other merge, and any error, is left to {@link TreeMerger}.
 */
final class DisjointMerger implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_CACHED_ENTRIES = 20_000;
    private static final int MAX_PENDING_WRITES = 64;
    private static final int ID_BYTES = 20;
    private static final String TREE_MODE = "40000";

    /** Git replaces any other mode when it writes a tree again. */
    private static final Set<String> CANONICAL_MODES = Set.of(TREE_MODE, "100644", "100755", "120000", "160000");

    private final Mirror mirror;

    /** The keys of a tree are its names in ISO 8859-1, with a slash after a directory's, which gives git's order. */
    private final Cache<String, SortedMap<String, Entry>> trees = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_ENTRIES)
            .<String, SortedMap<String, Entry>>weigher((id, entries) -> entries.size())
            .build();

    private final Map<String, GitTask<String>> pendingWrites = new HashMap<>();
    private @Nullable TreeReader reader;
    private boolean hasFailed;

    /** {@code id} holds the raw bytes, in ISO 8859-1. */
    private record Entry(String mode, String id) {
        String formatId() {
            return HexFormat.of().formatHex(id.getBytes(ISO_8859_1));
        }
    }

    DisjointMerger(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Returns {@code tree} with the difference from {@code baseCommit} to {@code commit}, or nothing if git must merge. */
    Optional<String> tryMerge(String tree, String baseCommit, String commit) {
        try {
            return hasFailed ? Optional.empty() : mergeTrees(baseCommit + "^{tree}", tree, commit + "^{tree}");
        } catch (IOException e) {
            // Git reports the error again, and starts the repair if the mirror is damaged.
            hasFailed = true;
            return Optional.empty();
        }
    }

    /** Trees are written in the background. Git can read the results of {@link #tryMerge} once this has returned. */
    void awaitWrites() throws GitException {
        for (GitTask<String> write : pendingWrites.values()) {
            write.run();
        }
        pendingWrites.clear();
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
        }
    }

    private Optional<String> mergeTrees(String baseTree, String ourTree, String theirTree) throws IOException {
        SortedMap<String, Entry> base = readEntries(baseTree);
        SortedMap<String, Entry> theirs = readEntries(theirTree);
        SortedMap<String, Entry> merged = new TreeMap<>(readEntries(ourTree));
        for (String key : Sets.union(base.keySet(), theirs.keySet())) {
            Entry baseEntry = base.get(key);
            Entry theirEntry = theirs.get(key);
            Entry ourEntry = merged.get(key);
            if (Objects.equals(baseEntry, theirEntry)) {
                continue;
            }
            // Git decides whenever a name is a file in one tree and a directory in another.
            String otherKey = key.endsWith("/") ? key.substring(0, key.length() - 1) : key + "/";
            if (base.containsKey(otherKey) || theirs.containsKey(otherKey) || merged.containsKey(otherKey)) {
                return Optional.empty();
            } else if (Objects.equals(baseEntry, ourEntry)) {
                merged.compute(key, (name, entry) -> theirEntry);
            } else if (key.endsWith("/")
                    && baseEntry != null
                    && ourEntry != null
                    && theirEntry != null
                    && !ourEntry.equals(theirEntry)) {
                Optional<String> subtree = mergeTrees(baseEntry.formatId(), ourEntry.formatId(), theirEntry.formatId());
                if (subtree.isEmpty()) {
                    return subtree;
                }
                merged.put(key, new Entry(TREE_MODE, new String(HexFormat.of().parseHex(subtree.get()), ISO_8859_1)));
            } else {
                return Optional.empty();
            }
        }
        return merged.isEmpty() ? Optional.empty() : Optional.of(writeTree(merged));
    }

    private SortedMap<String, Entry> readEntries(String revision) throws IOException {
        SortedMap<String, Entry> entries = trees.getIfPresent(revision);
        if (entries == null) {
            if (pendingWrites.containsKey(revision)) {
                awaitWrites();
            }
            if (reader == null) {
                reader = new TreeReader(mirror.getGit(), TIMEOUT);
            }
            entries = parseTree(new String(reader.readTree(revision), ISO_8859_1));
            trees.put(revision, entries);
        }
        return entries;
    }

    /** Each entry is a mode, a space, a name, a NUL and an id. */
    private static SortedMap<String, Entry> parseTree(String content) throws IOException {
        SortedMap<String, Entry> entries = new TreeMap<>();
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
                    || name.contains("/")
                    || (start > 0 && key.compareTo(entries.lastKey()) <= 0)) {
                throw new IOException("tree entry at offset " + start + " is not canonical");
            }
            start = idStart + ID_BYTES;
            entries.put(key, new Entry(mode, content.substring(idStart, start)));
        }
        return entries;
    }

    private String writeTree(SortedMap<String, Entry> entries) throws IOException {
        StringBuilder content = new StringBuilder();
        entries.forEach((key, entry) -> content.append(entry.mode())
                .append(' ')
                .append(key, 0, key.length() - (key.endsWith("/") ? 1 : 0))
                .append('\0')
                .append(entry.id()));
        byte[] object = ("tree " + content.length() + "\0" + content).getBytes(ISO_8859_1);
        String id = ObjectFiles.computeId(object);
        if (pendingWrites.size() >= MAX_PENDING_WRITES) {
            awaitWrites();
        }
        pendingWrites.computeIfAbsent(
                id,
                unused -> GitTask.startTask(() -> {
                    try {
                        return mirror.getObjectFiles().writeLooseObject(object);
                    } catch (IOException e) {
                        throw new GitException("cannot write the tree " + id + ": " + e);
                    }
                }));
        trees.put(id, entries);
        return id;
    }
}
