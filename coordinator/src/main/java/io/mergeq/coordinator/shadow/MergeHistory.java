package io.mergeq.coordinator.shadow;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Longs;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.MergeLookup;
import io.mergeq.codehost.MergedPullRequest;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.submission.MainlineMerge;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The merges on the host's mainline that follow the queue's. It holds nothing that a new leader needs. Not thread-safe. */
final class MergeHistory {
    /** Bounds the pending changes. Later merges wait on the host. */
    private static final int MAX_MERGE_COUNT = 1_000;

    /** A host records a merge after it has moved the branch. A commit without one counts as a direct push only after this time. */
    private static final Duration MERGE_RECORD_TIMEOUT = Duration.ofSeconds(10);

    private static final int COMMIT_FIELD_COUNT = 6;

    /** Bounds the requests for one directly pushed merge commit. */
    private static final int MAX_SEARCH_DEPTH = 20;

    /** Git's {@code subject} is the whole first paragraph of the message. */
    private record Commit(
            String id, List<String> parents, String author, String subject, Instant authorTime, String firstLine) {
        Commit withFirstParent(String parent) {
            List<String> reordered = Stream.concat(Stream.of(parent), parents.stream())
                    .distinct()
                    .toList();
            return new Commit(id, reordered, author, subject, authorTime, firstLine);
        }

        boolean isRebaseOf(MergedPullRequest.Commit original) {
            return id.equals(original.id())
                    || (firstLine.equals(original.firstLine()) && original.mayHaveAuthorTime(authorTime));
        }
    }

    private final Mirror mirror;
    private final MergeLookup host;
    private final Duration pollInterval;
    private final InstantSource clock;
    private final List<MainlineMerge> merges = new ArrayList<>();

    /** The tips that a poll has seen or the host has recorded, since the latest force-push. */
    private final Set<String> formerTips = new HashSet<>();

    /** The pull requests whose merge may include a direct push. */
    private final Set<Long> ambiguousNumbers = new HashSet<>();

    /** The host's answers in this poll. The host can record a merge between the tracing and the grouping of its commits. */
    private final Map<String, Optional<MergedPullRequest>> pullRequestsByCommit = new HashMap<>();

    private String polledTip = "";
    private Instant pollTime = Instant.EPOCH;

    /** A commit that had no pull request at {@link #unmatchedTime}. */
    private String unmatchedCommit = "";

    private Instant unmatchedTime = Instant.EPOCH;

    MergeHistory(Mirror mirror, MergeLookup host, Duration pollInterval, InstantSource clock) {
        this.mirror = mirror;
        this.host = host;
        this.pollInterval = pollInterval;
        this.clock = clock;
    }

    /** Returns the merges after {@code start}, oldest first, or empty if it is no ancestor of the host's tip. */
    Optional<List<MainlineMerge>> listMerges(String start) throws GitException {
        int startIndex = Iterables.indexOf(merges, merge -> merge.baseCommit().equals(start));
        merges.subList(0, startIndex < 0 ? merges.size() : startIndex).clear();
        if (merges.isEmpty()) {
            ambiguousNumbers.clear();
        }
        if (Duration.between(pollTime, clock.instant()).abs().compareTo(pollInterval) >= 0) {
            if (!pollHost(
                    merges.isEmpty() ? start : merges.get(merges.size() - 1).commit())) {
                // A force-push may have removed only merges that the queue has not passed.
                merges.clear();
                if (!pollHost(start)) {
                    return Optional.empty();
                }
            }
            pollTime = clock.instant();
        }
        return Optional.of(List.copyOf(merges));
    }

    /** Returns whether the host's records do not show which commits of {@code merge} are those of its pull request. */
    boolean isAmbiguous(MainlineMerge merge) {
        return merge.pullRequest() != null
                && ambiguousNumbers.contains(merge.pullRequest().number());
    }

    /** Adds the merges after {@code knownCommit}, and returns false if that is no ancestor of the host's tip. */
    private boolean pollHost(String knownCommit) throws GitException {
        String tip = mirror.fetchMainline();
        if (!mirror.isOnMainline(knownCommit)) {
            return false;
        }
        if (!tip.equals(polledTip)) {
            // A commit that a force-push has removed can return as part of a pull request.
            if (!polledTip.isEmpty() && !mirror.isOnMainline(polledTip)) {
                formerTips.clear();
            }
            formerTips.add(tip);
            polledTip = tip;
        }
        pullRequestsByCommit.clear();
        try {
            List<Commit> commits = tracePath(knownCommit, tip);
            merges.addAll(groupCommits(commits.subList(0, Math.min(commits.size(), MAX_MERGE_COUNT - merges.size()))));
        } catch (CodeHostException e) {
            throw new GitException("the merged pull requests cannot be read: " + e.getMessage());
        }
        return true;
    }

    /**
     * Returns the commits through which the mainline moved from {@code knownCommit} to {@code tip}, each with its predecessor as
     * its first parent. After {@code git pull} and a push or a fast-forward, that predecessor is git's second parent.
     */
    private List<Commit> tracePath(String knownCommit, String tip) throws GitException {
        Map<String, Commit> descendants = Maps.uniqueIndex(readCommits(knownCommit + ".." + tip), Commit::id);
        formerTips.retainAll(descendants.keySet());
        List<Commit> path = new ArrayList<>();
        for (Commit commit = descendants.get(tip); commit != null; ) {
            List<String> candidates = commit.parents().stream()
                    .filter(parent -> parent.equals(knownCommit) || descendants.containsKey(parent))
                    .toList();
            String predecessor = candidates.size() > 1 && followsSecondParent(commit, candidates, path)
                    ? candidates.get(1)
                    : candidates.get(0);
            path.add(commit.withFirstParent(predecessor));
            commit = descendants.get(predecessor);
        }
        return Lists.reverse(path);
    }

    /** Returns whether the mainline was at the second of {@code parents}. {@code laterCommits} follow {@code merge}, newest first. */
    private boolean followsSecondParent(Commit merge, List<String> parents, List<Commit> laterCommits)
            throws GitException {
        Optional<MergedPullRequest> merged = findPullRequest(merge.id());
        Optional<MergedPullRequest> nextMerged = merged.or(() -> Lists.reverse(laterCommits).stream()
                .limit(MAX_SEARCH_DEPTH)
                .flatMap(later -> findPullRequest(later.id()).stream())
                .findFirst());
        Set<String> ownIds = nextMerged.stream()
                .flatMap(pullRequest -> pullRequest.commits().get().stream())
                .map(MergedPullRequest.Commit::id)
                .collect(Collectors.toSet());
        // A fast-forward adds the merges that updated the pull request.
        Optional<MergedPullRequest> owner = nextMerged.filter(
                pullRequest -> ownIds.isEmpty() ? pullRequest.fastForward() : ownIds.contains(merge.id()));
        // Its commits exclude those that the mainline had, unless Gitea merged it before it had updated the merge base.
        if (owner.isPresent() && !ownIds.isEmpty() && !ownIds.containsAll(parents)) {
            return ownIds.contains(parents.get(0));
        }
        if (owner.isEmpty() && merged.isPresent()) {
            return false;
        }
        Optional<String> formerTip =
                owner.flatMap(pullRequest -> pullRequest.formerTip().get());
        formerTip.ifPresent(formerTips::add);
        if (hasFormerTip(parents.get(1), parents.get(0))) {
            return true;
        }
        if (owner.isPresent() && formerTip.isEmpty() && !hasFormerTip(parents.get(0), parents.get(1))) {
            ambiguousNumbers.add(owner.get().number());
        }
        return false;
    }

    /** Returns whether a former tip of the mainline is among the ancestors of {@code side} that {@code otherSide} lacks. */
    private boolean hasFormerTip(String side, String otherSide) throws GitException {
        return listCommitIds(side, "^" + otherSide).anyMatch(formerTips::contains)
                || listCommitIds("--first-parent", "--max-count=" + MAX_SEARCH_DEPTH, side, "^" + otherSide)
                        .anyMatch(commit -> findPullRequest(commit).isPresent());
    }

    private Optional<MergedPullRequest> findPullRequest(String commit) {
        return pullRequestsByCommit.computeIfAbsent(commit, host::findMergedPullRequest);
    }

    private Stream<String> listCommitIds(String... arguments) throws GitException {
        return mirror.getGit()
                .runCommand(ObjectArrays.concat("rev-list", arguments))
                .output()
                .lines();
    }

    private List<Commit> readCommits(String range) throws GitException {
        List<String> fields = mirror.getGit()
                .runCommand("log", "-z", "--ancestry-path", "--format=%H%x00%P%x00%an <%ae>%x00%s%x00%at%x00%B", range)
                .splitFields();
        return Lists.partition(fields, COMMIT_FIELD_COUNT).stream()
                .map(row -> new Commit(
                        row.get(0),
                        List.of(row.get(1).split(" ")),
                        row.get(2),
                        row.get(3),
                        Instant.ofEpochSecond(Objects.requireNonNullElse(Longs.tryParse(row.get(4)), 0L)),
                        row.get(5).strip().lines().findFirst().orElse("").strip()))
                .toList();
    }

    /** Makes one merge of the commits of each pull request, and one of each run of commits between them. */
    private List<MainlineMerge> groupCommits(List<Commit> commits) {
        List<MainlineMerge> groups = new ArrayList<>();
        int startIndex = 0;
        for (int index = 0; index < commits.size(); index++) {
            MergedPullRequest pullRequest =
                    findPullRequest(commits.get(index).id()).orElse(null);
            if (pullRequest != null) {
                int firstIndex =
                        index - countOwnCommits(commits.subList(startIndex, index), commits.get(index), pullRequest);
                createMerge(commits.subList(startIndex, firstIndex), null).ifPresent(groups::add);
                createMerge(commits.subList(firstIndex, index + 1), pullRequest).ifPresent(groups::add);
                startIndex = index + 1;
            }
        }
        createMerge(selectDirectPushes(commits.subList(startIndex, commits.size())), null)
                .ifPresent(groups::add);
        return groups;
    }

    /** Returns those of the host's {@code latestCommits} that have had no pull request for {@link #MERGE_RECORD_TIMEOUT}. */
    private List<Commit> selectDirectPushes(List<Commit> latestCommits) {
        int count = Iterables.indexOf(latestCommits, commit -> commit.id().equals(unmatchedCommit)) + 1;
        if (count == 0 && !latestCommits.isEmpty()) {
            unmatchedCommit = latestCommits.get(latestCommits.size() - 1).id();
            unmatchedTime = clock.instant();
        }
        return clock.instant().isBefore(unmatchedTime.plus(MERGE_RECORD_TIMEOUT))
                ? List.of()
                : latestCommits.subList(0, count);
    }

    /** Returns how many trailing {@code earlierCommits} a rebase or a fast-forward added together with {@code lastCommit}. */
    private int countOwnCommits(List<Commit> earlierCommits, Commit lastCommit, MergedPullRequest pullRequest) {
        if (earlierCommits.isEmpty()) {
            return 0;
        }
        List<MergedPullRequest.Commit> originals = pullRequest.commits().get();
        boolean isUnlisted = originals.isEmpty() && pullRequest.fastForward();
        int maxCount = isUnlisted ? earlierCommits.size() : countRebasedCommits(earlierCommits, lastCommit, originals);
        if (maxCount == 0) {
            return 0;
        }
        Optional<String> formerTip = pullRequest.formerTip().get();
        formerTip.ifPresent(formerTips::add);
        int count = (int) Lists.reverse(earlierCommits).stream()
                .limit(maxCount)
                .takeWhile(commit -> !formerTips.contains(commit.id()))
                .count();
        if (isUnlisted && count > 0 && formerTip.isEmpty()) {
            ambiguousNumbers.add(pullRequest.number());
        }
        return count;
    }

    /** Returns how many trailing {@code earlierCommits} match {@code originals}, if {@code lastCommit} does too. */
    private static int countRebasedCommits(
            List<Commit> earlierCommits, Commit lastCommit, List<MergedPullRequest.Commit> originals) {
        // A squash has a new author time. A template can replace the message of the last commit of a rebase.
        if (originals.stream()
                .noneMatch(original -> original.id().equals(lastCommit.id())
                        || (lastCommit.parents().size() == 1 && original.mayHaveAuthorTime(lastCommit.authorTime())))) {
            return 0;
        }
        return (int) Lists.reverse(earlierCommits).stream()
                .takeWhile(commit -> originals.stream().anyMatch(commit::isRebaseOf))
                .limit(originals.size() - 1)
                .count();
    }

    private static Optional<MainlineMerge> createMerge(List<Commit> commits, @Nullable MergedPullRequest pullRequest) {
        if (commits.isEmpty()) {
            return Optional.empty();
        }
        Commit last = commits.get(commits.size() - 1);
        PullRequestOrigin origin = pullRequest == null
                ? null
                : new PullRequestOrigin(
                        pullRequest.number(),
                        pullRequest.url(),
                        pullRequest.title(),
                        pullRequest.author(),
                        /* headBranch= */ null,
                        /* labelEventId= */ "",
                        /* baseChangeId= */ null,
                        /* headHistoryStart= */ 0,
                        /* stackedApprovers= */ List.of());
        return Optional.of(
                new MainlineMerge(commits.get(0).parents().get(0), last.id(), last.author(), last.subject(), origin));
    }
}
