package io.mergeq.codehost.reconciler;

import com.google.common.base.Ascii;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Verdict;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;

/** Words the statuses and comments of pull requests, and writes those that differ from what the host shows. */
final class StatusReporter {

    private static final int MAX_REASON_LENGTH = 4_000;
    private static final long ESTIMATE_STEP_S = 300;
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("HH:mm 'UTC'", Locale.ROOT).withZone(ZoneOffset.UTC);

    private static final String WAITING_PREFIX = "Not queued yet: ";
    private static final Duration CACHE_RETENTION = Duration.ofDays(1);

    private final CodeHost host;
    private final PullRequestQueue queue;
    private final CodeHostConfig config;

    /** A status belongs to a commit. Without this, two waiting pull requests with one head would overwrite it at every poll. */
    private final Cache<Long, String> waitingReasonsByNumber =
            CacheBuilder.newBuilder().expireAfterAccess(CACHE_RETENTION).build();

    private final Cache<Long, Instant> estimatesByNumber =
            CacheBuilder.newBuilder().expireAfterAccess(CACHE_RETENTION).build();

    StatusReporter(CodeHost host, PullRequestQueue queue, CodeHostConfig config) {
        this.host = host;
        this.queue = queue;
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
            waitingReasonsByNumber.put(pullRequest.number(), key);
        }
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

    void reportProgress(PullRequest pullRequest, ChangeId id) {
        CommitStatus shown = pullRequest.status();
        String url = formatChangeUrl(id);
        if (shown != null && shown.url().equals(url) && !host.hasSpareWriteCapacity()) {
            return;
        }
        PullRequestQueue.Progress progress = queue.readProgress(id);
        Instant landTime = progress.expectedLandTime();
        String estimate = "";
        if (landTime != null) {
            Instant shownTime = roundEstimate(landTime);
            estimatesByNumber.put(pullRequest.number(), shownTime);
            estimate = ", expected to land by " + TIME_FORMAT.format(shownTime);
        }
        writeStatus(pullRequest, CommitStatus.State.PENDING, "Queued" + estimate + ". " + progress.summary(), url);
    }

    /** Returns the latest time of landing that this reporter has shown on pull request {@code number}. */
    Optional<Instant> findShownEstimate(long number) {
        return Optional.ofNullable(estimatesByNumber.getIfPresent(number));
    }

    /** Shows the verdict of {@code entry}, unless the head has moved to a commit to which it does not apply. */
    void reportVerdict(PullRequest pullRequest, QueueEntry entry) {
        if (!pullRequest.headCommit().equals(entry.commit())) {
            return;
        }
        String url = formatChangeUrl(entry.id());
        if (entry.verdict() instanceof Verdict.Landed landed) {
            writeStatus(pullRequest, CommitStatus.State.SUCCESS, "Landed as " + landed.commit(), url);
        } else if (entry.verdict() instanceof Verdict.Failed failed) {
            writeStatus(pullRequest, CommitStatus.State.FAILURE, "Failed: " + failed.message(), url);
        } else if (entry.verdict() instanceof Verdict.Cancelled cancelled) {
            writeStatus(pullRequest, CommitStatus.State.CANCELLED, "Cancelled by " + cancelled.actor(), url);
        }
    }

    /** Explains in a comment why the final {@code entry} leaves its pull request open. */
    void commentOnVerdict(QueueEntry entry) {
        String link = "[" + entry.id() + "](" + formatChangeUrl(entry.id()) + ")";
        String text;
        if (entry.verdict() instanceof Verdict.Failed failed) {
            // In an indented code block, text from builds and file names is neither Markdown nor a mention.
            text = "Commit " + entry.commit() + " failed in the merge queue:\n\n"
                    + Ascii.truncate(failed.message(), MAX_REASON_LENGTH, "...").indent(4)
                    + "\nSee " + link
                    + (failed.build() == null ? "." : " for the log of build " + failed.build() + ".");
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

    /** Rounds up, so that a small change of the estimate causes no write. */
    private static Instant roundEstimate(Instant time) {
        return Instant.ofEpochSecond((time.getEpochSecond() / ESTIMATE_STEP_S + 1) * ESTIMATE_STEP_S);
    }

    private String formatChangeUrl(ChangeId id) {
        return getChangeUrlPrefix() + id;
    }

    private String getChangeUrlPrefix() {
        return config.publicUrl() + "/#/changes/";
    }

    /** Returns whether the status is that of another pull request with the same head, which is queued or has landed. */
    private boolean showsOtherPullRequest(PullRequest pullRequest) {
        return Optional.ofNullable(pullRequest.status())
                .map(CommitStatus::url)
                .filter(url -> url.startsWith(getChangeUrlPrefix()))
                .flatMap(url -> QueueEntry.parseIdOfOtherPullRequest(
                        url.substring(getChangeUrlPrefix().length()), pullRequest.number()))
                .flatMap(queue::findEntry)
                .filter(QueueEntry::isPendingOrLanded)
                .isPresent();
    }

    private void writeStatus(PullRequest pullRequest, CommitStatus.State state, String description, String url) {
        CommitStatus status = new CommitStatus(state, description, url);
        if (!status.equals(pullRequest.status()) && !showsOtherPullRequest(pullRequest)) {
            host.setStatus(pullRequest, status);
        }
    }
}
