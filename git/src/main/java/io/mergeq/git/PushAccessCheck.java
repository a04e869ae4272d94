package io.mergeq.git;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** Keeps credentials that can push away from workers. */
public final class PushAccessCheck {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Errors of curl and ssh that are no verdict on the credential. An HTTP status below 408 is one. */
    private static final Pattern UNANSWERED_ERROR = Pattern.compile(
            "unable to access(?!.*returned error: 40[0-7])|(?m)^(ssh|kex_exchange_identification): |Connection (closed|reset|timed out)");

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
     * which changes nothing.
     *
     * @param checksAccount whether the account's SSH keys and credential helpers count too. They cannot where the worker
     *     shares its account with a coordinator
     * @throws GitException if the remote neither accepts nor refuses the push
     */
    public static boolean hasPushCredential(String url, boolean checksAccount) throws IOException {
        if (UNAUTHENTICATED_URL.matcher(url).lookingAt()
                || (!checksAccount && removeCredentials(url).equals(url))) {
            return false;
        }
        List<String> arguments = List.of("--dry-run", ":refs/mergeq/push-access-check");
        GitResult push = RemoteQuery.queryRemote(url, mirror -> mirror.pushRefs(arguments, TIMEOUT));
        if (push.exitStatus() != 0
                && UNANSWERED_ERROR.matcher(push.errorOutput()).find()) {
            throw push.toException();
        }
        return push.exitStatus() == 0;
    }
}
