package io.mergeq.config;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares the URLs of git repositories, without contacting them. */
public final class RepositoryUrls {
    private static final Pattern URL = Pattern.compile(
            "(?<scheme>[A-Za-z][\\w+.-]*)://(?:(?<user>[^/]*)@)?(?<host>\\[[^]]*]|[^/:]*)(?::(?<port>\\d*))?(?<path>.*)");
    private static final Pattern SCP_ADDRESS = Pattern.compile("(?:[^/]*@)?(?<host>\\[[^]]*]|[^/:]+):(?<path>.*)");
    private static final Set<String> DEFAULT_PORTS = Set.of("", "22", "80", "443", "9418");

    private static final Pattern ESCAPE = Pattern.compile("%([2-7][0-9a-fA-F])");

    private RepositoryUrls() {}

    public static boolean isSameRepository(String firstUrl, String secondUrl) {
        return computeKey(firstUrl).equals(computeKey(secondUrl));
    }

    /**
     * Returns a text without secrets that is equal for the usual spellings of one repository: with any protocol and user, with or without
     * {@code .git}, and through a symbolic link. Other spellings, such as an alias of the host, have different keys.
     */
    public static String computeKey(String url) {
        Matcher full = URL.matcher(url);
        if (full.matches()) {
            if (full.group("scheme").equals("file")) {
                return computeFileKey(full.group("path"));
            }
            String port = Strings.nullToEmpty(full.group("port"));
            return computeRemoteKey(
                    full.group("host") + (DEFAULT_PORTS.contains(port) ? "" : ":" + port), full.group("path"));
        }
        Matcher scp = SCP_ADDRESS.matcher(url);
        return scp.matches() ? computeRemoteKey(scp.group("host"), scp.group("path")) : computeFileKey(url);
    }

    /**
     * Like {@link #computeKey}, for a {@code url} that may be meant to disguise its repository, or name its Git LFS server. The key has
     * only the last two segments of the path, which are the owner and the name on a code host, and so ignores aliases of the host.
     */
    public static String computePathKey(String url) {
        String decoded = ESCAPE.matcher(url.replaceFirst("[?#].*", ""))
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))));
        String key = computeKey(decoded).toLowerCase(Locale.ROOT);
        String path = com.google.common.io.Files.simplifyPath(key.substring(Math.max(0, key.indexOf('/'))))
                .replaceFirst("(/?\\.git)*(/info/lfs(/.*)?)?$", "");
        return path.substring(path.lastIndexOf('/', path.lastIndexOf('/') - 1) + 1);
    }

    /** Returns the {@linkplain #computeKey key} of {@code url} as an absolute path, against which a relative URL can be resolved. */
    public static String computePath(String url) {
        return "/" + CharMatcher.is('/').trimLeadingFrom(computeKey(url.replaceFirst("[?#].*", "")));
    }

    /** Returns a file name that is readable, and differs for any two values of {@code key}. */
    public static String createFileName(String key) {
        String name = key.substring(key.lastIndexOf('/') + 1).replaceAll("[^\\w-]", "_");
        return Ascii.truncate(name, 40, "") + "-"
                + Hashing.sha256()
                        .hashString(key, StandardCharsets.UTF_8)
                        .toString()
                        .substring(0, 16);
    }

    /** Returns whether {@code url} has a password or a query, or a user name that may be a token. */
    public static boolean containsSecret(String url) {
        Matcher full = URL.matcher(url);
        if (!full.matches()) {
            return false;
        }
        String user = full.group("user");
        return url.contains("?")
                || (user != null && (user.contains(":") || !full.group("scheme").contains("ssh")));
    }

    private static String computeRemoteKey(String host, String path) {
        return host.toLowerCase(Locale.ROOT) + "/"
                + CharMatcher.is('/').trimAndCollapseFrom(path, '/').replaceFirst("/?\\.git$", "");
    }

    /** Git adds the same suffixes. Unlike on a server, {@code a} and {@code a.git} can be two repositories. */
    private static String computeFileKey(String path) {
        for (String suffix : List.of("/.git", "", ".git/.git", ".git")) {
            Path directory = Path.of(CharMatcher.is('/').trimTrailingFrom(path) + suffix);
            try {
                if (Files.isDirectory(directory.resolve("objects"))) {
                    return directory.toRealPath().toString();
                }
            } catch (IOException e) {
                break;
            }
        }
        return Path.of(path).normalize().toString();
    }
}
