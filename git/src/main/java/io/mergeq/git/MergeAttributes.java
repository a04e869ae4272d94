package io.mergeq.git;

import java.io.IOException;
import java.nio.file.Files;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The {@code .gitattributes} files of a tree that apply to some paths. A merge in git 2.39 reads them only from a working
 * tree, so it runs in one that holds no other file.
 *
 * @param indexEntries the files, as input for {@code git update-index}
 */
record MergeAttributes(Mirror mirror, String indexEntries) {
    private static final String FILE_NAME = ".gitattributes";

    static MergeAttributes findAttributes(Mirror mirror, String tree, List<String> paths) throws GitException {
        Set<String> files = new LinkedHashSet<>();
        for (String path : paths) {
            files.add(FILE_NAME);
            for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', end + 1)) {
                files.add(path.substring(0, end + 1) + FILE_NAME);
            }
        }
        StringBuilder entries = new StringBuilder();
        TreeEntry.findEntries(mirror.getGit(), tree, files).stream()
                .filter(TreeEntry::blob)
                .forEachOrdered(entry -> entries.append("100644 " + entry.id() + "\t" + entry.path() + "\0"));
        return new MergeAttributes(mirror, entries.toString());
    }

    boolean isEmpty() {
        return indexEntries.isEmpty();
    }

    GitResult runCommand(String input, List<String> arguments) throws GitException {
        try (TemporaryDirectory directory = TemporaryDirectory.create("mergeq-merge")) {
            // Git writes the files, because the JVM's locale may not encode their names.
            Git git = mirror.createWorkTreeGit(
                            Files.createDirectory(directory.path().resolve("tree")))
                    .withVariable(
                            "GIT_INDEX_FILE", directory.path().resolve("index").toString());
            git.runWithInput(indexEntries, "update-index", "-z", "--index-info");
            git.runCommand("checkout-index", "--all");
            return git.runUnchecked(input, arguments);
        } catch (IOException e) {
            throw new GitException("cannot merge with " + FILE_NAME + ": " + e.getMessage());
        }
    }
}
