package io.mergeq.coordinator.ci;

import com.google.common.collect.Maps;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.codehost.ci.CiClient;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.codehost.ci.CiRunState;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.pullrequests.GitCredentialRefresher;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.git.Mirror;
import io.mergeq.git.TemporaryDirectory;
import io.mergeq.git.ci.BuildBranches;
import io.mergeq.git.ci.BuildCommit;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Reads the runs of a repository that has no queue, and therefore no mirror. It fetches each commit once. Not thread-safe. */
final class GitRunReader implements LostRunCheck.RunReader {
    private final CodeHosts codeHosts;
    private final Map<RepositoryConfig, CodeHost> hostsByRepository = new HashMap<>();
    private final Map<String, Optional<CiBranch>> branchesByCommit = new HashMap<>();
    private final Set<String> endedCommits = new HashSet<>();

    GitRunReader(CodeHosts codeHosts) {
        this.codeHosts = codeHosts;
    }

    @Override
    public List<String> listOpenBranches(RepositoryConfig repository) throws IOException {
        CodeHost host = hostsByRepository.computeIfAbsent(
                repository,
                config -> codeHosts.createSharedClient(config.codeHost().orElseThrow(), config.landing()));
        CiClient client = CiClient.create(host.getCi(), repository.ci().orElseThrow());
        List<CiRun> runs = listBranches(repository, host).stream()
                .filter(branch -> !endedCommits.contains(branch.commit()))
                .map(branch -> new CiRun(
                        branch.formatName(),
                        branch.commit(),
                        branch.checks(),
                        client.reporter(),
                        Instant.ofEpochMilli(branch.createdAtMs())))
                .toList();
        Maps.filterValues(client.host().readStates(runs), CiRunState::hasEnded)
                .keySet()
                .forEach(run -> endedCommits.add(run.commit()));
        return runs.stream()
                .filter(run -> !endedCommits.contains(run.commit()))
                .map(CiRun::branch)
                .toList();
    }

    private List<CiBranch> listBranches(RepositoryConfig repository, CodeHost host) throws IOException {
        try (TemporaryDirectory directory = TemporaryDirectory.create("mergeq-lost-runs")) {
            Mirror mirror = Mirror.open(directory.path(), repository.url());
            GitCredentialRefresher.installCredentials(host, repository, mirror);
            Map<BuildId, String> tips = new BuildBranches(mirror).listBranches();
            Map<BuildId, String> unknownTips =
                    Map.copyOf(Maps.filterValues(tips, commit -> !branchesByCommit.containsKey(commit)));
            mirror.fetchCommits(unknownTips.values());
            for (Map.Entry<BuildId, String> tip : unknownTips.entrySet()) {
                branchesByCommit.put(
                        tip.getValue(),
                        BuildCommit.readBranch(mirror, tip.getKey(), tip.getValue())
                                .map(BuildCommit.PushedBranch::branch));
            }
            return tips.values().stream()
                    .flatMap(commit -> Objects.requireNonNull(branchesByCommit.get(commit)).stream())
                    .toList();
        }
    }
}
