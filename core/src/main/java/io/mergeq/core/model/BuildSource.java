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
     * @param forbiddenRepositories the keys of the other repositories and their mirrors that no submodule or LFS URL may name, and
     *     {@link #OWN_REPOSITORY} if the cluster's own is among them
     * @param readableRepositories the keys of this repository and of those that an operator has permitted. Unless it is empty, a
     *     submodule may name no other repository that has a queue, by whatever URL
     * @param primaryPath the path of the repository that the coordinators read, or empty
     */
    public record Access(
            String url,
            boolean sharesWorkers,
            List<String> forbiddenRepositories,
            List<String> readableRepositories,
            String primaryPath) {
        public static final Access NONE = new Access("", false, List.of());

        /** Stands for the URL of the cluster's own repository in a worker's configuration. */
        public static final String OWN_REPOSITORY = "(default)";

        public Access {
            forbiddenRepositories = List.copyOf(forbiddenRepositories);
            readableRepositories = List.copyOf(readableRepositories);
        }

        public Access(String url, boolean sharesWorkers, List<String> forbiddenRepositories) {
            this(url, sharesWorkers, forbiddenRepositories, List.of(), "");
        }

        public Access withKeys(List<String> forbidden, List<String> readable) {
            return new Access(url, sharesWorkers, forbidden, readable, primaryPath);
        }

        public Access withPrimaryPath(String path) {
            return new Access(url, sharesWorkers, forbiddenRepositories, readableRepositories, path);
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
