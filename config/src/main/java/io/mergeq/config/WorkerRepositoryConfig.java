package io.mergeq.config;

import java.util.Optional;

/**
 * One worker's settings for a further repository. A worker builds a repository without them too.
 *
 * @param url names the repository, as its queues do
 * @param fetchUrl replaces the URL that the coordinators send, for a mirror or a read-only credential of this worker
 * @param sandboxAdditions the paths and variables that only this repository's builds get
 */
public record WorkerRepositoryConfig(String url, Optional<String> fetchUrl, SandboxConfig sandboxAdditions) {

    static WorkerRepositoryConfig read(YamlSection section) {
        return new WorkerRepositoryConfig(
                section.requireRepositoryUrl("url"),
                section.findValue("repository_url", section::resolveRepositoryUrl),
                section.findSection("sandbox", SandboxConfig::readAdditions).orElse(SandboxConfig.DEFAULT));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("url", url)
                .putFieldIfPresent("repository_url", fetchUrl)
                .putField("sandbox", sandboxAdditions.writeAdditions(new YamlDocument()));
    }
}
