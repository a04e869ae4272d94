package io.mergeq.worker.command;

import io.mergeq.git.Git;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A working tree that successive builds reuse. Its index and configuration are in a git directory outside the tree. Each
 * build gets a new {@code .git} of its own, without a remote, so its git commands cannot affect the next checkout.
 */
final class Checkout {
    private static final Logger LOGGER = LoggerFactory.getLogger(Checkout.class);
    private static final Duration GIT_TIMEOUT = Duration.ofMinutes(30);
    private static final String SUBMODULE_MODE = "160000 ";

    private final Path directory;
    private final Path gitDirectory;
    private final Path objectDirectory;
    private final Git git;

    /** Files of an earlier process are not reused: after a power loss, one may match the index without its content. */
    private boolean created;

    Checkout(Path directory, Path gitDirectory, Mirror mirror) {
        this.directory = directory;
        this.gitDirectory = gitDirectory;
        this.objectDirectory = mirror.getDirectory().resolve("objects");
        this.git = mirror.addDamageDetection(new Git(directory))
                .withTimeout(GIT_TIMEOUT)
                .withVariable("GIT_DIR", gitDirectory.toString())
                .withVariable("GIT_WORK_TREE", directory.toString());
    }

    /** Makes the working tree equal to {@code commit}, with no other file. */
    void resetToCommit(String commit) throws IOException, InterruptedException {
        if (!created || !tryIncrementalReset(commit)) {
            FileTrees.deletePaths(gitDirectory, directory);
            Files.createDirectories(directory);
            createGitDirectory(gitDirectory, commit);
            checkOutCommit(commit);
            created = true;
        }
        Path buildGitDirectory = directory.resolve(".git");
        createGitDirectory(buildGitDirectory, commit);
        Files.copy(
                gitDirectory.resolve("index"), buildGitDirectory.resolve("index"), StandardCopyOption.COPY_ATTRIBUTES);
    }

    private boolean tryIncrementalReset(String commit) throws InterruptedException {
        if (!Files.exists(gitDirectory.resolve("index")) || !Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
            return false;
        }
        try {
            if (changesAttributes(commit)) {
                return false;
            }
            FileTrees.resetDirectories(directory);
            untrackSubmodules();
            git.runCommand("clean", "-ffdxq");
            // Git only warns about a file that it cannot delete.
            return !checkOutCommit(commit).errorOutput().contains("unable to");
        } catch (IOException e) {
            LOGGER.warn("Recreating the checkout {}: {}", directory, e.getMessage());
            return false;
        }
    }

    /** Git does not rewrite an unchanged file whose attributes, such as its line endings, have changed. */
    private boolean changesAttributes(String commit) throws IOException {
        return git.runCommand("diff-tree", "-r", "-z", "--name-only", "HEAD", commit, "--").splitFields().stream()
                .anyMatch(path -> ("/" + path).endsWith("/.gitattributes"));
    }

    private GitResult checkOutCommit(String commit) throws IOException {
        return git.runCommand("checkout", "--quiet", "--force", "--detach", commit);
    }

    /** Git does not clean the directory of a submodule that is in the index. */
    private void untrackSubmodules() throws IOException {
        if (Files.exists(directory.resolve(".gitmodules"))) {
            String paths = git.runCommand("ls-files", "--stage", "-z").splitFields().stream()
                    .filter(entry -> entry.startsWith(SUBMODULE_MODE))
                    .map(entry -> entry.substring(entry.indexOf('\t') + 1) + "\0")
                    .collect(Collectors.joining());
            git.runWithInput(paths, "update-index", "--force-remove", "-z", "--stdin");
        }
    }

    /** Writes the minimal layout of gitrepository-layout(5), with a detached HEAD and the mirror's objects. */
    private void createGitDirectory(Path path, String commit) throws IOException {
        Files.createDirectories(path.resolve("refs"));
        Files.writeString(
                Files.createDirectories(path.resolve("objects/info")).resolve("alternates"), objectDirectory + "\n");
        Files.writeString(path.resolve("HEAD"), commit + "\n");
    }
}
