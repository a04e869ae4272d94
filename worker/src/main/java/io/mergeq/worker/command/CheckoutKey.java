package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.mergeq.core.model.BuildSource;
import java.util.regex.Pattern;

/**
 * Identifies the builds that may share a checkout and a cache: those of one branch of one repository. Both components are parts of
 * file names, and empty for the default queue, which keeps the layout of earlier releases.
 *
 * @param repositoryId empty for every branch of the cluster's own repository
 */
record CheckoutKey(String repositoryId, String branchId) {
    private static final int ID_LENGTH = 16;

    /** Matches the result of {@link #formatName} for a number. */
    static final Pattern WORKSPACE_NAME =
            Pattern.compile("(?:r([0-9a-f]{16})-)?(?:b([0-9a-f]{16})-)?(0|[1-9]\\d{0,5})");

    static CheckoutKey fromSource(BuildSource source) {
        return new CheckoutKey(computeId(source.repository()), computeId(source.branch()));
    }

    /** Returns the name of this key's file {@code suffix}. */
    String formatName(String suffix) {
        return (repositoryId.isEmpty() ? "" : "r" + repositoryId + "-")
                + (branchId.isEmpty() ? "" : "b" + branchId + "-")
                + suffix;
    }

    private static String computeId(String name) {
        return name.isEmpty()
                ? ""
                : Hashing.sha256().hashString(name, UTF_8).toString().substring(0, ID_LENGTH);
    }
}
