package io.mergeq.config;

import java.util.List;
import java.util.Optional;

/**
 * What the workers may read for the builds of one repository.
 *
 * @param url the repository with a read-only credential, which workers receive with each build. They take that of the cluster's own
 *     repository from their own configuration
 * @param readableRepositories the URLs of the cluster's other repositories that submodules and Git LFS may use
 */
public record WorkerAccessConfig(Optional<String> url, List<String> readableRepositories) {
    public static final WorkerAccessConfig NONE = new WorkerAccessConfig(Optional.empty(), List.of());

    /** Reads its fields from the {@code section} of a repository. */
    static WorkerAccessConfig read(YamlSection section) {
        return new WorkerAccessConfig(
                section.findValue("worker_url", section::resolveRepositoryUrl),
                section.findList("readable_repositories", section::resolveRepositoryUrl));
    }

    YamlDocument writeFields(YamlDocument document) {
        return document.putFieldIfPresent("worker_url", url)
                .putFieldIfPresent(
                        "readable_repositories",
                        Optional.of(readableRepositories).filter(urls -> !urls.isEmpty()));
    }
}
