package io.mergeq.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.git.TreeObject.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

    private final Mirror mirror;

    private final Cache<String, TreeObject> trees = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_ENTRIES)
            .<String, TreeObject>weigher((id, tree) -> tree.getEntryCount())
            .build();

    private final Map<String, GitTask<String>> pendingWrites = new HashMap<>();
    private @Nullable TreeReader reader;
    private boolean hasFailed;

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
        TreeObject base = readTree(baseTree);
        TreeObject theirs = readTree(theirTree);
        TreeObject ours = readTree(ourTree);
        SortedMap<String, Optional<Entry>> edits = new TreeMap<>();
        for (String key : base.listDifferentKeys(theirs)) {
            Entry baseEntry = base.findEntry(key);
            Entry theirEntry = theirs.findEntry(key);
            Entry ourEntry = ours.findEntry(key);
            // Git decides whenever a name is a file in one tree and a directory in another.
            String otherKey = key.endsWith("/") ? key.substring(0, key.length() - 1) : key + "/";
            if (base.findEntry(otherKey) != null
                    || theirs.findEntry(otherKey) != null
                    || ours.findEntry(otherKey) != null) {
                return Optional.empty();
            } else if (Objects.equals(baseEntry, ourEntry)) {
                edits.put(key, Optional.ofNullable(theirEntry));
            } else if (key.endsWith("/")
                    && baseEntry != null
                    && ourEntry != null
                    && theirEntry != null
                    && !ourEntry.equals(theirEntry)) {
                Optional<String> subtree = mergeTrees(baseEntry.formatId(), ourEntry.formatId(), theirEntry.formatId());
                if (subtree.isEmpty()) {
                    return subtree;
                }
                edits.put(key, Optional.of(ourEntry.withId(subtree.get())));
            } else {
                return Optional.empty();
            }
        }
        TreeObject merged = ours.applyEdits(edits);
        return merged.getEntryCount() == 0 ? Optional.empty() : Optional.of(writeTree(merged));
    }

    private TreeObject readTree(String revision) throws IOException {
        TreeObject tree = trees.getIfPresent(revision);
        if (tree == null) {
            if (pendingWrites.containsKey(revision)) {
                awaitWrites();
            }
            if (reader == null) {
                reader = new TreeReader(mirror.getGit(), TIMEOUT);
            }
            tree = TreeObject.parseContent(new String(reader.readTree(revision), ISO_8859_1));
            trees.put(revision, tree);
        }
        return tree;
    }

    private String writeTree(TreeObject tree) throws IOException {
        byte[] object = tree.toBytes();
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
        trees.put(id, tree);
        return id;
    }
}
