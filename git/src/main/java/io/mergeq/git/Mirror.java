package io.mergeq.git;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A bare repository that caches objects of the remote. It holds nothing that cannot be fetched again. Thread-safe. */
public final class Mirror {
    /** The name of the remote in the commands of {@link #getRemoteGit}. */
    public static final String REMOTE = "mergeq";

    private static final String MAINLINE_REF = "refs/mergeq/mainline";
    private static final Duration CLONE_TIMEOUT = Duration.ofHours(1);
    private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(10);
    private static final Pattern VERSION = Pattern.compile("(\\d+)\\.(\\d+)");

    /** Overrides the settings of the user that change what a fetch or a push does. */
    private static final String CONFIG = """
            [gc]
            cruftPacks = true
            [fetch]
            prune = false
            recurseSubmodules = no
            [push]
            followTags = false
            gpgSign = false
            recurseSubmodules = no
            [color]
            ui = never
            remote = never
            [remote "mergeq"]
            tagOpt = --no-tags
            url =\s""";

    private final Path directory;
    private final Git git;
    private final ReentrantLock fetchLock = new ReentrantLock(true);

    private Mirror(Path directory) {
        this.directory = directory;
        this.git = new Git(directory);
    }

    /** Opens or creates the mirror in {@code directory}, without contacting {@code remoteUrl}, a URL or an absolute path. */
    public static Mirror open(Path directory, String remoteUrl) throws IOException {
        Mirror mirror = new Mirror(Files.createDirectories(directory).toAbsolutePath());
        // The configuration holds remoteUrl, which may hold credentials.
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        mirror.requireSupportedVersion();
        Files.deleteIfExists(directory.resolve("config.lock"));
        Files.deleteIfExists(directory.resolve(MAINLINE_REF + ".lock"));
        mirror.git.runCommand("init", "--quiet", "--bare", "--template=");
        String quotedUrl =
                '"' + remoteUrl.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
        Files.writeString(directory.resolve("mergeq.config"), CONFIG + quotedUrl + "\n");
        mirror.git.runCommand("config", "include.path", "mergeq.config");
        return mirror;
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the runner for commands that do not contact the remote. */
    public Git getGit() {
        return git;
    }

    /** Returns the runner for {@code fetch}, {@code push} and {@code ls-remote} on {@link #REMOTE}. */
    public Git getRemoteGit() {
        return git.withUserConfig().withVariable("GIT_DIR", ".");
    }

    /** Fetches the remote's default branch, and returns its tip. */
    public String fetchMainline() throws GitException {
        fetchRefs(List.of());
        return git.runCommand("rev-parse", "--verify", MAINLINE_REF).getFirstLine();
    }

    /** Fetches {@code commits} with their history, unless all of it is present. */
    public void fetchCommits(Collection<String> commits) throws GitException {
        if (containsCommits(commits)) {
            return;
        }
        acquireFetchLock();
        try {
            if (!containsCommits(commits)) {
                fetchRefs(commits);
            }
        } finally {
            fetchLock.unlock();
        }
    }

    /** Returns whether {@code commits} and every object that they reach are present. */
    public boolean containsCommits(Collection<String> commits) throws GitException {
        List<String> arguments =
                List.of("rev-list", "--objects", "--quiet", "--stdin", "--not", "--glob=" + MAINLINE_REF + "*");
        return git.runUnchecked(joinLines(commits), arguments).exitStatus() == 0;
    }

    /** Returns whether {@code ancestor} is {@code descendant} or one of its ancestors. Both must be present. */
    public boolean isAncestor(String ancestor, String descendant) throws GitException {
        GitResult result = git.runUnchecked("", List.of("merge-base", "--is-ancestor", ancestor, descendant));
        if (result.exitStatus() > 1) {
            throw result.toException();
        }
        return result.exitStatus() == 0;
    }

    /** Every fetch updates the mainline ref, which tells the remote what the next fetch can omit. */
    private void fetchRefs(Collection<String> commits) throws GitException {
        acquireFetchLock();
        try {
            boolean empty =
                    git.runCommand("for-each-ref", MAINLINE_REF).output().isEmpty();
            getRemoteGit()
                    .withTimeout(empty ? CLONE_TIMEOUT : FETCH_TIMEOUT)
                    .runWithInput(
                            "+HEAD:" + MAINLINE_REF + "\n" + joinLines(commits),
                            "fetch",
                            "--quiet",
                            "--no-write-fetch-head",
                            "--stdin",
                            REMOTE);
        } finally {
            fetchLock.unlock();
        }
    }

    private void acquireFetchLock() throws GitException {
        try {
            fetchLock.lockInterruptibly();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new GitException("git fetch was interrupted");
        }
    }

    private void requireSupportedVersion() throws GitException {
        String version = git.runCommand("version").getFirstLine();
        Matcher matcher = VERSION.matcher(version);
        if (!matcher.find()
                || Integer.parseInt(matcher.group(1)) * 1_000 + Integer.parseInt(matcher.group(2)) < 2_039) {
            throw new GitException("git 2.39 or later is required, but found " + version);
        }
    }

    private static String joinLines(Collection<String> lines) {
        return lines.stream().distinct().map(line -> line + "\n").collect(Collectors.joining());
    }
}
