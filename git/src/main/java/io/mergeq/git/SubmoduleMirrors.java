package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The mirrors of one repository's submodules, in a directory beside its own mirror. Thread-safe. */
public final class SubmoduleMirrors {
    /** Starts the message of an error that no retry can fix. */
    public static final String INVALID_SUBMODULE = "invalid submodule";

    /** Starts the message of an error that a retry may fix. */
    public static final String UNAVAILABLE_SUBMODULE = "unavailable submodule";

    /** The answers of a reachable server, or of the file system, for a repository that does not exist. */
    private static final Pattern MISSING_REPOSITORY_ERROR = Pattern.compile(
            "(?i)repository ('.*' )?not (found|exported)|does not appear to be a git repository|cannot find repository");

    private static final Pattern NETWORK_URL = Pattern.compile("(https?|ssh|git)://\\w.*|\\w[\\w.@-]*:(?!:|//).*");

    /** The atomic group keeps the host, to which the credentials of the URL belong. */
    private static final Pattern LAST_PATH_SEGMENT = Pattern.compile("^((?>\\w+://[^/]*/|[^/]*:|/).*?)[^/]+/$");

    private static final String DEFAULT_BRANCH_REF = "refs/mergeq/default-branch";

    private final Map<String, SubmoduleTags> tagsByUrl = new ConcurrentHashMap<>();
    private final Path directory;
    private volatile String parentUrl;
    private final Map<String, Mirror> mirrorsByUrl = new HashMap<>();

    SubmoduleMirrors(Path parentDirectory, String parentUrl) {
        this.directory = Path.of(parentDirectory + "-submodules");
        this.parentUrl = parentUrl;
    }

    /** Makes relative URLs use the credentials in {@code url}. */
    void replaceParentUrl(String url) {
        parentUrl = url;
    }

    /** Returns the repositories that {@code urls}, which are values of {@code .gitmodules}, name. It omits invalid ones. */
    public Set<String> resolveUrls(Collection<String> urls) {
        Set<String> resolvedUrls = new HashSet<>();
        for (String url : urls) {
            try {
                resolvedUrls.add(resolveUrl(parentUrl, url));
            } catch (GitException ignored) {
                // A build fails only if it needs that submodule.
            }
        }
        return resolvedUrls;
    }

    /**
     * Returns a mirror of {@code url}, a value of {@code .gitmodules}, that holds {@code commit} and the remote's tags.
     *
     * @param landedUrls the permitted repositories, from {@link #resolveUrls}
     */
    public Mirror fetchCommit(String url, String commit, Set<String> landedUrls) throws IOException {
        String resolvedUrl = resolveUrl(parentUrl, url);
        // A change could otherwise read any repository that the worker's credentials can read.
        if (!landedUrls.contains(resolvedUrl)) {
            throw new GitException(
                    INVALID_SUBMODULE + ": the mainline's .gitmodules does not list " + Git.redactCredentials(url)
                            + ", or only with 'update = none'; first land a change that only adds an entry for it to that file");
        }
        Mirror mirror = openMirror(resolvedUrl);
        if (mirror.containsCommits(List.of(commit))) {
            tagsByUrl
                    .computeIfAbsent(
                            resolvedUrl,
                            unused -> new SubmoduleTags(url, () -> {
                                mirror.getCloneRefs().fetchTags();
                                return true;
                            }))
                    .refreshTags();
            return mirror;
        }
        synchronized (mirror) {
            try {
                mirror.getCloneRefs().fetchTags();
                mirror.getFetcher().mirrorRefs("+refs/heads/*:refs/remotes/origin/*");
                mirror.fetchRefs(List.of("+" + commit + ":" + MirrorFiles.MAINLINE_REF))
                        .requireSuccess();
            } catch (GitException e) {
                throw classifyFetchError(url, commit, String.valueOf(e.getMessage()));
            }
        }
        return mirror;
    }

    /** Returns whether {@code commit} would have to be fetched from a repository on which a merge queue lands. A mirrored one needs no server. */
    public boolean needsFetchFromQueue(String resolvedUrl, String commit) throws IOException {
        Mirror mirror = openMirror(resolvedUrl);
        if (mirror.containsCommits(List.of(commit))) {
            return false;
        }
        try {
            return !mirror.getRemoteGit()
                    .runCommand("ls-remote", Mirror.REMOTE, "refs/mergeq/*fence", "refs/heads/mergeq/fence*")
                    .output()
                    .isBlank();
        } catch (GitException e) {
            throw classifyFetchError(Git.redactCredentials(resolvedUrl), commit, String.valueOf(e.getMessage()));
        }
    }

    /** Returns the tip of the default branch of {@code url}, for which {@link #fetchCommit} has succeeded, if it has one. */
    public Optional<String> fetchDefaultBranch(String url) throws IOException {
        Mirror mirror = openMirror(resolveUrl(parentUrl, url));
        synchronized (mirror) {
            try {
                mirror.fetchRefs(List.of("+HEAD:" + DEFAULT_BRANCH_REF)).requireSuccess();
            } catch (GitException e) {
                String message = String.valueOf(e.getMessage());
                if (message.contains("couldn't find remote ref HEAD")) {
                    return Optional.empty();
                }
                throw classifyFetchError(url, "HEAD", message);
            }
            return Optional.of(
                    mirror.getGit().runCommand("rev-parse", DEFAULT_BRANCH_REF).getFirstLine());
        }
    }

    /** Returns whether {@code url} names another repository for each URL of the enclosing one. */
    public static boolean isRelativeUrl(String url) {
        return url.startsWith("./") || url.startsWith("../");
    }

    /**
     * Returns whether the submodule to which {@code relativeUrls} lead from {@code rootUrl} has {@code commit}. It downloads that
     * commit without its history into {@code scratchDirectory}, which it deletes.
     */
    public static boolean hasRemoteCommit(
            String rootUrl, List<String> relativeUrls, String commit, Path scratchDirectory) throws IOException {
        String url = rootUrl;
        for (String relativeUrl : relativeUrls) {
            url = resolveUrl(url, relativeUrl);
        }
        deleteDirectory(scratchDirectory);
        try {
            Mirror.open(scratchDirectory, url)
                    .getRemoteGit()
                    .runCommand("fetch", "--quiet", "--no-tags", "--depth=1", Mirror.REMOTE, commit);
            return true;
        } catch (GitException e) {
            String message = String.valueOf(e.getMessage());
            if (Mirror.MISSING_COMMIT_ERROR.matcher(message).find()
                    || MISSING_REPOSITORY_ERROR.matcher(message).find()) {
                return false;
            }
            throw e;
        } finally {
            deleteDirectory(scratchDirectory);
        }
    }

    public Path getDirectory() {
        return directory;
    }

    /** Nested submodules have their mirrors in the same directory. */
    synchronized void evictFiles() throws IOException {
        mirrorsByUrl.clear();
        tagsByUrl.clear();
        deleteDirectory(directory);
    }

    private static void deleteDirectory(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static GitException classifyFetchError(String url, String commit, String message) {
        if (Mirror.MISSING_COMMIT_ERROR.matcher(message).find()) {
            return new GitException(INVALID_SUBMODULE + ": " + url + " does not have commit " + commit);
        }
        boolean isMissing = MISSING_REPOSITORY_ERROR.matcher(message).find();
        return new GitException((isMissing ? INVALID_SUBMODULE : UNAVAILABLE_SUBMODULE) + ": " + url + ": " + message);
    }

    /** A change chooses {@code url}, so a local repository is allowed only in the directory of a local {@code parentUrl}. */
    static String resolveUrl(String parentUrl, String url) throws GitException {
        String base = parentUrl.replaceFirst("/*$", "/");
        String rest = url;
        while (isRelativeUrl(rest)) {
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
