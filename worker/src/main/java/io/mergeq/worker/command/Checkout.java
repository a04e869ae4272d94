package io.mergeq.worker.command;

import io.mergeq.core.model.BuildSource;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.GitTask;
import io.mergeq.git.Mirror;
import io.mergeq.git.WorkingTrees;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import io.mergeq.sandbox.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A working tree that successive builds reuse. Its index and configuration are in a git directory outside the tree. Each
 * build gets a new {@code .git} of its own, without a remote, so its git commands cannot affect the next checkout.
 */
final class Checkout {
    private static final Logger LOGGER = LoggerFactory.getLogger(Checkout.class);
    private static final Duration GIT_TIMEOUT = Duration.ofMinutes(30);

    static final String LFS_SETTINGS_FILE = ".lfsconfig";

    /** Git starts this filter only for LFS files. It runs in the mirror, which has the remote and stores the downloads. */
    private static final String WORKER_CONFIG = """
            [filter "lfs"]
            required = true
            process = "cd \\"$MERGEQ_MIRROR\\" && unset GIT_WORK_TREE GIT_CONFIG_GLOBAL GIT_CONFIG_NOSYSTEM && export GIT_DIR=. && \
            url=$(exec 2>/dev/null; git config lfs.url || for key in remote.origin.lfsurl lfs.url; do \
            git config --no-includes --blob \\"$MERGEQ_LFS_SETTINGS\\" $key; done | tail -n 1); url=${url:-$MERGEQ_LFS_DEFAULT_URL}; \
            git -c remote.lfsdefault=%s ${url:+-c \\"lfs.url=$url\\"} lfs filter-process"
            """.formatted(Mirror.REMOTE);

    private static final String BUILD_CONFIG = """
            [filter "lfs"]
            process = git-lfs filter-process
            [submodule]
            active = .
            """;

    private final Path directory;
    private final Path gitDirectory;
    private final Mirror mirror;
    private final PrimaryRepository primary;
    private final Git git;
    private final List<Checkout> submoduleCheckouts = new ArrayList<>();

    /** The source of the latest reset. A submodule has the same access, and its own default branch. */
    private BuildSource source = BuildSource.DEFAULT;

    /** Empty unless the remote was renamed. */
    private String redirectedLfsUrl = "";

    /** Whether this process has completed the latest reset. */
    private boolean isComplete;

    /** Returns whether the next reset may keep files. It is null if no cleaning has started since the latest reset. */
    private @Nullable GitTask<Boolean> cleaning;

    Checkout(Path directory, Path gitDirectory, Mirror mirror, PrimaryRepository primary) {
        this.primary = primary;
        this.directory = directory;
        this.gitDirectory = gitDirectory;
        this.mirror = mirror;
        this.git = mirror.addDamageDetection(new Git(directory))
                .withTimeout(GIT_TIMEOUT)
                .withVariable("GIT_DIR", gitDirectory.toString())
                .withVariable("GIT_WORK_TREE", directory.toString())
                .withVariable("MERGEQ_MIRROR", mirror.getDirectory().toString());
    }

    /** Starts to remove what the previous build left. That needs no commit, so it can overlap the fetch and the merges. */
    void startCleaning() {
        if (cleaning == null) {
            cleaning = GitTask.startTask(this::tryCleanTree);
        }
    }

    /**
     * Makes the working tree equal to the tip of {@code commits}, with its submodules and no other file.
     *
     * @param rewritesFiles whether to write every file again, so that each is newer than any output of an earlier build
     */
    void resetToCommit(BuildCommits commits, BuildSource newSource, boolean rewritesFiles)
            throws IOException, InterruptedException {
        source = newSource;
        startCleaning();
        GitTask<Boolean> startedCleaning = Objects.requireNonNull(cleaning);
        cleaning = null;
        boolean isClean = startedCleaning.run();
        isComplete = false;
        Files.deleteIfExists(getValidityFile());
        try {
            resetTree(commits, isClean && !rewritesFiles);
        } catch (GitException e) {
            if (CheckoutErrors.isLfsError(e) && changesFile(commits.mainline(), commits.base(), LFS_SETTINGS_FILE)) {
                throw new GitException(CheckoutErrors.PENDING_SETTINGS + ": " + LFS_SETTINGS_FILE);
            }
            throw e;
        }
        checkOutSubmodules(commits.tip(), List.of(commits.mainline()), Set.of(), listPendingUrls(commits));
        FileTrees.recordTimestamp(getTimestampPath());
        Files.writeString(getValidityFile(), formatValidity());
        isComplete = true;
    }

    /** Deletes the working tree and its git directory, after any cleaning has ended. */
    void deleteFiles() throws IOException, InterruptedException {
        GitTask<Boolean> startedCleaning = cleaning;
        cleaning = null;
        if (startedCleaning != null) {
            startedCleaning.run();
        }
        isComplete = false;
        FileTrees.deletePaths(gitDirectory, directory);
    }

    private void resetTree(BuildCommits commits, boolean keepsFiles) throws IOException, InterruptedException {
        String commit = commits.tip();
        if (!keepsFiles || !tryIncrementalReset(commits)) {
            FileTrees.deletePaths(gitDirectory, directory);
            Files.createDirectories(directory);
            createGitDirectory(gitDirectory, commit, WORKER_CONFIG);
            checkOutCommit(commits);
        }
        Path buildGitDirectory = directory.resolve(".git");
        createGitDirectory(buildGitDirectory, commit, BUILD_CONFIG);
        Files.copy(
                gitDirectory.resolve("index"), buildGitDirectory.resolve("index"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.writeString(
                buildGitDirectory.resolve("packed-refs"),
                mirror.getCloneRefs().formatPackedRefs(source.branch(), commits.base()));
    }

    /** Returns the directories outside the working tree that its git commands read. They hold no credentials. */
    List<Path> listObjectDirectories() {
        return Stream.concat(
                        Stream.of(getObjectDirectory()),
                        submoduleCheckouts.stream().flatMap(checkout -> checkout.listObjectDirectories().stream()))
                .distinct()
                .toList();
    }

    private boolean tryCleanTree() throws GitException {
        try {
            if (!(isComplete || isLeftByEarlierProcess())
                    || !Files.exists(gitDirectory.resolve("index"))
                    || !Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
                    || !FileTrees.tryUndoModifications(directory, getTimestampPath())) {
                return false;
            }
            WorkingTrees.untrackSubmodules(git, "HEAD");
            git.runCommand("clean", "-ffdxq");
            return !FileTrees.mayHaveExtendedAttributes(getTimestampPath());
        } catch (IOException e) {
            LOGGER.warn("Recreating the checkout {}, which cannot be cleaned: {}", directory, e.getMessage());
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new GitException("interrupted while cleaning " + directory);
        }
    }

    /** Files from before a reboot are not reused: after a power loss, one may match the index without its content. */
    private boolean isLeftByEarlierProcess() throws IOException {
        return !FileTrees.readBootId().isEmpty()
                && Files.exists(getValidityFile())
                && Files.readString(getValidityFile()).equals(formatValidity());
    }

    /** The git directory holds the mirror's path and the settings, so it is invalid once either has changed. */
    private String formatValidity() throws IOException {
        return FileTrees.readBootId() + getObjectDirectory() + WORKER_CONFIG;
    }

    private boolean tryIncrementalReset(BuildCommits commits) {
        try {
            // Git only warns about a file that it cannot delete.
            return !WorkingTrees.changesAttributes(git, "HEAD", commits.tip())
                    && !checkOutCommit(commits).errorOutput().contains("unable to");
        } catch (IOException e) {
            LOGGER.warn("Recreating the checkout {}: {}", directory, e.getMessage());
            return false;
        }
    }

    /** Searches the text files, including those of submodules, for the POSIX extended {@code regex}. */
    boolean mayContainMatch(String regex) throws GitException {
        return git.runUnchecked("", List.of("grep", "--no-index", "-qIE", "-e", regex))
                        .exitStatus()
                != 1;
    }

    private boolean changesFile(String oldCommit, String newCommit, String path) throws GitException {
        return !git.runCommand("diff-tree", "--name-only", oldCommit, newCommit, "--", path)
                .output()
                .isEmpty();
    }

    private GitResult checkOutCommit(BuildCommits commits) throws IOException {
        try {
            return runCheckout(commits);
        } catch (GitException e) {
            String url = CheckoutErrors.isLfsError(e)
                    ? RedirectedLfsUrl.findUrl(mirror).orElse(redirectedLfsUrl)
                    : redirectedLfsUrl;
            if (url.equals(redirectedLfsUrl)) {
                throw e;
            }
            redirectedLfsUrl = url;
            return runCheckout(commits);
        }
    }

    /** Only landed settings and the remote choose the LFS server, to which the worker may send its credentials. */
    private GitResult runCheckout(BuildCommits commits) throws IOException {
        String settings = commits.mainline() + ":" + LFS_SETTINGS_FILE;
        Optional<String> refusal = ForbiddenRepositories.findLfsRefusal(source, git, settings);
        try {
            // A tree without LFS files can still repair the settings.
            return git.withVariable("MERGEQ_LFS_SETTINGS", refusal.isPresent() ? SubmoduleSettings.NO_COMMIT : settings)
                    .withVariable("MERGEQ_LFS_DEFAULT_URL", redirectedLfsUrl)
                    .runCommand("checkout", "--quiet", "--force", "--detach", commits.tip());
        } catch (GitException e) {
            throw refusal.isPresent() && CheckoutErrors.isLfsError(e)
                    ? new GitException(refusal.get() + "; " + e.getMessage())
                    : e;
        }
    }

    /**
     * Checks out the submodules of {@code commit} recursively.
     *
     * @param landedCommits the commits of this repository that the mainline has, at any path
     * @param inheritedUrls the URLs that the landed commits of the enclosing repositories list
     * @param pendingUrls the URLs that the mainline will list if the build's assumptions come true
     */
    private void checkOutSubmodules(
            String commit, List<String> landedCommits, Set<String> inheritedUrls, Set<String> pendingUrls)
            throws IOException, InterruptedException {
        submoduleCheckouts.clear();
        List<Submodule> submodules = Submodule.listSubmodules(git, commit);
        Set<String> landedUrls = new HashSet<>(inheritedUrls);
        List<Submodule> landedSubmodules = new ArrayList<>();
        for (String landedCommit : landedCommits) {
            if (!submodules.isEmpty()) {
                landedUrls.addAll(readUrls(landedCommit));
                landedSubmodules.addAll(Submodule.listSubmodules(git, landedCommit));
            }
        }
        for (Submodule submodule : submodules) {
            if (submodule.url() != null) {
                Set<String> resolvedUrls = resolveUrl(submodule);
                BuildSource.Access access = ForbiddenRepositories.checkSubmodule(source, submodule.url(), resolvedUrls);
                if (!landedUrls.containsAll(resolvedUrls) && pendingUrls.containsAll(resolvedUrls)) {
                    throw new GitException(
                            CheckoutErrors.PENDING_SETTINGS + ": the entry of the submodule " + submodule.url());
                }
                Checkout checkout = new Checkout(
                        directory.resolve(submodule.path()),
                        gitDirectory.resolve("submodule-" + submoduleCheckouts.size()),
                        fetchSubmodule(submodule, submodule.url(), landedUrls, access),
                        primary.resolveSubmodule(submodule.url()));
                checkout.source = BuildSource.DEFAULT.withAccess(access);
                List<String> pins = landedSubmodules.stream()
                        .filter(landed -> landed.path().equals(submodule.path())
                                || resolveUrl(landed).equals(resolvedUrls))
                        .map(Submodule::commit)
                        .toList();
                SubmoduleSettings settings =
                        new SubmoduleSettings(mirror.getSubmodules(), checkout.mirror, submodule, pins, landedUrls);
                checkout.resetTree(
                        new BuildCommits(settings.findLfsCommit(), submodule.commit(), submodule.commit()), false);
                checkout.checkOutSubmodules(submodule.commit(), settings.listUrlCommits(), landedUrls, pendingUrls);
                submoduleCheckouts.add(checkout);
            }
        }
    }

    /** A missing commit is the change's fault only if the primary repository lacks it too. */
    private Mirror fetchSubmodule(Submodule submodule, String url, Set<String> landedUrls, BuildSource.Access access)
            throws IOException {
        try {
            // A URL that has not landed is refused without a request.
            if (landedUrls.containsAll(resolveUrl(submodule))) {
                ForbiddenRepositories.checkFence(access, mirror.getSubmodules(), submodule, resolveUrl(submodule));
            }
            return mirror.getSubmodules().fetchCommit(url, submodule.commit(), landedUrls);
        } catch (GitException e) {
            if (CheckoutErrors.isInvalidTree(e) && !Collections.disjoint(landedUrls, resolveUrl(submodule))) {
                FindCommitResponse answer =
                        primary.resolveSubmodule(url).findSubmoduleCommit(List.of(), submodule.commit());
                if (answer.getIsPresent() || CheckoutErrors.isTemporary(answer.getError())) {
                    throw CheckoutErrors.createLagError(url, submodule.commit(), answer.getError());
                }
            }
            throw e;
        }
    }

    /** Returns no URL if {@code submodule} has none, or an invalid one. */
    private Set<String> resolveUrl(Submodule submodule) {
        return mirror.getSubmodules()
                .resolveUrls(Stream.ofNullable(submodule.url()).toList());
    }

    private Set<String> listPendingUrls(BuildCommits commits) throws GitException {
        try {
            return commits.base().equals(commits.mainline()) ? Set.of() : readUrls(commits.base());
        } catch (GitException e) {
            if (!CheckoutErrors.isInvalidTree(e)) {
                throw e;
            }
            // The head may repair an invalid .gitmodules.
            return Set.of();
        }
    }

    private Set<String> readUrls(String commit) throws GitException {
        return mirror.getSubmodules().resolveUrls(Submodule.listUrls(git, commit));
    }

    /** Writes the minimal layout of gitrepository-layout(5), with a detached HEAD and the mirror's objects. */
    private void createGitDirectory(Path path, String commit, String config) throws IOException {
        Files.createDirectories(path.resolve("refs"));
        Files.writeString(
                Files.createDirectories(path.resolve("objects/info")).resolve("alternates"),
                getObjectDirectory() + "\n");
        Files.writeString(path.resolve("HEAD"), commit + "\n");
        Files.writeString(path.resolve("config"), config);
    }

    private Path getValidityFile() {
        return gitDirectory.resolve("validity");
    }

    private Path getTimestampPath() {
        return gitDirectory.resolve("timestamp");
    }

    private Path getObjectDirectory() {
        return mirror.getDirectory().resolve("objects");
    }
}
