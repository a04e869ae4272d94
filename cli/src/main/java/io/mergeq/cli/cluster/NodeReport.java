package io.mergeq.cli.cluster;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code mergeq cluster status}.
 *
 * @param pid null if the node is down
 * @param url null for a worker
 * @param state {@value #READY}, {@value #DOWN}, or what the node is waiting for
 */
public record NodeReport(
        String name,
        String role,
        @Nullable Long pid,
        @Nullable URI url,
        String dataDir,
        boolean leader,
        String state) {
    public static final String READY = "ready";
    public static final String DOWN = "down";
}
