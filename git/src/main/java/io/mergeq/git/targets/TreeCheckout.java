package io.mergeq.git.targets;

import io.mergeq.git.Git;
import io.mergeq.git.Mirror;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A directory that holds the files of one tree of the mirror, and no {@code .git}. Not thread-safe. */
final class TreeCheckout {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    private final Path directory;
    private final Path indexFile;
    private final Git git;

    /** False at first, because after a power loss a file may match the index without its content. */
    private boolean indexValid;

    TreeCheckout(Mirror mirror, Path directory, Path indexFile) {
        this.directory = directory;
        this.indexFile = indexFile;
        this.git = mirror.addDamageDetection(mirror.getGit())
                .withTimeout(TIMEOUT)
                .withVariable("GIT_WORK_TREE", directory.toString())
                .withVariable("GIT_INDEX_FILE", indexFile.toString());
    }

    /** Rewrites the files that differ from {@code tree}, and deletes all others. */
    void checkOutTree(String tree) throws IOException {
        Files.createDirectories(directory);
        if (!indexValid) {
            Files.deleteIfExists(Path.of(indexFile + ".lock"));
            Files.deleteIfExists(indexFile);
        }
        indexValid = false;
        git.runCommand("read-tree", "--reset", "-u", tree);
        git.runCommand("clean", "-ffdxq");
        indexValid = true;
    }
}
