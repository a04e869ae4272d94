package io.mergeq.codehost.reconciler;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.PullRequest;
import io.mergeq.core.model.ChangeId;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates stacked pull requests to the changes of their parents. Thread-safe.
 *
 * <p>An approval covers the commits that its base branch lacked at that time, and no host records that branch's tip. It is safe
 * to count if that tip is an ancestor of a parent's queued or landed commit, because then every omitted commit belongs to another
 * approved change. That holds if the parent's pull request was open at the approval, and was only fast-forwarded since. The record of
 * pushes can have gaps, so {@link QueueEntry#hasIntermediateCommits} limits such approvals further.
 */
final class StackResolver {
    private static final int MAX_CACHE_SIZE = 50_000;

    /** After this time, a push counts as lost. */
    private static final Duration PUSH_RECORD_TIMEOUT = Duration.ofSeconds(15);

    private record Approval(BranchRules.Review review, ChangeId parent) {}

    private record Head(long number, String commit) {}

    private final String queueName;
    private final RepositoryQueues.Destination destination;
    private final StackDestinations destinations;
    private final PullRequestQueue queue;
    private final AdmissionRules rules;
    private final Cache<String, QueueEntry> landedEntriesByBranch = createCache();
    private final LoadingCache<String, Set<ChangeId>> landedIdsByBranch = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHE_SIZE)
            .build(CacheLoader.from(() -> ConcurrentHashMap.newKeySet()));
    private final Cache<Approval, Boolean> verifiedApprovals = createCache();

    private final LoadingCache<Head, Instant> recordDeadlines = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHE_SIZE)
            .build(CacheLoader.from(() -> Instant.now().plus(PUSH_RECORD_TIMEOUT)));

    /** Gitea deletes its record of pushes when the base changes, so the start of that record is read beforehand. */
    private final Cache<Head, Long> historyStartsBeforeRetargeting = createCache();

    StackResolver(
            String queueName,
            RepositoryQueues.Destination destination,
            StackDestinations destinations,
            AdmissionRules rules) {
        this.queueName = queueName;
        this.destination = destination;
        this.destinations = destinations;
        this.queue = destination.queue();
        this.rules = rules;
    }

    /** Remembers {@code entry} if it has landed, for the pull requests that are stacked on {@code branch}. */
    void recordFinalEntry(QueueEntry entry, @Nullable String branch) {
        if (entry.isLanded() && branch != null) {
            landedEntriesByBranch.put(branch, entry);
            landedIdsByBranch.getUnchecked(branch).add(entry.id());
            destinations.recordLanding(queueName, branch, entry.commit());
        }
    }

    /** Returns whether the children of {@code branch}, which is the head of {@code parent}, may belong to another queue. */
    boolean isAmbiguousBase(String branch, QueueEntry parent) {
        return destinations.isAmbiguous(queueName, destination, branch, parent);
    }

    /** Returns the pending or landed change whose branch {@code pullRequest} targets, or targeted at its latest such approval. */
    Optional<QueueEntry> findParent(PullRequest pullRequest) {
        if (rules.targetsMainline(pullRequest)) {
            return rules.approvals().listStackedApprovals(pullRequest).stream()
                    .max(Comparator.comparingLong(BranchRules.Review::time))
                    .map(BranchRules.Review::baseBranch)
                    .flatMap(name -> streamEntries(name)
                            .filter(entry -> entry.isLanded()
                                    || name.equals(entry.origin().headBranch()))
                            .findFirst());
        }
        PullRequest.BaseBranch base = pullRequest.base();
        return rules.isDestination(base)
                ? Optional.empty()
                : streamEntries(base.name())
                        .filter(entry -> base.commit().equals(entry.commit())
                                && (entry.isLanded() || rules.isBranchOf(entry, base)))
                        .findFirst();
    }

    /**
     * Returns whether {@code branch} is the head of a pending change, or of one that landed after {@code time}. After a landing, it can
     * gain commits that no change has.
     */
    boolean wasBranchOfEntry(String branch, Instant time) {
        return streamEntries(branch)
                .anyMatch(entry -> entry.isLanded()
                        ? !queue.getRepository().hasLandedBefore(entry.id(), time)
                        : branch.equals(entry.origin().headBranch()));
    }

    /** Returns the users whose approvals of {@code pullRequest} omitted only commits that {@code parent} contains. */
    List<String> listVerifiedApprovers(PullRequest pullRequest, QueueEntry parent) {
        return rules.approvals().listStackedApprovals(pullRequest).stream()
                .filter(review -> verifyApproval(pullRequest, review, parent))
                .map(BranchRules.Review::user)
                .toList();
    }

    /** Returns the time after which the head of {@code pullRequest} is known to have been only fast-forwarded. */
    long computeHistoryStart(PullRequest pullRequest) {
        PullRequest.HeadHistory history = pullRequest.history().get();
        Long earlierStart =
                historyStartsBeforeRetargeting.getIfPresent(new Head(pullRequest.number(), pullRequest.headCommit()));
        return earlierStart != null && history.rewriteTime() <= earlierStart ? earlierStart : history.startTime();
    }

    /**
     * Returns whether the host may be about to record the push of the head. Gitea does that after it has moved the head, and the
     * late record of a force-push would withdraw the change.
     */
    boolean awaitsRecordOfPush(PullRequest pullRequest) {
        PullRequest.HeadHistory history = pullRequest.history().get();
        return history.endTime() == 0
                && !history.commitsByTime().isEmpty()
                && Instant.now()
                        .isBefore(
                                recordDeadlines.getUnchecked(new Head(pullRequest.number(), pullRequest.headCommit())));
    }

    /** Like {@link AdmissionRules#tryRetarget}, but keeps what the children of {@code pullRequest} need. */
    Optional<String> tryRetarget(PullRequest pullRequest) {
        historyStartsBeforeRetargeting.put(
                new Head(pullRequest.number(), pullRequest.headCommit()), computeHistoryStart(pullRequest));
        return rules.tryRetarget(pullRequest);
    }

    private boolean verifyApproval(PullRequest child, BranchRules.Review review, QueueEntry parent) {
        long startTime = parent.origin().headHistoryStart();
        if (startTime == 0 || startTime >= review.time() || mayHaveLeftOtherParent(child, review, parent)) {
            return false;
        }
        Approval key = new Approval(review, parent.id());
        Boolean known = verifiedApprovals.getIfPresent(key);
        if (known != null) {
            return known;
        }
        // A rename moves the head of the parent and the base of the child together, so only current names are
        // comparable.
        Optional<PullRequest.HeadHistory> history = rules.readPullRequest(
                        parent.origin().number())
                .filter(current -> review.baseBranch()
                        .equals(current.headBranch() == null ? parent.origin().headBranch() : current.headBranch()))
                .filter(current -> current.headCommit().equals(parent.commit()))
                .map(current -> current.history().get());
        if (history.filter(times -> !hasLeftParentBefore(child, times.endTime()))
                .isPresent()) {
            return false;
        }
        boolean verified = history.filter(
                        times -> times.rewriteTime() < review.time() && review.time() < times.endTime())
                .isPresent();
        verifiedApprovals.put(key, verified);
        return verified;
    }

    /** Once the parent is closed, any branch can take its name. mergeq therefore retargets the children before that. */
    private boolean hasLeftParentBefore(PullRequest child, long parentEndTime) {
        return parentEndTime == Long.MAX_VALUE
                || (rules.targetsMainline(child) && child.history().get().startTime() < parentEndTime);
    }

    /** Returns whether another change has landed since {@code review} from a branch with the name of the former base. */
    private boolean mayHaveLeftOtherParent(PullRequest child, BranchRules.Review review, QueueEntry parent) {
        return rules.targetsMainline(child)
                && landedIdsByBranch.getUnchecked(review.baseBranch()).stream()
                        .anyMatch(id -> !id.equals(parent.id())
                                && !queue.getRepository().hasLandedBefore(id, review.submittedAt()));
    }

    /** Returns all pending entries, and then the one that landed from {@code branch}. */
    private Stream<QueueEntry> streamEntries(String branch) {
        return Stream.concat(
                queue.listPendingEntries().stream(), Stream.ofNullable(landedEntriesByBranch.getIfPresent(branch)));
    }

    private static <K, V> Cache<K, V> createCache() {
        return CacheBuilder.newBuilder().maximumSize(MAX_CACHE_SIZE).build();
    }
}
