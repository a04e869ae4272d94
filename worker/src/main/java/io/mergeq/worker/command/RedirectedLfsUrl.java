package io.mergeq.worker.command;

import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import java.util.Optional;
import java.util.regex.Pattern;

/** Locates the Git LFS server of a renamed repository. Gitea redirects the requests of git, but not those of Git LFS. */
final class RedirectedLfsUrl {
    private static final Pattern REDIRECT =
            Pattern.compile("^warning: redirecting to (https?://\\S+?)(?:\\.git)?/?$", Pattern.MULTILINE);

    private RedirectedLfsUrl() {}

    /** Returns the URL that Git LFS derives from the remote's new one, or the empty string without a redirect. Empty if the remote fails. */
    static Optional<String> findUrl(Mirror mirror) {
        GitResult result;
        try {
            result = mirror.getRemoteGit().runCommand("ls-remote", "--heads", Mirror.REMOTE, "HEAD");
        } catch (GitException e) {
            return Optional.empty();
        }
        return Optional.of(REDIRECT.matcher(result.errorOutput())
                .results()
                .map(match -> match.group(1) + ".git/info/lfs")
                .findFirst()
                .orElse(""));
    }
}
