package io.mergeq.coordinator.shadow;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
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
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The merges on the host's mainline that follow the queue's. It holds nothing that a new leader needs. Not thread-safe. */
final class MergeHistory {
    /** Bounds the pending changes. Later merges wait on the host. */
    private static final int MAX_MERGE_COUNT = 1_000;

    /** A host records a merge after it has moved the branch. A commit without one counts as a direct push only after this time. */
    private static final Duration MERGE_RECORD_TIMEOUT = Duration.ofSeconds(10);

    private static final int COMMIT_FIELD_COUNT = 4;

    private record Commit(String id, List<String> parents, String author, String subject) {}

    private final Mirror mirror;
    private final MergeLookup host;
    private final Duration pollInterval;
    private final InstantSource clock;
    private final List<MainlineMerge> merges = new ArrayList<>();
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

    /** Returns the merges after {@code start}, oldest first, or empty if it is no first-parent ancestor of the host's tip. */
    Optional<List<MainlineMerge>> listMerges(String start) throws GitException {
        int startIndex = Iterables.indexOf(merges, merge -> merge.baseCommit().equals(start));
        merges.subList(0, startIndex < 0 ? merges.size() : startIndex).clear();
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

    /** Adds the merges after {@code knownCommit}, and returns false if that is no first-parent ancestor of the host's tip. */
    private boolean pollHost(String knownCommit) throws GitException {
        String tip = mirror.fetchMainline();
        if (!mirror.isOnMainline(knownCommit)) {
            return false;
        }
        List<Commit> commits = readCommits(knownCommit + ".." + tip);
        if (!commits.isEmpty() && commits.get(0).parents().indexOf(knownCommit) != 0) {
            return false;
        }
        try {
            merges.addAll(groupCommits(commits.subList(0, Math.min(commits.size(), MAX_MERGE_COUNT - merges.size()))));
        } catch (CodeHostException e) {
            throw new GitException("the merged pull requests cannot be read: " + e.getMessage());
        }
        return true;
    }

    private List<Commit> readCommits(String range) throws GitException {
        List<String> fields = mirror.getGit()
                .runCommand("log", "-z", "--first-parent", "--reverse", "--format=%H%x00%P%x00%an <%ae>%x00%s", range)
                .splitFields();
        return Lists.partition(fields, COMMIT_FIELD_COUNT).stream()
                .map(row -> new Commit(row.get(0), List.of(row.get(1).split(" ")), row.get(2), row.get(3)))
                .toList();
    }

    /** Makes one merge of the commits of each pull request, and one of each run of commits between them. */
    private List<MainlineMerge> groupCommits(List<Commit> commits) {
        List<MainlineMerge> groups = new ArrayList<>();
        int startIndex = 0;
        for (int index = 0; index < commits.size(); index++) {
            MergedPullRequest pullRequest =
                    host.findMergedPullRequest(commits.get(index).id()).orElse(null);
            if (pullRequest != null) {
                int firstIndex = index
                        - countRebasedCommits(commits.subList(startIndex, index), commits.get(index), pullRequest);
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
    private static int countRebasedCommits(
            List<Commit> earlierCommits, Commit lastCommit, MergedPullRequest pullRequest) {
        if (earlierCommits.isEmpty() || lastCommit.parents().size() > 1) {
            return 0;
        }
        List<String> subjects = pullRequest.commitSubjects().get();
        // Git's subject is the whole first paragraph.
        return (int) Lists.reverse(earlierCommits).stream()
                .takeWhile(commit -> subjects.stream().map(String::strip).anyMatch(commit.subject()::startsWith))
                .limit(Math.max(0, subjects.size() - 1))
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
