package io.mergeq.faults;

import io.mergeq.sandbox.FileTrees;
import java.io.IOException;
import java.nio.file.Path;

/** Deletes the directories of test clusters. */
public final class Directories {
    private Directories() {}

    /** Also deletes the directories that overlayfs leaves in a worker's caches, which deny access to their owner. */
    public static void deleteDirectory(Path directory) throws IOException {
        try {
            FileTrees.deletePaths(directory);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the deletion of " + directory + " was interrupted", e);
        }
    }
}
