package io.mergeq.git.targets;

import io.mergeq.git.Git;
import io.mergeq.git.Mirror;
import io.mergeq.sandbox.FileTrees;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A directory that holds the files of one tree of the mirror, and no {@code .git}. Not thread-safe.
 *
 * <p>Git runs in a sandbox, because a server that the target command left can replace a directory with a symbolic link
 * while git writes to it.
 */
final class TreeCheckout {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    private final Path directory;
    private final Path indexFile;
    private final Git unconfinedGit;
    private final Path mirrorDirectory;
    private final Sandbox sandbox;

    /** False at first, because after a power loss a file may match the index without its content. */
    private boolean indexValid;

    TreeCheckout(Mirror mirror, Sandbox sandbox, Path directory, Path indexFile) {
        this.directory = directory;
        this.indexFile = indexFile;
        this.mirrorDirectory = mirror.getDirectory();
        this.sandbox = sandbox;
        this.unconfinedGit = mirror.addDamageDetection(mirror.getGit())
                .withTimeout(TIMEOUT)
                .withVariable("GIT_WORK_TREE", directory.toString())
                .withVariable("GIT_INDEX_FILE", indexFile.toString());
    }

    /** Rewrites the files that differ from {@code tree}, and deletes all others. */
    void checkOutTree(String tree) throws IOException, InterruptedException {
        Path timestamp = indexFile.resolveSibling("timestamp");
        boolean incremental = indexValid;
        indexValid = false;
        if (!incremental || !FileTrees.tryUndoModifications(directory, timestamp)) {
            FileTrees.deletePaths(directory, indexFile, Path.of(indexFile + ".lock"));
            Files.createDirectories(directory);
        }
        Git git = unconfinedGit.withCommandPrefix(sandbox.createCommandPrefix(
                List.of(mirrorDirectory), List.of(directory, indexFile.resolveSibling("")), Optional.empty()));
        git.runCommand("read-tree", "--reset", "-u", tree);
        git.runCommand("clean", "-ffdxq");
        FileTrees.recordTimestamp(timestamp);
        indexValid = true;
    }
}
