package io.mergeq.coordinator.auth;

import io.mergeq.config.Role;

/** What one user may do with the queues of each repository. It is a snapshot, so no method blocks. */
public interface RepositoryRights {
    /** Each level includes the earlier ones. */
    enum Level {
        NONE,
        READ,
        SUBMIT,
        ADMINISTER;

        public static Level fromRole(Role role) {
            return switch (role) {
                case ADMINISTRATOR -> ADMINISTER;
                case SUBMITTER -> SUBMIT;
                case REPORTER -> NONE;
            };
        }

        public boolean includes(Level other) {
            return compareTo(other) >= 0;
        }
    }

    /** Returns the level for a {@link io.mergeq.core.model.QueueSettings#repository}, which is empty for the cluster's own. */
    Level getLevel(String repository);

    /** Returns whether the user may add test reports to the runs of {@code repository} on the team's CI. */
    default boolean canUploadReports(String repository) {
        return getLevel(repository).includes(Level.ADMINISTER);
    }

    /** Returns whether the user may read every repository, including those of removed queues. */
    default boolean coversAllRepositories() {
        return false;
    }

    /** Returns the rights of a user who has {@code role} in the cluster's own repository, and none elsewhere. */
    static RepositoryRights forOwnRepository(Role role) {
        return repository -> repository.isEmpty() ? Level.fromRole(role) : Level.NONE;
    }
}
