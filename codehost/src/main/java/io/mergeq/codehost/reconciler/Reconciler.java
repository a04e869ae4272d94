package io.mergeq.codehost.reconciler;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.RateLimiter;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.PullRequestOrigin;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Brings one pull request and the queue into agreement. It compares their current states and ignores how they came about, and
 * each of its actions is idempotent. It may therefore stop anywhere, or run beside the reconciler of a deposed leader.
 * Thread-safe for distinct pull requests.
 */
final class Reconciler {
    private static final int MAX_LANDED_BRANCH_COUNT = 50_000;

    /** What the pull request needs next. */
    enum Outcome {
        /** It is labelled, but does not qualify yet. */
        WAITING,
        /** It has a pending change. */
        QUEUED,
        /** Its state is in transition, so it must be read again soon. */
        INCOMPLETE,
        /** Nothing happens until it is labelled. */
        FINISHED
    }

    private final CodeHost host;
    private final PullRequestQueue queue;
    private final AdmissionRules rules;
    private final StatusReporter reporter;
    private final RateLimiter submissionLimiter;
    private final Cache<String, String> landedCommitsByBranch =
            CacheBuilder.newBuilder().maximumSize(MAX_LANDED_BRANCH_COUNT).build();

    Reconciler(CodeHost host, PullRequestQueue queue, CodeHostConfig config) {
        this.host = host;
        this.queue = queue;
        this.rules = new AdmissionRules(host, queue);
        this.reporter = new StatusReporter(host, queue, config);
        this.submissionLimiter = RateLimiter.create(host.getReadLimits().submissionsPerSecond());
    }

    /** Reconciles pull request {@code number}. {@code pullRequest} is its recently read state, or null if it does not exist. */
    Outcome reconcilePullRequest(long number, @Nullable PullRequest pullRequest) {
        int attempt = 1;
        QueueEntry latest = null;
        for (; queue.containsChange(QueueEntry.createId(number, attempt)); attempt++) {
            latest = queue.findEntry(QueueEntry.createId(number, attempt)).orElse(latest);
        }
        if (latest != null && latest.isPending()) {
            Optional<String> reason = rules.findWithdrawalReason(latest, pullRequest);
            if (reason.isEmpty()) {
                reporter.reportProgress(Objects.requireNonNull(pullRequest), latest.id());
                return Outcome.QUEUED;
            }
            if (!queue.cancelChange(latest.id(), QueueEntry.WITHDRAWAL_ACTOR_PREFIX + reason.get())) {
                return Outcome.INCOMPLETE;
            }
        } else if (latest != null && pullRequest != null && !latest.isWithdrawn()) {
            recordFinalEntry(latest);
            Optional<Outcome> outcome = publishVerdict(pullRequest, latest);
            if (outcome.isPresent()) {
                return outcome.get();
            }
        }
        return pullRequest == null
                ? Outcome.FINISHED
                : admitPullRequest(pullRequest, QueueEntry.createId(number, attempt));
    }

    /** Remembers the branch of a landed entry, for the pull requests that are stacked on it. */
    void recordFinalEntry(QueueEntry entry) {
        String branch = entry.origin().headBranch();
        if (entry.isLanded() && branch != null) {
            landedCommitsByBranch.put(branch, entry.commit());
        }
    }

    /** Returns empty if the pull request has been labelled again since {@code entry}. */
    private Optional<Outcome> publishVerdict(PullRequest pullRequest, QueueEntry entry) {
        if (entry.verdict() instanceof Verdict.Landed landed
                && pullRequest.headCommit().equals(entry.commit())) {
            try {
                boolean closed =
                        !pullRequest.open() || host.markMerged(pullRequest, Objects.requireNonNull(landed.commit()));
                return Optional.of(closed ? Outcome.FINISHED : Outcome.INCOMPLETE);
            } finally {
                // The status is written second, so that it does not delay the merge.
                reporter.reportVerdict(pullRequest, entry);
            }
        }
        if (AdmissionRules.isRequestedBy(entry, pullRequest)) {
            // The label is removed last, because it is what makes a later run repeat these steps.
            reporter.reportVerdict(pullRequest, entry);
            reporter.commentOnVerdict(entry);
            host.removeLabel(pullRequest.number());
            return Optional.of(Outcome.FINISHED);
        }
        return Optional.empty();
    }

    private Outcome admitPullRequest(PullRequest pullRequest, ChangeId id) {
        Optional<String> unmetCondition = AdmissionRules.findUnmetCondition(pullRequest);
        PullRequest.LabelEvent labelEvent = pullRequest.labelEvent();
        if (labelEvent == null) {
            reporter.reportRemoval(pullRequest, unmetCondition.orElseThrow());
            return Outcome.FINISHED;
        }
        String baseChangeId = null;
        if (!rules.targetsDefaultBranch(pullRequest)) {
            PullRequest.BaseBranch base = pullRequest.base();
            if (!base.isProtected() && base.commit().equals(landedCommitsByBranch.getIfPresent(base.name()))) {
                rules.tryRetarget(pullRequest).ifPresent(reason -> {
                    // Without the label, the refused request is not repeated at every poll.
                    reporter.reportRefusal(pullRequest, reason);
                    host.removeLabel(pullRequest.number());
                });
                return Outcome.INCOMPLETE;
            }
            baseChangeId = findPendingChangeId(base);
            if (baseChangeId == null) {
                unmetCondition = Optional.of(rules.describeWrongBase(pullRequest));
            }
        }
        PullRequestOrigin origin = new PullRequestOrigin(
                pullRequest.number(),
                pullRequest.url(),
                pullRequest.title(),
                pullRequest.headBranch(),
                labelEvent.id(),
                baseChangeId,
                0,
                List.of());
        Optional<String> refusal = unmetCondition.or(() -> {
            submissionLimiter.acquire();
            return queue.submitEntry(id, pullRequest.headCommit(), origin, labelEvent.user());
        });
        if (refusal.isPresent()) {
            reporter.reportWaiting(pullRequest, refusal.get());
            return unmetCondition.isPresent() ? Outcome.WAITING : Outcome.INCOMPLETE;
        }
        if (queue.findEntry(id).filter(QueueEntry::isPending).isEmpty()) {
            return Outcome.INCOMPLETE;
        }
        reporter.reportProgress(pullRequest, id);
        return Outcome.QUEUED;
    }

    /** A protected branch, such as a release branch, is a destination of its own and never part of a stack. */
    private @Nullable String findPendingChangeId(PullRequest.BaseBranch base) {
        return base.isProtected()
                ? null
                : queue.listPendingEntries().stream()
                        .filter(entry -> base.name().equals(entry.origin().headBranch())
                                && base.commit().equals(entry.commit()))
                        .map(entry -> entry.id().value())
                        .findFirst()
                        .orElse(null);
    }
}
