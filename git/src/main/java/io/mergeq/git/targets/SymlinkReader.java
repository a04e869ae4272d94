package io.mergeq.git.targets;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/** Reads the symbolic links of commits. Only the first call reads a whole tree; later ones read a diff. Thread-safe. */
final class SymlinkReader {
    private static final String EMPTY_TREE = "4b825dc642cb6eb9a060e54bf8d69288fbee4904";
    private static final String LINK_MODE = "120000";
    private static final Snapshot EMPTY = new Snapshot(EMPTY_TREE, new Symlinks(new TreeMap<>()));

    private final Git git;
    private volatile Snapshot latest = EMPTY;

    private record Snapshot(String revision, Symlinks links) {}

    SymlinkReader(Git git) {
        this.git = git;
    }

    Symlinks readLinks(String commit) throws GitException {
        Snapshot base = latest;
        try {
            latest = base = applyDiff(base, commit);
        } catch (GitException e) {
            // A garbage collection or a repair may have deleted the cached revision.
            latest = base = applyDiff(EMPTY, commit);
        }
        return base.links();
    }

    private Snapshot applyDiff(Snapshot base, String commit) throws GitException {
        List<String> fields =
                git.runCommand("diff-tree", "-r", "-z", base.revision(), commit).splitFields();
        List<String> removedPaths = new ArrayList<>();
        Map<String, String> blobsByPath = new LinkedHashMap<>();
        for (List<String> row : Lists.partition(fields, 2)) {
            // The columns are the old mode, the new mode, the old object, the new object and the status.
            String[] columns = row.get(0).substring(1).split(" ", -1);
            if (columns[1].equals(LINK_MODE)) {
                blobsByPath.put(row.get(1), columns[3]);
            } else if (columns[0].equals(LINK_MODE)) {
                removedPaths.add(row.get(1));
            }
        }
        if (removedPaths.isEmpty() && blobsByPath.isEmpty()) {
            return new Snapshot(commit, base.links());
        }
        NavigableMap<String, String> destinations = new TreeMap<>(base.links().destinations());
        removedPaths.forEach(destinations::remove);
        // Each object is printed between this line and a line feed.
        String separator = UUID.randomUUID().toString();
        String output = git.runWithInput(String.join("\n", blobsByPath.values()), "cat-file", "--batch=" + separator)
                .output();
        Iterator<String> contents =
                Splitter.on(separator + "\n").omitEmptyStrings().split(output).iterator();
        for (String path : blobsByPath.keySet()) {
            String content = contents.next();
            destinations.put(path, content.substring(0, content.length() - 1));
        }
        return new Snapshot(commit, new Symlinks(destinations));
    }
}
