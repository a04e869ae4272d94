package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queue of a {@link BuildRequest}, and where its code comes from.
 *
 * @param repository see {@link QueueSettings#repository}
 * @param branch see {@link QueueSettings#branch}
 * @param command replaces the worker's build command, unless it is null
 * @param timeoutMs replaces the worker's build timeout, unless it is null
 */
public record BuildSource(
        QueueName queue,
        String repository,
        String branch,
        @Nullable String command,
        @Nullable Long timeoutMs,
        Access access) {
    public static final BuildSource DEFAULT = fromSettings(QueueName.DEFAULT, QueueSettings.INITIAL);

    /**
     * What a coordinator adds from its configuration. It is never replicated.
     *
     * @param url the repository with a read-only credential, or empty to fetch {@link #repository} itself
     * @param sharesWorkers whether the cluster has another repository, whose builds need the same slots
     * @param forbiddenRepositories the keys of the other repositories that no submodule or LFS URL may name
     */
    public record Access(String url, boolean sharesWorkers, List<String> forbiddenRepositories) {
        public static final Access NONE = new Access("", false, List.of());

        public Access {
            forbiddenRepositories = List.copyOf(forbiddenRepositories);
        }

        /** Omits {@code url}, which may hold a credential. */
        @Override
        public String toString() {
            return "Access[forbiddenRepositories=" + forbiddenRepositories + "]";
        }
    }

    public static BuildSource fromSettings(QueueName queue, QueueSettings settings) {
        QueueOverrides overrides = settings.overrides();
        return new BuildSource(
                queue,
                settings.repository(),
                settings.branch(),
                overrides.buildCommand(),
                overrides.buildTimeoutMs(),
                Access.NONE);
    }

    /** Returns whether a worker's own configuration describes the build, as releases without queues assume. */
    public boolean isDefault() {
        return queue.equals(QueueName.DEFAULT)
                && repository.isEmpty()
                && branch.isEmpty()
                && command == null
                && timeoutMs == null;
    }

    public BuildSource withAccess(Access newAccess) {
        return new BuildSource(queue, repository, branch, command, timeoutMs, newAccess);
    }
}
