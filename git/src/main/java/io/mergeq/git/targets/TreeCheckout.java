package io.mergeq.git.targets;

import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.WorkingTrees;
import io.mergeq.sandbox.FileTrees;
import io.mergeq.sandbox.Sandbox;
import io.mergeq.sandbox.SharedCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A directory that holds the files of one tree of the mirror, and no {@code .git}. Not thread-safe.
 *
 * <p>Git runs in a sandbox, because the target command can have replaced a directory with a symbolic link.
 */
final class TreeCheckout {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    private final Path directory;
    private final Path indexFile;
    private final Git unconfinedGit;
    private final Path mirrorDirectory;
    private final Sandbox sandbox;

    /** The tree of the index. It is null at first, because after a power loss a file may match the index without its content. */
    private @Nullable String currentTree;

    /** Identifies the generation of the cache. Its tree does not, because a run on the same tree can write the cache again. */
    private List<Path> latestCacheDirectories = List.of();

    /** Creates a checkout whose files are all in {@code rootDirectory}. */
    TreeCheckout(Mirror mirror, Sandbox sandbox, Path rootDirectory) {
        this.directory = rootDirectory.resolve("checkout");
        this.indexFile = rootDirectory.resolve("index");
        this.mirrorDirectory = mirror.getDirectory();
        this.sandbox = sandbox;
        this.unconfinedGit = mirror.addDamageDetection(mirror.getGit())
                .withTimeout(TIMEOUT)
                .withVariable("GIT_WORK_TREE", directory.toString())
                .withVariable("GIT_INDEX_FILE", indexFile.toString());
    }

    Path getDirectory() {
        return directory;
    }

    void deleteFiles() throws IOException, InterruptedException {
        FileTrees.deletePaths(directory.resolveSibling(""));
    }

    /**
     * Rewrites the files that differ from {@code tree}, and deletes all others. Tools such as make compare modification times with those of
     * their caches, so each file that differs from the origin of {@code lease}, whose cache another checkout may have written, is newer than that cache.
     */
    void checkOutTree(String tree, SharedCache.Lease lease) throws IOException, InterruptedException {
        if (!lease.getLayer().lowerDirectories().equals(latestCacheDirectories)) {
            latestCacheDirectories = lease.getLayer().lowerDirectories();
            Optional<String> cacheTree = lease.findOrigin();
            if (currentTree != null && cacheTree.isPresent() && !cacheTree.get().equals(tree)) {
                tryWriteTree(cacheTree.get());
            }
        }
        writeTree(tree);
    }

    /** A garbage collection or a repair may have deleted {@code tree}. The next call then writes every file. */
    private void tryWriteTree(String tree) throws IOException, InterruptedException {
        try {
            writeTree(tree);
        } catch (GitException e) {
            currentTree = null;
        }
    }

    private void writeTree(String tree) throws IOException, InterruptedException {
        String oldTree = currentTree;
        currentTree = null;
        if (oldTree == null || !tryCleanTree(oldTree, tree)) {
            FileTrees.deletePaths(directory, indexFile, Path.of(indexFile + ".lock"));
            Files.createDirectories(directory);
        }
        createConfinedGit().runCommand("read-tree", "--reset", "-u", tree);
        FileTrees.recordTimestamp(getTimestampPath());
        currentTree = tree;
    }

    /** Removes what a command has left in the checkout of {@code oldTree}. Returns false if every file of {@code newTree} must be written. */
    private boolean tryCleanTree(String oldTree, String newTree) throws IOException, InterruptedException {
        try {
            if (WorkingTrees.changesAttributes(unconfinedGit, oldTree, newTree)
                    || !FileTrees.tryUndoModifications(directory, getTimestampPath())) {
                return false;
            }
            Git git = createConfinedGit();
            WorkingTrees.untrackSubmodules(git, oldTree);
            git.runCommand("clean", "-ffdxq");
            return !FileTrees.mayHaveExtendedAttributes(getTimestampPath());
        } catch (GitException e) {
            // A garbage collection may have deleted oldTree.
            return false;
        }
    }

    private Git createConfinedGit() throws IOException {
        return unconfinedGit.withCommandPrefix(sandbox.createCommandPrefix(
                List.of(mirrorDirectory), List.of(directory, indexFile.resolveSibling("")), Optional.empty()));
    }

    private Path getTimestampPath() {
        return indexFile.resolveSibling("timestamp");
    }
}
