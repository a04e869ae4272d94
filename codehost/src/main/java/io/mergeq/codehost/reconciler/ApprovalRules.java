package io.mergeq.codehost.reconciler;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Streams;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.Caches;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.ModifiedPaths;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which approvals of a pull request cover what it would land, and applies the requirements to those. Thread-safe. */
final class ApprovalRules {

    private static final int MAX_CACHE_SIZE = 50_000;

    /** Selects only the mainline's latest tip. git reads no date after 2099. */
    private static final Instant MAX_TIME = Instant.parse("2099-01-01T00:00:00Z");

    private final CodeHost host;
    private final PullRequestQueue queue;
    private final LoadingCache<String, CodeOwners> codeOwnersByText =
            CacheBuilder.newBuilder().maximumSize(1).build(CacheLoader.from(CodeOwners::parseFile));
    private final Cache<ParentAtTime, List<String>> parentTips =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHE_SIZE).build();

    private record ParentAtTime(ChangeId id, long time) {}

    ApprovalRules(CodeHost host, PullRequestQueue queue) {
        this.host = host;
        this.queue = queue;
    }

    /**
     * Describes the first requirement that {@code pullRequest} does not meet.
     *
     * @param stackedApprovers the users whose approvals count although they saw a diff against another branch
     * @param submitted a change with the same head and base; null before a submission has computed that base
     */
    Optional<String> findUnmetRequirement(
            PullRequest pullRequest, List<String> stackedApprovers, @Nullable QueueEntry submitted) {
        List<BranchRules.Review> reviews = listReviews(pullRequest);
        Optional<String> reason = findUnmetRequirement(pullRequest, reviews, stackedApprovers, submitted);
        if (reason.isEmpty()) {
            return reason;
        }
        List<BranchRules.Review> keptReviews = reviews.stream()
                .map(review -> keepApproval(pullRequest, review))
                .toList();
        return keptReviews.equals(reviews)
                ? reason
                : findUnmetRequirement(pullRequest, keptReviews, stackedApprovers, submitted);
    }

    /**
     * Returns the reviews. The deletion of a base closes its pull requests, unless it moves them. So after a reopening, the base of an
     * approval is known only if the queue has recorded that branch since.
     */
    private List<BranchRules.Review> listReviews(PullRequest pullRequest) {
        return pullRequest.requirements().reviews().stream()
                .map(review -> review.approved()
                                && review.baseBranch().equals(host.getMainlineBranch())
                                && pullRequest.history().get().recordedRewriteTime() > review.time()
                                && queue.getRepository().isRecordedOnlyAfter(review.submittedAt())
                        ? review.withUnknownBase()
                        : review)
                .toList();
    }

    /** Returns whether somebody has approved {@code pullRequest} against its current base. */
    boolean hasApprovalAgainstBase(PullRequest pullRequest) {
        return listReviews(pullRequest).stream()
                .anyMatch(review -> review.approved()
                        && review.baseBranch().equals(pullRequest.base().name()));
    }

    /** Applies the approval of an earlier commit to the head, if the host's rules keep it and the diff is the same. */
    private BranchRules.Review keepApproval(PullRequest pullRequest, BranchRules.Review review) {
        BranchRules.Review kept = review.applyToCommit(pullRequest.headCommit());
        return !kept.equals(review)
                        && review.baseBranch().equals(host.getMainlineBranch())
                        && pullRequest.base().name().equals(review.baseBranch())
                        && queue.getRepository()
                                .hasSameDiff(
                                        review.commit(),
                                        review.submittedAt(),
                                        pullRequest.headCommit(),
                                        pullRequest.base().commit())
                ? kept
                : review;
    }

    private Optional<String> findUnmetRequirement(
            PullRequest pullRequest,
            List<BranchRules.Review> reviews,
            List<String> stackedApprovers,
            @Nullable QueueEntry submitted) {
        List<BranchRules.Review> counted = new ArrayList<>(reviews);
        Optional<String> reason = evaluateReviews(pullRequest, counted, submitted);
        if (reason.isPresent()) {
            return reason;
        }
        List<BranchRules.Review> unverified = listStackedApprovals(pullRequest).stream()
                .filter(review -> !stackedApprovers.contains(review.user()))
                .toList();
        if (counted.removeAll(unverified)) {
            reason = evaluateReviews(pullRequest, counted, submitted)
                    .map(text ->
                            text + "; " + unverified.get(0).user() + " approved a diff that may have omitted commits");
        }
        return reason.isPresent() || submitted == null ? reason : describeUnshownEdits(pullRequest, counted, submitted);
    }

    /** Returns the approvals of the head commit whose diff was not against the mainline. */
    List<BranchRules.Review> listStackedApprovals(PullRequest pullRequest) {
        return listReviews(pullRequest).stream()
                .filter(review -> review.approvesCommit(pullRequest.headCommit())
                        && !review.baseBranch().equals(host.getMainlineBranch()))
                .toList();
    }

    private Optional<String> describeUnshownEdits(
            PullRequest pullRequest, List<BranchRules.Review> reviews, QueueEntry entry) {
        Set<String> paths = new TreeSet<>();
        List<BranchRules.Review> counted = new ArrayList<>();
        for (BranchRules.Review review : reviews) {
            List<String> unshownPaths =
                    review.approvesCommit(entry.commit()) ? listUnshownPaths(pullRequest, review, entry) : List.of();
            paths.addAll(unshownPaths);
            if (unshownPaths.isEmpty()) {
                counted.add(review);
            }
        }
        return paths.isEmpty() || evaluateReviews(pullRequest, counted, entry).isEmpty()
                ? Optional.empty()
                : Optional.of("rebase and request a new approval: the approved diff does not show the edits to "
                        + ModifiedPaths.formatPaths(paths));
    }

    private List<String> listUnshownPaths(PullRequest pullRequest, BranchRules.Review review, QueueEntry entry) {
        PullRequestRepository repository = queue.getRepository();
        String parentId = entry.origin().baseChangeId();
        if (parentId == null || review.baseBranch().equals(host.getMainlineBranch())) {
            return repository.listUnshownPaths(
                    entry.change(), showedOnlyOwnCommits(pullRequest, review, entry) ? MAX_TIME : review.submittedAt());
        }
        ParentAtTime key = new ParentAtTime(new ChangeId(parentId), review.time());
        return repository.listUnshownPaths(
                entry.change(), Caches.loadValue(parentTips, key, () -> listParentTips(key)));
    }

    /** Returns whether the host's record proves that the mainline had all other commits of {@code entry} before {@code review}. */
    private boolean showedOnlyOwnCommits(PullRequest pullRequest, BranchRules.Review review, QueueEntry entry) {
        PullRequest.HeadHistory history = pullRequest.history().get();
        return review.baseBranch().equals(host.getMainlineBranch())
                && history.commitsByTime().higherKey(review.time()) == null
                && history.pushedCommits().equals(Set.copyOf(entry.ownCommits()));
    }

    /** The parent's branch was only fast-forwarded, from its latest known commit, or else from any of its own. */
    private List<String> listParentTips(ParentAtTime key) {
        QueueEntry parent = queue.findEntry(key.id()).orElseThrow();
        long number = parent.origin().number();
        Optional<String> knownCommit = Optional.ofNullable(
                        host.readPullRequests(List.of(number)).get(number))
                .map(current -> current.history().get())
                .flatMap(history -> Optional.ofNullable(history.commitsByTime().lowerEntry(key.time()))
                        .filter(known -> known.getKey() >= history.rewriteTime()))
                .map(Map.Entry::getValue);
        List<String> commits = parent.ownCommits();
        int index = knownCommit.map(commits::indexOf).orElse(0);
        return Streams.concat(
                        knownCommit.stream(), commits.stream().skip(Math.max(0, index)), Stream.of(parent.commit()))
                .distinct()
                .toList();
    }

    private Optional<String> evaluateReviews(
            PullRequest pullRequest, List<BranchRules.Review> reviews, @Nullable QueueEntry submitted) {
        PullRequest.OwnerMatcher matcher = pullRequest.requirements().codeOwners();
        Optional<String> reason = pullRequest.requirements().evaluator().apply(reviews);
        if (reason.isPresent() || matcher == null) {
            return reason;
        }
        PullRequestRepository repository = queue.getRepository();
        CodeOwners owners = codeOwnersByText.getUnchecked(repository.readMainlineFile(CodeOwners.FILE_PATHS));
        List<BranchRules.Review> approvals = reviews.stream()
                .filter(review -> review.approvesCommit(pullRequest.headCommit()))
                .toList();
        return owners.describeMissingApproval(
                submitted == null
                        ? repository.listShownPaths(
                                pullRequest.headCommit(), pullRequest.base().commit())
                        : repository.listOwnPaths(submitted.change()),
                owner -> matcher.hasApproved(owner, approvals));
    }
}
