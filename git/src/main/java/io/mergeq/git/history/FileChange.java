package io.mergeq.git.history;

import com.google.common.base.Splitter;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.ModifiedPaths.Diff;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** One file of a diff. {@code oldPath} and {@code newPath} differ only after a rename. */
record FileChange(String oldPath, String newPath, Version oldVersion, Version newVersion) {
    /** The mode and object id of a file. Both consist of zeros if it does not exist. */
    record Version(String mode, String id) {
        boolean exists() {
            return !mode.equals("000000");
        }

        boolean isRegularFile() {
            return mode.startsWith("100");
        }
    }

    /** Returns the files of each of {@code diffs}, with renames. */
    static List<List<FileChange>> readChanges(Git git, List<Diff> diffs) throws GitException {
        List<List<FileChange>> changes = new ArrayList<>();
        Iterator<String> fields = git.runWithInput(
                        ModifiedPaths.formatDiffs(diffs),
                        "diff-tree",
                        "--stdin",
                        "--always",
                        "-r",
                        "-z",
                        "--ignore-submodules=none",
                        "--find-renames")
                .splitFields()
                .iterator();
        while (fields.hasNext()) {
            String field = fields.next();
            if (field.startsWith(":")) {
                changes.get(changes.size() - 1).add(parseChange(field, fields));
            } else {
                changes.add(new ArrayList<>());
            }
        }
        return changes;
    }

    /** Returns the files in which two commits or trees differ. */
    static List<FileChange> readChanges(Git git, String oldTree, String newTree, boolean findsRenames)
            throws GitException {
        List<FileChange> changes = new ArrayList<>();
        Iterator<String> fields = git.runCommand(
                        "diff-tree",
                        "-r",
                        "-z",
                        "--ignore-submodules=none",
                        findsRenames ? "--find-renames" : "--no-renames",
                        oldTree,
                        newTree)
                .splitFields()
                .iterator();
        while (fields.hasNext()) {
            changes.add(parseChange(fields.next(), fields));
        }
        return changes;
    }

    /** {@code header} has a colon, both modes, both ids and the status. One path follows it, or two after a rename. */
    private static FileChange parseChange(String header, Iterator<String> fields) {
        List<String> values = Splitter.on(' ').splitToList(header.substring(1));
        String oldPath = fields.next();
        return new FileChange(
                oldPath,
                values.get(4).startsWith("R") ? fields.next() : oldPath,
                new Version(values.get(0), values.get(2)),
                new Version(values.get(1), values.get(3)));
    }

    FileChange swapSides() {
        return new FileChange(newPath, oldPath, newVersion, oldVersion);
    }

    boolean isRename() {
        return !oldPath.equals(newPath);
    }
}
