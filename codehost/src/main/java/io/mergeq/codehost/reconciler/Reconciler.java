package io.mergeq.codehost.reconciler;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.RateLimiter;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.reconciler.PullRequestQueue.Answer;
import io.mergeq.codehost.reconciler.PullRequestRepository.LandingStatus;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.CommitFiles;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.targets.AnalysisPriority;
import io.mergeq.git.targets.AnalysisTicket;
import java.time.Instant;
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
        /** It qualifies, and is read again when its target analysis has ended. */
        ANALYZING,
        /** It has a pending change. */
        QUEUED,
        /** Its state is in transition, so it must be read again soon. */
        INCOMPLETE,
        /** Nothing happens until it is labelled. */
        FINISHED
    }

    private static final String CONFIRMATION_ACTOR = "the code host";
    private static final int MAX_SEARCHED_VERDICT_COUNT = 1_000;
    private static final int MAX_REFUSED_ENTRY_COUNT = 10_000;
    private static final long UNKNOWN_MAINLINE_INDEX = -1;
    private static final String ROLLBACK_ACTOR = "a rollback of the git server";

    private final RepositoryQueues.Destination destination;
    private final CodeHost host;
    private final PullRequestQueue queue;
    private final AdmissionRules rules;
    private final StatusReporter reporter;
    private final ProgressReporter progress;
    private final UrgencyReconciler urgency;
    private final RateLimiter submissionLimiter;
    private final Admissions admissions;
    private final StackResolver stacks;
    private final MergeCompleter completer;

    /** The latest analyzed change of each pull request that the rules have refused. It spares further analyses of the same diff. */
    private final Cache<Long, QueueEntry> refusedEntriesByNumber =
            CacheBuilder.newBuilder().maximumSize(MAX_REFUSED_ENTRY_COUNT).build();

    private boolean knowsLandedEntries;

    /** {@code submissionLimiter}, {@code admissions} and {@code stackDestinations} belong to the repository. */
    Reconciler(
            RepositoryQueues queues,
            String queueName,
            RepositoryQueues.Destination destination,
            CodeHostConfig config,
            RateLimiter submissionLimiter,
            Admissions admissions,
            StackDestinations stackDestinations) {
        this.destination = destination;
        this.host = destination.host();
        this.queue = destination.queue();
        this.rules = new AdmissionRules(host, queue);
        OptionalSteps steps = new OptionalSteps();
        this.reporter = new StatusReporter(host, queue, queues, config, steps);
        this.progress = new ProgressReporter(host, queue, reporter);
        this.urgency = new UrgencyReconciler(host, queue, CodeHostConfig.formatUrgentLabel(config.label()), steps);
        this.stacks = new StackResolver(queueName, destination, stackDestinations, rules);
        this.completer = new MergeCompleter(host, queue, rules, stacks, reporter, steps);
        this.submissionLimiter = submissionLimiter;
        this.admissions = admissions;
    }

    RepositoryQueues.Destination getDestination() {
        return destination;
    }

    Optional<QueueEntry> findEntry(ChangeId id) {
        return queue.findEntry(id);
    }

    /** Returns {@code pullRequest}, which {@code reader} has read, with the requirements of this queue's branch. */
    @Nullable
    PullRequest applyOwnRules(long number, @Nullable PullRequest pullRequest, Reconciler reader) {
        return reader.equals(this) || pullRequest == null || pullRequest.labelEvent() == null
                ? pullRequest
                : rules.readPullRequest(number).orElse(null);
    }

    /**
     * Keeps or withdraws the latest attempt {@code id}, which is in this queue, or publishes its verdict. Returns nothing if another
     * attempt may follow. {@code pullRequest} is null if it does not exist.
     */
    Optional<Outcome> settleAttempt(@Nullable PullRequest pullRequest, ChangeId id, @Nullable ChangeId previousId) {
        loadLandedEntries();
        QueueEntry latest = queue.findEntry(id).orElse(null);
        if (latest != null && latest.isPending()) {
            Optional<String> reason = rules.findWithdrawalReason(latest, pullRequest)
                    .or(() -> describePriorityChange(latest, Objects.requireNonNull(pullRequest)));
            if (reason.isEmpty()) {
                queue.confirmChange(id, CONFIRMATION_ACTOR);
                urgency.reconcileUrgency(Objects.requireNonNull(pullRequest), id, findOwnEntry(previousId));
                progress.reportProgress(pullRequest, id);
                return Optional.of(Outcome.QUEUED);
            }
            if (!rules.withdrawChange(id, pullRequest, reason.get())) {
                return Optional.of(Outcome.INCOMPLETE);
            }
        } else if (latest != null && pullRequest != null && !latest.isWithdrawn() && !wasPartOfPendingEntry(latest)) {
            reporter.reportFormerHead(pullRequest, latest);
            stacks.recordFinalEntry(latest, latest.origin().headBranch());
            stacks.recordFinalEntry(latest, pullRequest.headBranch());
            Optional<Outcome> outcome = publishVerdict(pullRequest, inheritLanding(pullRequest, latest));
            if (outcome.isPresent()) {
                return outcome;
            }
        }
        if (pullRequest != null && latest != null) {
            reporter.reportFormerHead(pullRequest, queue.findEntry(id).orElseThrow());
        }
        return Optional.empty();
    }

    private Outcome reportWaiting(PullRequest pullRequest, String reason) {
        reporter.reportWaiting(pullRequest, reason);
        return Outcome.WAITING;
    }

    void refreshStatuses() {
        progress.refreshStatuses();
    }

    boolean hasShownStatuses() {
        return progress.hasShownStatuses();
    }

    /** Remembers the branches of the entries that landed before this term, for the pull requests that are stacked on them. */
    private synchronized void loadLandedEntries() {
        if (!knowsLandedEntries) {
            queue.listRecentFinalEntries(MAX_SEARCHED_VERDICT_COUNT)
                    .forEach(entry ->
                            stacks.recordFinalEntry(entry, entry.origin().headBranch()));
            knowsLandedEntries = true;
        }
    }

    /** A change keeps the priority of its submission, so another attempt replaces it, unless that would fail its stack. */
    private Optional<String> describePriorityChange(QueueEntry entry, PullRequest pullRequest) {
        return entry.origin().hasLowPriorityLabel() == pullRequest.hasLowPriorityLabel() || rules.hasPendingChild(entry)
                ? Optional.empty()
                : Optional.of("its priority has changed");
    }

    private @Nullable QueueEntry findOwnEntry(@Nullable ChangeId id) {
        return id == null ? null : queue.findEntry(id).orElse(null);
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
                .map(QueueEntry::verdict)
                // A restore can lose the record of a landing.
                .or(() -> queue.getRepository()
                        .findLandingOf(entry.commit())
                        .map(commit -> new Verdict.Landed(BuildId.UNKNOWN, UNKNOWN_MAINLINE_INDEX, commit)))
                .filter(verdict -> verdict instanceof Verdict.Landed landed
                        && queue.getRepository()
                                .hasLandedEdits(entry.commit(), Objects.requireNonNull(landed.commit())))
                .map(entry::withVerdict)
                .orElse(entry);
    }

    /** Returns empty if the pull request has been labelled again or reopened since {@code entry}. */
    private Optional<Outcome> publishVerdict(PullRequest pullRequest, QueueEntry entry) {
        if (entry.verdict() instanceof Verdict.Landed landed
                && pullRequest.headCommit().equals(entry.commit())) {
            // A host that has moved back shows the pull request as open again, and its branch may be the only copy.
            LandingStatus status = pullRequest.open()
                    ? queue.getRepository().readLandingStatus(pullRequest.base().commit(), landed)
                    : LandingStatus.CONFIRMED;
            if (status != LandingStatus.CONFIRMED) {
                return status == LandingStatus.LOST
                        ? publishVerdict(pullRequest, entry.withVerdict(new Verdict.Cancelled(ROLLBACK_ACTOR)))
                        : Optional.of(Outcome.INCOMPLETE);
            }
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

    /** Submits {@code pullRequest} as {@code id} if it qualifies for this queue. Its attempt {@code previousId} may be in another one. */
    Outcome admitPullRequest(PullRequest pullRequest, ChangeId id, @Nullable ChangeId previousId) {
        loadLandedEntries();
        QueueEntry previous = findOwnEntry(previousId);
        PullRequest.LabelEvent labelEvent = pullRequest.labelEvent();
        if (labelEvent == null) {
            reporter.reportRemoval(
                    pullRequest,
                    rules.findUnmetCondition(pullRequest, List.of(), null).orElseThrow());
            return Outcome.FINISHED;
        }
        boolean stacked = !rules.targetsMainline(pullRequest);
        QueueEntry parent = stacks.findParent(pullRequest).orElse(null);
        if (stacked
                && parent != null
                && stacks.isAmbiguousBase(pullRequest.base().name(), parent)) {
            return reportWaiting(
                    pullRequest,
                    "its base " + pullRequest.base().name()
                            + " has pull requests to several branches; change the base to one of those");
        }
        if (stacked && parent != null && parent.isLanded()) {
            stacks.tryRetarget(pullRequest).ifPresent(reason -> {
                // Without the label, the refused request is not repeated at every poll.
                reporter.reportRefusal(pullRequest, reason);
                host.removeLabel(pullRequest);
            });
            return Outcome.INCOMPLETE;
        }
        if (stacked && parent == null) {
            reporter.reportMissingQueue(pullRequest, rules.describeWrongBase(pullRequest));
            return Outcome.WAITING;
        }
        // Only an analysis lists the commits, so it must precede the acceptance too.
        QueueEntry analyzed = Optional.ofNullable(refusedEntriesByNumber.getIfPresent(pullRequest.number()))
                .filter(refused -> refused.id().equals(id))
                .orElse(previous);
        boolean hasIntermediateCommits = analyzed != null
                && analyzed.commit().equals(pullRequest.headCommit())
                && analyzed.hasIntermediateCommits();
        List<String> approvers = parent == null || hasIntermediateCommits
                ? List.of()
                : stacks.listVerifiedApprovers(pullRequest, parent);
        String baseChangeId = parent != null && (stacked || !approvers.isEmpty())
                ? parent.id().value()
                : null;
        Optional<String> unmetCondition = rules.describeUnsupportedRules()
                .or(() -> rules.findUnmetCondition(
                        pullRequest, approvers, selectEqualAttempt(pullRequest, analyzed, baseChangeId)))
                .or(() -> describeReplacedBase(pullRequest, labelEvent, approvers))
                .or(() -> describeContainingEntry(pullRequest))
                .or(() -> copyLfsObjects(pullRequest));
        if (unmetCondition.isPresent()) {
            return reportWaiting(pullRequest, unmetCondition.get());
        }
        if (stacks.awaitsRecordOfPush(pullRequest)) {
            return Outcome.INCOMPLETE;
        }
        PullRequestOrigin origin = new PullRequestOrigin(
                pullRequest.number(),
                pullRequest.url(),
                pullRequest.title(),
                pullRequest.author(),
                pullRequest.headBranch(),
                labelEvent.id(),
                labelEvent.timeS(),
                baseChangeId,
                stacks.computeHistoryStart(pullRequest),
                approvers,
                pullRequest.hasLowPriorityLabel(),
                host.getMergeMethod().toString());
        Answer answer = submitPullRequest(pullRequest, id, origin, labelEvent.user());
        if (answer instanceof Answer.Analyzing) {
            return Outcome.ANALYZING;
        }
        if (answer instanceof Answer.Refused refused) {
            reporter.reportWaiting(pullRequest, refused.reason());
            return Outcome.INCOMPLETE;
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

    private Answer submitPullRequest(PullRequest pullRequest, ChangeId id, PullRequestOrigin origin, String submitter) {
        PullRequestQueue.Attempt attempt = admissions.openAdmission(pullRequest, id, queue);
        AnalysisTicket ticket = attempt.progress().getTicket();
        ticket.setPriority(choosePriority(pullRequest));
        Answer answer = new Answer.Analyzing();
        if (ticket.getReadiness().isDone()) {
            submissionLimiter.acquire();
            answer = queue.submitEntry(
                    attempt,
                    pullRequest.headCommit(),
                    origin,
                    submitter,
                    pullRequest.commitMessage().get(),
                    entry -> checkAnalyzedEntry(pullRequest, entry));
        }
        if (answer instanceof Answer.Analyzing) {
            admissions.awaitAnalysis(pullRequest.number(), attempt);
            reporter.reportAnalysis(pullRequest, attempt.qualifiedAt());
        }
        return answer;
    }

    /** Applies all rules to the change that {@code pullRequest} would become, because a build can start as soon as it is accepted. */
    private Optional<String> checkAnalyzedEntry(PullRequest pullRequest, QueueEntry entry) {
        Optional<String> reason = rules.findWithdrawalReason(entry, pullRequest);
        if (reason.isPresent()) {
            refusedEntriesByNumber.put(pullRequest.number(), entry);
        }
        return reason;
    }

    /** A label asks for the diff against the base of its time. Leaving the branch of a parent adds only the parent's commits. */
    private Optional<String> describeReplacedBase(
            PullRequest pullRequest, PullRequest.LabelEvent labelEvent, List<String> stackedApprovers) {
        return Optional.ofNullable(labelEvent.replacedBase())
                .filter(base -> stackedApprovers.isEmpty()
                        && !rules.approvals().hasApprovalAgainstBase(pullRequest)
                        && !(rules.targetsMainline(pullRequest)
                                && !queue.isQueueBranch(base)
                                && stacks.wasBranchOfEntry(base, Instant.ofEpochSecond(labelEvent.timeS()))))
                .map(base -> "it was labelled for the base " + base
                        + ", which has since been replaced; add the label again");
    }

    private AnalysisPriority choosePriority(PullRequest pullRequest) {
        if (urgency.hasEffectiveLabel(pullRequest)) {
            return AnalysisPriority.URGENT;
        }
        return pullRequest.hasLowPriorityLabel() ? AnalysisPriority.LOW : AnalysisPriority.NORMAL;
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
