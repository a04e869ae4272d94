package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The mirrors of one repository's submodules, in a directory beside its own mirror. Thread-safe. */
public final class SubmoduleMirrors {
    /** Starts the message of an error that no retry can fix. */
    public static final String INVALID_SUBMODULE = "invalid submodule";

    private static final Pattern NETWORK_URL = Pattern.compile("(https?|ssh|git)://\\w.*|\\w[\\w.@-]*:(?!:|//).*");

    /** The atomic group keeps the host, to which the credentials of the URL belong. */
    private static final Pattern LAST_PATH_SEGMENT = Pattern.compile("^((?>\\w+://[^/]*/|[^/]*:|/).*?)[^/]+/$");

    private final Path directory;
    private final String parentUrl;
    private final Map<String, Mirror> mirrorsByUrl = new HashMap<>();

    SubmoduleMirrors(Path parentDirectory, String parentUrl) {
        this.directory = Path.of(parentDirectory + "-submodules");
        this.parentUrl = parentUrl;
    }

    /** Returns a mirror of {@code url}, a value of {@code .gitmodules}, that holds {@code commit}. */
    public Mirror fetchCommit(String url, String commit, Set<String> landedUrls) throws IOException {
        String resolvedUrl = resolveUrl(parentUrl, url);
        // A change could otherwise read any repository that the worker's credentials can read.
        if (NETWORK_URL.matcher(resolvedUrl).matches() && !landedUrls.contains(url)) {
            throw new GitException(INVALID_SUBMODULE + ": the mainline's .gitmodules does not list "
                    + Git.redactCredentials(url) + "; first land a change that only adds its entry to that file");
        }
        Mirror mirror = openMirror(resolvedUrl);
        synchronized (mirror) {
            if (!mirror.containsCommits(List.of(commit))) {
                mirror.getFetcher().mirrorRefs("+refs/heads/*:refs/remotes/origin/*", "+refs/tags/*:refs/tags/*");
                GitResult fetch = mirror.fetchRefs(List.of("+" + commit + ":" + MirrorFiles.MAINLINE_REF));
                if (Mirror.MISSING_COMMIT_ERROR.matcher(fetch.errorOutput()).find()) {
                    throw new GitException(INVALID_SUBMODULE + ": " + url + " does not have commit " + commit);
                }
                fetch.requireSuccess();
            }
        }
        return mirror;
    }

    /** A change chooses {@code url}, so a local repository is allowed only in the directory of a local {@code parentUrl}. */
    static String resolveUrl(String parentUrl, String url) throws GitException {
        String base = parentUrl.replaceFirst("/*$", "/");
        String rest = url;
        while (rest.startsWith("./") || rest.startsWith("../")) {
            if (rest.startsWith("../")) {
                base = LAST_PATH_SEGMENT.matcher(base).replaceFirst("$1");
            }
            rest = rest.substring(rest.indexOf('/') + 1);
        }
        String resolved = rest.equals(url) ? url : base + rest;
        if (NETWORK_URL.matcher(resolved).matches()) {
            return resolved;
        }
        Path parentPath = convertToPath(parentUrl);
        if (!parentPath.isAbsolute() || !convertToPath(resolved).startsWith(parentPath.resolveSibling(""))) {
            throw new GitException(INVALID_SUBMODULE + ": " + url
                    + " must be an HTTP, SSH or git URL, or be beside a local repository");
        }
        return convertToPath(resolved).toString();
    }

    private static Path convertToPath(String url) {
        return Path.of(url.replaceFirst("^file://", "")).normalize();
    }

    private synchronized Mirror openMirror(String url) throws IOException {
        Mirror mirror = mirrorsByUrl.get(url);
        if (mirror == null) {
            mirror = Mirror.open(
                    directory.resolve(Hashing.sha256()
                            .hashString(Git.redactCredentials(url), UTF_8)
                            .toString()),
                    url);
            mirrorsByUrl.put(url, mirror);
        }
        return mirror;
    }
}
