package io.mergeq.git;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** A file or directory of a tree, with its object {@code id}. */
public record TreeEntry(String path, String id, boolean blob) {
    /** Returns the elements of {@code paths} that exist in {@code tree}, which may be a commit. */
    public static List<TreeEntry> findEntries(Git git, String tree, Collection<String> paths) throws GitException {
        if (paths.isEmpty()) {
            return List.of();
        }
        String input = paths.stream().map(path -> tree + ":" + path + "\0").collect(Collectors.joining());
        String output = git.runWithInput(input, "cat-file", "-z", "--batch-check=%(objectname) %(objecttype)")
                .output();
        List<TreeEntry> entries = new ArrayList<>();
        int offset = 0;
        for (String path : paths) {
            // This line repeats the path, which may contain line feeds.
            String missingLine = tree + ":" + path + " missing\n";
            if (output.startsWith(missingLine, offset)) {
                offset += missingLine.length();
            } else {
                String line = output.substring(offset, output.indexOf('\n', offset));
                entries.add(new TreeEntry(path, line.substring(0, line.indexOf(' ')), line.endsWith(" blob")));
                offset += line.length() + 1;
            }
        }
        return entries;
    }
}
