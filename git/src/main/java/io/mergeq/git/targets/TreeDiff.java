package io.mergeq.git.targets;

import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The difference between the trees of two commits.
 *
 * @param paths every added, modified or deleted path, and both paths of a rename
 * @param addedPaths the elements of {@code paths} that the old tree lacks
 * @param oldPathsByNewPath the renames
 * @param lineCount added plus deleted lines; a binary file has none
 */
record TreeDiff(List<String> paths, Set<String> addedPaths, Map<String, String> oldPathsByNewPath, int lineCount) {
    static final TreeDiff EMPTY = new TreeDiff(List.of(), Set.of(), Map.of(), 0);

    static TreeDiff readDiff(Git git, String oldCommit, String newCommit) throws GitException {
        GitResult diff = git.runCommand(
                "diff-tree",
                "-r",
                "-z",
                "--raw",
                "--numstat",
                "--find-renames",
                "--ignore-submodules=none",
                oldCommit,
                newCommit);
        // A merge has a higher limit, so it would apply other changes' edits through renames that are unknown here.
        if (diff.errorOutput().contains("rename detection was skipped")) {
            throw new GitException("it adds and deletes too many files to detect renames");
        }
        Iterator<String> fields = diff.splitFields().iterator();
        List<String> paths = new ArrayList<>();
        Map<String, String> renames = new LinkedHashMap<>();
        Set<String> addedPaths = new HashSet<>();
        long lineCount = 0;
        while (fields.hasNext()) {
            String header = fields.next();
            // A raw record starts with the old mode, and ends with the status.
            if (header.startsWith(":")) {
                String path = fields.next();
                if (header.endsWith(" A")) {
                    addedPaths.add(path);
                } else if (header.contains(" R")) {
                    addedPaths.add(fields.next());
                }
                continue;
            }
            String[] columns = header.split("\t", 3);
            if (!columns[0].equals("-")) {
                lineCount += Long.parseLong(columns[0]) + Long.parseLong(columns[1]);
            }
            if (columns[2].isEmpty()) {
                String oldPath = fields.next();
                String newPath = fields.next();
                paths.addAll(List.of(oldPath, newPath));
                renames.put(newPath, oldPath);
            } else {
                paths.add(columns[2]);
            }
        }
        return new TreeDiff(paths, addedPaths, renames, (int) Math.min(lineCount, Integer.MAX_VALUE));
    }
}
