package io.mergeq.coordinator.pullrequests;

import io.mergeq.codehost.CodeHost;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Decides whether the git URL of {@code repository} and its code host's repository are the same. That URL may use SSH, an alias or a former name. */
public record RepositoryComparison(RepositoryConfig repository, CodeHost host) {
    private static final Pattern URL_NAME = Pattern.compile("[/:](\\w[\\w.-]*/[\\w.-]+?)(\\.git)?/*$");
    private static final Pattern DEFAULT_BRANCH = Pattern.compile("(?m)^ref: (\\S+)\tHEAD$");
    private static final Pattern LISTED_REF = Pattern.compile("(?m)^([0-9a-f]{40})\t(\\S+)$");
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_ATTEMPT_COUNT = 5;

    /**
     * Describes the evidence that they differ.
     *
     * @param mirror any mirror of the git URL. It need not be readable if that URL has the name of the host's repository
     */
    public Optional<String> findDifference(Mirror mirror) throws GitException {
        if (GitCredentialRefresher.isHostRepository(repository)) {
            return Optional.empty();
        }
        CodeHostConfig config = repository.codeHost().orElseThrow();
        Matcher name = URL_NAME.matcher(repository.url());
        Optional<Long> namedId = name.find() ? host.findRepositoryId(name.group(1)) : Optional.empty();
        if (namedId.isPresent() && !namedId.equals(host.findRepositoryId(config.repository()))) {
            return Optional.of("the cluster builds and lands on " + name.group(1));
        }
        try {
            return compareBranches(mirror);
        } catch (GitException e) {
            if (namedId.isEmpty()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /**
     * Like {@link #findDifference}, but also recognizes a copy with the same tips, by a temporary ref that it pushes to the git URL. Only
     * Gitea documents that its API shows such a ref. If this machine cannot push, that is no evidence.
     */
    public Optional<String> findDifferenceByPush(Mirror mirror) throws GitException {
        Optional<String> difference = findDifference(mirror);
        if (difference.isPresent()
                || GitCredentialRefresher.isHostRepository(repository)
                || repository.codeHost().orElseThrow().type() != CodeHostConfig.Type.GITEA) {
            return difference;
        }
        String ref = "refs/mergeq/comparison-" + UUID.randomUUID();
        String commit = new CommitWriter(mirror, CommitOptions.DEFAULT)
                .writeInternalCommit(
                        mirror.getGit().runCommand("mktree").getFirstLine(),
                        List.of(),
                        Instant.now().getEpochSecond(),
                        "[skip ci]\n");
        if (mirror.pushRefs(List.of(commit + ":" + ref), TIMEOUT).exitStatus() != 0) {
            return Optional.empty();
        }
        try {
            return host.findRefCommit(ref).isPresent()
                    ? Optional.empty()
                    : Optional.of(
                            "the code host does not show a ref that was pushed to the cluster's repository, so one is a copy of the other");
        } finally {
            mirror.pushRefs(List.of(":" + ref), TIMEOUT);
        }
    }

    /** A branch that moves during the comparison proves nothing. */
    private Optional<String> compareBranches(Mirror mirror) throws GitException {
        Map<String, String> commitsByRef = listBranches(mirror);
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            Optional<Map.Entry<String, String>> different = commitsByRef.entrySet().stream()
                    .filter(branch -> !host.findRefCommit(branch.getKey()).equals(Optional.of(branch.getValue())))
                    .findFirst();
            if (different.isEmpty()) {
                return Optional.empty();
            }
            commitsByRef = listBranches(mirror);
            if (commitsByRef.entrySet().contains(different.get())) {
                return Optional.of(different.get().getKey() + " is at "
                        + different.get().getValue() + " in the cluster's repository, but not on the code host");
            }
        }
        throw new GitException("its branches moved during each of " + MAX_ATTEMPT_COUNT + " comparisons");
    }

    /** Returns the tips of the default branch and of the fence. */
    private Map<String, String> listBranches(Mirror mirror) throws GitException {
        String fenceRef = repository.landing().fenceRef();
        String listing = mirror.getRemoteGit()
                .withTimeout(TIMEOUT)
                .runCommand("ls-remote", "--symref", Mirror.REMOTE, "HEAD", fenceRef)
                .output();
        Matcher defaultBranch = DEFAULT_BRANCH.matcher(listing);
        if (!defaultBranch.find()) {
            throw new GitException("it has no default branch");
        }
        return LISTED_REF
                .matcher(listing)
                .results()
                .filter(ref -> ref.group(2).equals("HEAD") || ref.group(2).equals(fenceRef))
                .collect(Collectors.toMap(
                        ref -> ref.group(2).equals("HEAD") ? defaultBranch.group(1) : ref.group(2),
                        ref -> ref.group(1)));
    }
}
