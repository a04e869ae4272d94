package io.mergeq.coordinator.auth;

import com.google.common.base.Suppliers;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.config.Role;
import io.mergeq.config.User;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The rights of a user of the users file. {@code ownUrl} is the URL of the cluster's own repository. */
final class FileUserRights implements RepositoryRights {
    private final User user;
    private final Optional<String> ownUrl;
    private final Supplier<List<String>> grantedKeys;
    private final Map<String, Boolean> grantsByRepository = new ConcurrentHashMap<>();

    FileUserRights(User user, Optional<String> ownUrl) {
        this.user = user;
        this.ownUrl = ownUrl;
        this.grantedKeys = Suppliers.memoize(() -> user.repositories().stream()
                .filter(entry -> !entry.equals(User.OWN_REPOSITORY))
                .map(RepositoryUrls::computeKey)
                .toList());
    }

    @Override
    public Level getLevel(String repository) {
        return hasGrant(repository) ? Level.fromRole(user.role()) : Level.NONE;
    }

    @Override
    public boolean canUploadReports(String repository) {
        return user.role() != Role.SUBMITTER && hasGrant(repository);
    }

    @Override
    public boolean coversAllRepositories() {
        return user.role() != Role.REPORTER && hasGrantOfAll();
    }

    private boolean hasGrant(String repository) {
        return hasGrantOfAll()
                || (repository.isEmpty()
                        ? user.repositories().contains(User.OWN_REPOSITORY)
                                || ownUrl.filter(this::isGranted).isPresent()
                        : grantsByRepository.computeIfAbsent(repository, this::isGranted));
    }

    private boolean hasGrantOfAll() {
        return user.role() == Role.ADMINISTRATOR || user.repositories().contains("*");
    }

    private boolean isGranted(String url) {
        if (grantedKeys.get().isEmpty()) {
            return false;
        }
        String key = RepositoryUrls.computeKey(url);
        return grantedKeys.get().stream()
                .anyMatch(granted -> granted.endsWith("*")
                        ? key.startsWith(granted.substring(0, granted.length() - 1))
                        : key.equals(granted));
    }
}
