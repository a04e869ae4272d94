package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.PushAccessCheck;
import io.mergeq.git.RemoteQuery;
import io.mergeq.git.landing.AtomicPushCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks that a new cluster's repository can be used, before any file of the cluster is written. */
final class RepositoryCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Pattern SHA1_HEAD = Pattern.compile("[0-9a-f]{40}\tHEAD");

    private RepositoryCheck() {}

    static void requireUsableRepository(String url) throws IOException {
        try {
            List<String> heads = RemoteQuery.queryRemote(url, RepositoryCheck::listHeads);
            if (heads.isEmpty()) {
                throw createError(
                        url, "has no commit on its default branch; push one, or point its HEAD at an existing branch");
            }
            if (!SHA1_HEAD.matcher(heads.get(0)).matches()) {
                throw createError(url, "does not use SHA-1 object ids, which mergeq requires");
            }
            requirePushableBranch(url);
            if (RemoteQuery.queryRemote(url, mirror -> new AtomicPushCheck(mirror).isRefused())) {
                throw createError(url, AtomicPushCheck.PROBLEM);
            }
        } catch (GitException e) {
            throw createError(url, "cannot be read: " + e.getMessage());
        }
    }

    /** Checks that workers can fetch from {@code url}, and that no credential in it can push. */
    static void requireReadOnlyAccess(String url) throws IOException {
        String problem;
        try {
            RemoteQuery.queryRemote(url, RepositoryCheck::listHeads);
            if (!PushAccessCheck.hasPushCredential(url, /* checksAccount= */ false)) {
                return;
            }
            problem = "has a credential that can push";
        } catch (GitException e) {
            problem = "cannot be read (" + e.getMessage() + ")";
        }
        throw new CommandException(
                ExitStatus.USAGE_ERROR,
                "the workers' URL " + Git.redactCredentials(url) + " " + problem
                        + "; set --worker-repository to a URL with a read-only token");
    }

    private static List<String> listHeads(Mirror mirror) throws GitException {
        return mirror.getRemoteGit()
                .withTimeout(TIMEOUT)
                .runCommand("ls-remote", Mirror.REMOTE, "HEAD")
                .output()
                .lines()
                .filter(line -> line.endsWith("\tHEAD"))
                .toList();
    }

    /** By default, git refuses a push to the branch that is checked out. */
    private static void requirePushableBranch(String url) throws GitException {
        String path = url.replaceFirst("^file://", "");
        if (!path.startsWith("/") || !Files.isDirectory(Path.of(path))) {
            return;
        }
        Git git = new Git(Path.of(path));
        if (readSetting(git, "core.bare").equals("false")
                && Set.of("", "true", "refuse").contains(readSetting(git, "receive.denyCurrentBranch"))) {
            throw createError(
                    url,
                    "has a working tree, so git would refuse to push to its current branch; use its remote, or a copy made with 'git clone --bare'");
        }
    }

    private static String readSetting(Git git, String name) throws GitException {
        return git.runUnchecked("", List.of("config", name)).getFirstLine();
    }

    private static CommandException createError(String url, String problem) {
        return new CommandException(
                ExitStatus.USAGE_ERROR, "--repository " + Git.redactCredentials(url) + " " + problem);
    }
}
