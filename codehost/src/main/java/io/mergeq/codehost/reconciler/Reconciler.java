package io.mergeq.codehost.reconciler;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.RateLimiter;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.CommitFiles;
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

    private static final int MAX_SEARCHED_VERDICT_COUNT = 1_000;

    private final CodeHost host;
    private final PullRequestQueue queue;
    private final AdmissionRules rules;
    private final StatusReporter reporter;
    private final ProgressReporter progress;
    private final UrgencyReconciler urgency;
    private final RateLimiter submissionLimiter;
    private final StackResolver stacks;
    private final MergeCompleter completer;

    Reconciler(CodeHost host, PullRequestQueue queue, CodeHostConfig config) {
        this.host = host;
        this.queue = queue;
        this.rules = new AdmissionRules(host, queue);
        OptionalSteps steps = new OptionalSteps();
        this.reporter = new StatusReporter(host, queue, config, steps);
        this.progress = new ProgressReporter(host, queue, reporter);
        this.urgency = new UrgencyReconciler(host, queue, CodeHostConfig.formatUrgentLabel(config.label()), steps);
        this.stacks = new StackResolver(queue, rules);
        this.completer = new MergeCompleter(host, queue, rules, stacks, reporter, steps);
        this.submissionLimiter = RateLimiter.create(host.getReadLimits().submissionsPerSecond());
    }

    /** Reconciles pull request {@code number}. {@code pullRequest} is its recently read state, or null if it does not exist. */
    Outcome reconcilePullRequest(long number, @Nullable PullRequest pullRequest) {
        int attempt = 1;
        QueueEntry latest = null;
        QueueEntry previous = null;
        for (; queue.containsChange(QueueEntry.createId(number, attempt)); attempt++) {
            previous = latest;
            latest = queue.findEntry(QueueEntry.createId(number, attempt)).orElse(latest);
        }
        if (latest != null && latest.isPending()) {
            Optional<String> reason = rules.findWithdrawalReason(latest, pullRequest);
            if (reason.isEmpty()) {
                urgency.reconcileUrgency(Objects.requireNonNull(pullRequest), latest.id(), previous);
                progress.reportProgress(pullRequest, latest.id());
                return Outcome.QUEUED;
            }
            if (!rules.withdrawChange(latest.id(), pullRequest, reason.get())) {
                return Outcome.INCOMPLETE;
            }
        } else if (latest != null && pullRequest != null && !latest.isWithdrawn() && !wasPartOfPendingEntry(latest)) {
            reporter.reportFormerHead(pullRequest, latest);
            recordFinalEntry(latest);
            stacks.recordFinalEntry(latest, pullRequest.headBranch());
            Optional<Outcome> outcome = publishVerdict(pullRequest, inheritLanding(pullRequest, latest));
            if (outcome.isPresent()) {
                return outcome.get();
            }
        }
        if (pullRequest == null) {
            return Outcome.FINISHED;
        }
        if (latest != null) {
            reporter.reportFormerHead(pullRequest, queue.findEntry(latest.id()).orElseThrow());
        }
        return admitPullRequest(pullRequest, QueueEntry.createId(number, attempt), latest);
    }

    void refreshStatuses() {
        progress.refreshStatuses();
    }

    /** Remembers the branch of a landed entry, for the pull requests that are stacked on it. */
    void recordFinalEntry(QueueEntry entry) {
        stacks.recordFinalEntry(entry, entry.origin().headBranch());
    }

    /** A change that contains the head can be accepted between {@link #describeContainingEntry} and the submission. */
    private boolean wasPartOfPendingEntry(QueueEntry entry) {
        return entry.hasFailedAsEmpty()
                && Optional.ofNullable(entry.stackParent())
                        .flatMap(queue::findEntry)
                        .filter(parent -> parent.ownCommits().contains(entry.commit()))
                        .isPresent();
    }

    /**
     * Gives {@code entry} the verdict of the change with which its commits have landed, unless they were reverted. A later label
     * or a published failure ends this.
     */
    private QueueEntry inheritLanding(PullRequest pullRequest, QueueEntry entry) {
        boolean unpublished = pullRequest.open()
                ? AdmissionRules.isRequestedBy(entry, pullRequest)
                : !StatusReporter.showsFailure(pullRequest);
        if (!entry.hasFailedAsEmpty()
                || !unpublished
                || !pullRequest.headCommit().equals(entry.commit())) {
            return entry;
        }
        return Streams.findLast(queue.listRecentFinalEntries(MAX_SEARCHED_VERDICT_COUNT).stream()
                        .filter(other -> other.isLanded() && other.ownCommits().contains(entry.commit())))
                .filter(other -> other.verdict() instanceof Verdict.Landed landed
                        && queue.getRepository()
                                .hasLandedEdits(entry.commit(), Objects.requireNonNull(landed.commit())))
                .map(other -> entry.withVerdict(other.verdict()))
                .orElse(entry);
    }

    /** Returns empty if the pull request has been labelled again or reopened since {@code entry}. */
    private Optional<Outcome> publishVerdict(PullRequest pullRequest, QueueEntry entry) {
        if (entry.verdict() instanceof Verdict.Landed landed
                && pullRequest.headCommit().equals(entry.commit())) {
            // It may have been reopened after a revert. If not, a further attempt is empty and inherits this landing.
            if (pullRequest.open() && AdmissionRules.wasRewrittenSince(entry, pullRequest)) {
                return Optional.empty();
            }
            return Optional.of(
                    completer.completeMerge(pullRequest, entry, Objects.requireNonNull(landed.commit()))
                            ? Outcome.FINISHED
                            : Outcome.INCOMPLETE);
        }
        if (AdmissionRules.isRequestedBy(entry, pullRequest)) {
            // The label is removed last, because it is what makes a later run repeat these steps.
            reporter.reportVerdict(pullRequest, entry);
            reporter.commentOnVerdict(entry);
            host.removeLabel(pullRequest);
            return Optional.of(Outcome.FINISHED);
        }
        return Optional.empty();
    }

    private Outcome admitPullRequest(PullRequest pullRequest, ChangeId id, @Nullable QueueEntry previous) {
        PullRequest.LabelEvent labelEvent = pullRequest.labelEvent();
        if (labelEvent == null) {
            reporter.reportRemoval(
                    pullRequest,
                    rules.findUnmetCondition(pullRequest, List.of(), null).orElseThrow());
            return Outcome.FINISHED;
        }
        boolean stacked = !rules.targetsDefaultBranch(pullRequest);
        QueueEntry parent = stacks.findParent(pullRequest).orElse(null);
        if (stacked && parent != null && parent.isLanded()) {
            stacks.tryRetarget(pullRequest).ifPresent(reason -> {
                // Without the label, the refused request is not repeated at every poll.
                reporter.reportRefusal(pullRequest, reason);
                host.removeLabel(pullRequest);
            });
            return Outcome.INCOMPLETE;
        }
        // Only a submission lists the commits, so the first attempt at such a head is withdrawn at its next read.
        boolean hasIntermediateCommits = previous != null
                && previous.commit().equals(pullRequest.headCommit())
                && previous.hasIntermediateCommits();
        List<String> approvers = parent == null || hasIntermediateCommits
                ? List.of()
                : stacks.listVerifiedApprovers(pullRequest, parent);
        String baseChangeId = parent != null && (stacked || !approvers.isEmpty())
                ? parent.id().value()
                : null;
        Optional<String> unmetCondition = stacked && parent == null
                ? Optional.of(rules.describeWrongBase(pullRequest))
                : rules.describeUnsupportedRules()
                        .or(() -> rules.findUnmetCondition(
                                pullRequest, approvers, selectEqualAttempt(pullRequest, previous, baseChangeId)))
                        .or(() -> describeContainingEntry(pullRequest))
                        .or(() -> copyLfsObjects(pullRequest));
        if (unmetCondition.isEmpty() && stacks.awaitsRecordOfPush(pullRequest)) {
            return Outcome.INCOMPLETE;
        }
        Optional<String> refusal = unmetCondition.or(() -> {
            PullRequestOrigin origin = new PullRequestOrigin(
                    pullRequest.number(),
                    pullRequest.url(),
                    pullRequest.title(),
                    pullRequest.author(),
                    pullRequest.headBranch(),
                    labelEvent.id(),
                    baseChangeId,
                    stacks.computeHistoryStart(pullRequest),
                    approvers);
            submissionLimiter.acquire();
            return queue.submitEntry(
                    id,
                    pullRequest.headCommit(),
                    origin,
                    labelEvent.user(),
                    pullRequest.commitMessage().get());
        });
        if (refusal.isPresent()) {
            reporter.reportWaiting(pullRequest, refusal.get());
            return unmetCondition.isPresent() ? Outcome.WAITING : Outcome.INCOMPLETE;
        }
        if (queue.findEntry(id)
                .filter(entry -> entry.isPending()
                        && rules.findWithdrawalReason(entry, pullRequest).isEmpty())
                .isEmpty()) {
            return Outcome.INCOMPLETE;
        }
        urgency.reconcileUrgency(pullRequest, id, previous);
        progress.reportProgress(pullRequest, id);
        return Outcome.QUEUED;
    }

    /** Returns {@code previous} if a further attempt would have the same own diff. Only a submission computes that diff. */
    private @Nullable QueueEntry selectEqualAttempt(
            PullRequest pullRequest, @Nullable QueueEntry previous, @Nullable String baseChangeId) {
        if (previous == null
                || !previous.commit().equals(pullRequest.headCommit())
                || !AdmissionRules.isRequestedBy(previous, pullRequest)
                || !Objects.equals(previous.origin().baseChangeId(), baseChangeId)) {
            return null;
        }
        ChangeId stackParent = previous.stackParent();
        return stackParent == null
                        || queue.findEntry(stackParent)
                                .filter(QueueEntry::isPendingOrLanded)
                                .isPresent()
                ? previous
                : null;
    }

    /** The host's merge button copies a fork's LFS objects, but a push does not. Returns the reason if that is impossible. */
    private Optional<String> copyLfsObjects(PullRequest pullRequest) {
        List<CommitFiles.LfsObject> objects = pullRequest.headBranch() == null
                ? queue.getRepository().listLfsObjects(pullRequest.headCommit())
                : List.of();
        return objects.isEmpty() ? Optional.empty() : host.copyLfsObjects(pullRequest.number(), objects);
    }

    /** A pull request whose head is part of a pending change has nothing to land, unless that change does not land. */
    private Optional<String> describeContainingEntry(PullRequest pullRequest) {
        return queue.listPendingEntries().stream()
                .filter(entry -> entry.ownCommits().contains(pullRequest.headCommit()))
                .findFirst()
                .map(entry -> "its commits are queued as part of pull request "
                        + entry.origin().number());
    }
}
