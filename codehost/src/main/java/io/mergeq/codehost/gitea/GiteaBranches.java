package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.PullRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Reads how the branch of a landed pull request is still used. Thread-safe. */
final class GiteaBranches {
    private final GiteaApi api;
    private final Map<String, GiteaHeadIndex> indexesByRepository = new ConcurrentHashMap<>();

    GiteaBranches(GiteaApi api) {
        this.api = api;
    }

    /** {@code deletes} says whether the repository deletes branches. That is evaluated only once {@code pullRequest} is closed. */
    CodeHost.BranchUsage readUsage(PullRequest pullRequest, String branch, boolean deletes) {
        List<Long> childNumbers =
                api.listPages("/pulls?state=open&base_branch=" + JsonClient.encodeText(branch)).stream()
                        .filter(child -> child.at("/base/ref").asText().equals(branch))
                        .map(child -> child.path("number").asLong())
                        .toList();
        if (childNumbers.isEmpty() && !deletes) {
            return CodeHost.BranchUsage.NONE;
        }
        Optional<JsonNode> unprotected = api.repository
                .findJsonTwice(GiteaApi.formatBranchPath(branch))
                .filter(json -> !GiteaApi.isProtected(json));
        if (unprotected.isEmpty()) {
            return CodeHost.BranchUsage.NONE;
        }
        if (!unprotected.get().at("/commit/id").asText().equals(pullRequest.headCommit())) {
            return CodeHost.BranchUsage.MOVED;
        }
        return new CodeHost.BranchUsage(
                childNumbers,
                deletes && !pullRequest.open() && !isOpenHead(branch, pullRequest.headCommit()),
                /* moved= */ false);
    }

    /** See {@link CodeHost#listOpenBases}. */
    Map<Long, String> listOpenBases(String branch) {
        JsonNode repository = api.repository.getJson("");
        String commit = api.repository
                .findJsonTwice(GiteaApi.formatBranchPath(branch))
                .map(json -> json.at("/commit/id").asText())
                .orElse("");
        return getIndex(repository)
                .listOpenBases(Json.requireValue(repository, "/id").asLong(), branch, commit);
    }

    /** A pull request from a branch can target its own repository, the parent or a fork. */
    private boolean isOpenHead(String branch, String commit) {
        JsonNode repository = api.repository.getJson("");
        long id = Json.requireValue(repository, "/id").asLong();
        Stream<JsonNode> relatives = Stream.concat(
                Stream.of(repository.path("parent")),
                repository.path("forks_count").asInt() == 0 ? Stream.empty() : api.listPages("/forks").stream());
        return Stream.concat(
                        Stream.of(repository),
                        relatives.filter(
                                relative -> relative.path("open_pr_counter").asInt() > 0))
                .anyMatch(target ->
                        !getIndex(target).listOpenBases(id, branch, commit).isEmpty());
    }

    private GiteaHeadIndex getIndex(JsonNode repository) {
        return indexesByRepository.computeIfAbsent(
                repository.path("full_name").asText(), name -> new GiteaHeadIndex(api, name));
    }
}
