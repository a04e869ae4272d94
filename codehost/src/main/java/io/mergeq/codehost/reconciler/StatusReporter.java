package io.mergeq.codehost.reconciler;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Words the statuses and comments of pull requests, and writes those that differ from what the host shows. */
final class StatusReporter {

    private static final int LOCK_COUNT = 1_024;

    private static final String WAITING_PREFIX = "Not queued yet: ";

    private static final String ANALYSIS_PREFIX = "waiting for the analysis of its targets since ";

    /** Anybody who can write may write a status, and so claim a latency. */
    private static final Duration MAX_INHERITED_WAIT = Duration.ofDays(1);

    /** Starts a command in a reason. The host truncates a status, so such a reason also gets a comment. */
    private static final String COMMAND_PREFIX = "`git ";

    private static final String INCOMPLETE_SUFFIX = "; the update of the pull request or its branch will be repeated";
    private static final String SHARED_HEAD_INFIX = "; pull request ";
    private static final Duration CACHE_RETENTION = Duration.ofDays(1);

    private final CodeHost host;
    private final PullRequestQueue queue;
    private final RepositoryQueues queues;
    private final CodeHostConfig config;
    private final OptionalSteps steps;

    /** A status belongs to a commit. Without this, two waiting pull requests with one head would overwrite it at every poll. */
    private final Cache<Long, String> waitingReasonsByNumber =
            CacheBuilder.newBuilder().expireAfterAccess(CACHE_RETENTION).build();

    /** The entries whose former head shows their verdict. */
    private final Cache<ChangeId, Boolean> reportedFormerHeads =
            CacheBuilder.newBuilder().expireAfterAccess(CACHE_RETENTION).build();

    private final Striped<Lock> locksByNumber = Striped.lock(LOCK_COUNT);

    StatusReporter(
            CodeHost host,
            PullRequestQueue queue,
            RepositoryQueues queues,
            CodeHostConfig config,
            OptionalSteps steps) {
        this.steps = steps;
        this.host = host;
        this.queue = queue;
        this.queues = queues;
        this.config = config;
    }

    void reportWaiting(PullRequest pullRequest, String reason) {
        CommitStatus shown = pullRequest.status();
        String key = pullRequest.headCommit() + reason;
        if (shown == null
                || !shown.description().startsWith(WAITING_PREFIX)
                || !key.equals(waitingReasonsByNumber.getIfPresent(pullRequest.number()))) {
            waitingReasonsByNumber.invalidate(pullRequest.number());
            writeStatus(pullRequest, CommitStatus.State.PENDING, WAITING_PREFIX + reason, config.publicUrl() + "/");
            if (reason.contains(COMMAND_PREFIX)) {
                commentOnRefusal(pullRequest, reason);
            }
            waitingReasonsByNumber.put(pullRequest.number(), key);
        }
    }

    /** Like {@link #reportWaiting}, for a pull request whose base has no queue. The landing of another one with its head stays visible. */
    void reportMissingQueue(PullRequest pullRequest, String reason) {
        CommitStatus shown = pullRequest.status();
        if (shown == null || !showsCompletedLanding(pullRequest)) {
            reportWaiting(pullRequest, reason);
        } else if (!shown.description().contains(SHARED_HEAD_INFIX)) {
            writeStatus(
                    pullRequest,
                    shown.state(),
                    shown.description() + SHARED_HEAD_INFIX + pullRequest.number() + " has no queue",
                    shown.url());
        }
    }

    void reportAnalysis(PullRequest pullRequest, Instant qualifiedAt) {
        reportWaiting(pullRequest, ANALYSIS_PREFIX + qualifiedAt.truncatedTo(ChronoUnit.SECONDS));
    }

    /** Returns the time that {@link #reportAnalysis} has written, if {@code pullRequest} still shows it. */
    static Optional<Instant> findAnalysisStart(PullRequest pullRequest) {
        String prefix = WAITING_PREFIX + ANALYSIS_PREFIX;
        try {
            return Optional.ofNullable(pullRequest.status())
                    .map(CommitStatus::description)
                    .filter(description -> description.startsWith(prefix))
                    .map(description -> Instant.parse(description.substring(prefix.length())))
                    .filter(time -> time.isBefore(Instant.now())
                            && time.isAfter(Instant.now().minus(MAX_INHERITED_WAIT)));
        } catch (DateTimeParseException e) {
            return Optional.empty();
        }
    }

    private void commentOnRefusal(PullRequest pullRequest, String reason) {
        String key = "refusal of " + pullRequest.headCommit();
        steps.runStep(
                "the comment on the " + key,
                () -> host.addCommentOnce(
                        pullRequest.number(),
                        key,
                        "Commit " + pullRequest.headCommit() + " is not queued:\n\n" + FailureText.formatCode(reason)));
    }

    void reportRefusal(PullRequest pullRequest, String reason) {
        writeStatus(pullRequest, CommitStatus.State.CANCELLED, "Not queued: " + reason, config.publicUrl() + "/");
    }

    /** Ends a pending status. A pull request that never had one gets none. */
    void reportRemoval(PullRequest pullRequest, String reason) {
        if (pullRequest.hasPendingStatus()) {
            reportRefusal(pullRequest, reason);
        }
    }

    /** Runs {@code action} while no other thread writes the status of pull request {@code number}. */
    void runExclusively(long number, Runnable action) {
        Lock lock = locksByNumber.get(number);
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    boolean showsChange(PullRequest pullRequest, ChangeId id) {
        CommitStatus shown = pullRequest.status();
        return shown != null && shown.url().equals(formatChangeUrl(id));
    }

    /** Shows {@code description} with a link to the pending change {@code id}, and returns that status. */
    CommitStatus reportPending(PullRequest pullRequest, ChangeId id, String description) {
        CommitStatus status = new CommitStatus(CommitStatus.State.PENDING, description, formatChangeUrl(id));
        writeStatus(pullRequest, status);
        return status;
    }

    /** Replaces "Queued" on the commit of the final {@code entry}, if the head has moved and no other change has that commit. */
    void reportFormerHead(PullRequest pullRequest, QueueEntry entry) {
        if (pullRequest.headCommit().equals(entry.commit()) || reportedFormerHeads.getIfPresent(entry.id()) != null) {
            return;
        }
        if (!hasPendingEntry(other -> other.commit().equals(entry.commit()))) {
            CommitStatus queued = new CommitStatus(CommitStatus.State.PENDING, "Queued", formatChangeUrl(entry.id()));
            reportVerdict(pullRequest.withStatus(entry.commit(), queued), entry);
        }
        reportedFormerHeads.put(entry.id(), true);
    }

    static boolean showsFailure(PullRequest pullRequest) {
        CommitStatus shown = pullRequest.status();
        return shown != null && shown.state() == CommitStatus.State.FAILURE;
    }

    static boolean showsCompletedLanding(PullRequest pullRequest) {
        CommitStatus shown = pullRequest.status();
        return shown != null
                && shown.state() == CommitStatus.State.SUCCESS
                && !shown.description().endsWith(INCOMPLETE_SUFFIX);
    }

    void reportIncompleteLanding(PullRequest pullRequest, QueueEntry entry, String landedCommit) {
        writeStatus(
                pullRequest,
                CommitStatus.State.SUCCESS,
                formatLanding(landedCommit) + INCOMPLETE_SUFFIX,
                formatChangeUrl(entry.id()));
    }

    /** Shows the verdict of {@code entry}, unless the head has moved to a commit to which it does not apply. */
    void reportVerdict(PullRequest pullRequest, QueueEntry entry) {
        if (pullRequest.headCommit().equals(entry.commit())) {
            steps.runStep("the status of " + entry.id(), () -> writeVerdict(pullRequest, entry));
        }
    }

    private void writeVerdict(PullRequest pullRequest, QueueEntry entry) {
        String url = formatChangeUrl(entry.id());
        if (entry.verdict() instanceof Verdict.Landed landed) {
            writeStatus(pullRequest, CommitStatus.State.SUCCESS, formatLanding(landed.commit()), url);
        } else if (entry.verdict() instanceof Verdict.Failed failed) {
            writeStatus(
                    pullRequest,
                    CommitStatus.State.FAILURE,
                    "Failed" + formatBranch("for") + ": "
                            + new FailureText(host, queue, entry.commit(), failed).formatSummary(),
                    url);
        } else if (entry.verdict() instanceof Verdict.Cancelled cancelled) {
            String actor = cancelled.actor();
            String description = actor.startsWith(QueueEntry.WITHDRAWAL_ACTOR_PREFIX)
                    ? "Withdrawn" + formatBranch("from") + ": "
                            + actor.substring(QueueEntry.WITHDRAWAL_ACTOR_PREFIX.length())
                    : "Cancelled" + formatBranch("for") + " by " + actor;
            writeStatus(pullRequest, CommitStatus.State.CANCELLED, description, url);
        }
    }

    /** Explains in a comment why the final {@code entry} leaves its pull request open. */
    void commentOnVerdict(QueueEntry entry) {
        steps.runStep("the comment on " + entry.id(), () -> writeComment(entry));
    }

    /** Says that the branch of the merged pull request of {@code entry} has further commits. */
    void commentOnRemainingCommits(QueueEntry entry) {
        steps.runStep(
                "the comment on " + entry.id(),
                () -> host.addCommentOnce(
                        entry.origin().number(),
                        entry.id() + " branch",
                        "Commit " + entry.commit()
                                + " landed. The commits that were pushed meanwhile did not land, and remain on the branch. Open another pull request for them."));
    }

    private void writeComment(QueueEntry entry) {
        String link = "[" + entry.id() + "](" + formatChangeUrl(entry.id()) + ")";
        String text;
        if (entry.verdict() instanceof Verdict.Failed failed) {

            text = "Commit " + entry.commit() + " failed in the merge queue:\n\n"
                    + new FailureText(host, queue, entry.commit(), failed)
                            .formatParagraphs(queue.listFailedTests(entry.id()))
                    + queue.findFailedRunUrl(entry.id())
                            .map(url -> "See " + FailureText.formatLink("the CI's run", url) + " for the log, and "
                                    + link + " for all builds.")
                            .orElse("See " + link
                                    + (failed.build() == null ? "." : " for the log of build " + failed.build() + "."))
                    + "\n\n" + queue.describeNextStep(entry.id());
        } else if (entry.verdict() instanceof Verdict.Cancelled cancelled) {
            text = "`" + cancelled.actor() + "` cancelled " + link + " in the merge queue.";
        } else {
            text = "Commit " + entry.commit() + " landed as " + link
                    + ". The commits that were pushed meanwhile did not land.";
        }
        host.addCommentOnce(
                entry.origin().number(),
                entry.id() + " " + entry.origin().labelEventId(),
                text + " To queue this pull request again, add the label `" + config.label() + "`.");
    }

    private String formatChangeUrl(ChangeId id) {
        return getChangeUrlPrefix() + id;
    }

    private String getChangeUrlPrefix() {
        return config.publicUrl() + "/#/changes/";
    }

    /** Pull requests with one head share their status, so a verdict names its branch if there are several queues. */
    private String formatBranch(String preposition) {
        return queues.hasSeveralQueues() ? " " + preposition + " " + host.getMainlineBranch() : "";
    }

    private String formatLanding(@Nullable String landedCommit) {
        return "Landed as " + landedCommit + formatBranch("on");
    }

    private boolean hasPendingEntry(Predicate<QueueEntry> predicate) {
        return queues.listPendingEntries().values().stream().anyMatch(predicate);
    }

    /**
     * Returns whether the head shows the status of another pull request, which {@code status} must not replace. A pending change in any
     * queue keeps its status. A landed one yields to an open pull request and to a later landing.
     */
    private boolean yieldsToOtherPullRequest(PullRequest pullRequest, CommitStatus status) {
        ChangeId id = Optional.ofNullable(pullRequest.status())
                .map(CommitStatus::url)
                .filter(url -> url.startsWith(getChangeUrlPrefix()))
                .flatMap(url -> QueueEntry.parseIdOfOtherPullRequest(
                        url.substring(getChangeUrlPrefix().length()), pullRequest.number()))
                .orElse(null);
        if (id == null) {
            return false;
        }
        return hasPendingEntry(entry -> entry.id().equals(id))
                || (!pullRequest.open()
                        && status.state() != CommitStatus.State.SUCCESS
                        && queue.findEntry(id).filter(QueueEntry::isLanded).isPresent());
    }

    private void writeStatus(PullRequest pullRequest, CommitStatus.State state, String description, String url) {
        writeStatus(pullRequest, new CommitStatus(state, description, url));
    }

    private void writeStatus(PullRequest pullRequest, CommitStatus status) {
        if (!status.equals(pullRequest.status()) && !yieldsToOtherPullRequest(pullRequest, status)) {
            runExclusively(pullRequest.number(), () -> host.setStatus(pullRequest, status));
        }
    }
}
