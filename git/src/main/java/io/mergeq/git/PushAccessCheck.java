package io.mergeq.git;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** Keeps credentials that can push away from workers. */
public final class PushAccessCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Pattern HTTP_CREDENTIALS = Pattern.compile("^(https?://)[^/@]*@");

    /** A path, {@code file://} and {@code git://} involve no credential. */
    private static final Pattern UNAUTHENTICATED_URL = Pattern.compile("/|file://|git://");

    private PushAccessCheck() {}

    /** Returns {@code url} without the user name and password of an HTTP URL. */
    public static String removeCredentials(String url) {
        return HTTP_CREDENTIALS.matcher(url).replaceFirst("$1");
    }

    /**
     * Returns whether a worker that fetches from {@code url} holds a credential that can push. It asks with a dry run,
     * which changes nothing. A remote that does not answer counts as refusing.
     *
     * @param checksAccount whether the account's SSH keys and credential helpers count too. They cannot where the worker
     *     shares its account with a coordinator
     */
    public static boolean hasPushCredential(String url, boolean checksAccount) throws IOException {
        if (UNAUTHENTICATED_URL.matcher(url).lookingAt()
                || (!checksAccount && removeCredentials(url).equals(url))) {
            return false;
        }
        try {
            List<String> arguments = List.of("--dry-run", ":refs/mergeq/push-access-check");
            return RemoteQuery.queryRemote(
                    url, mirror -> mirror.pushRefs(arguments, TIMEOUT).exitStatus() == 0);
        } catch (GitException e) {
            return false;
        }
    }
}
