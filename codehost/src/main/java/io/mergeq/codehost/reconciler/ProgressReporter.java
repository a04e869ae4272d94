package io.mergeq.codehost.reconciler;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.reconciler.PullRequestQueue.Phase;
import io.mergeq.codehost.reconciler.PullRequestQueue.Progress;
import io.mergeq.core.model.ChangeId;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the statuses of queued pull requests current. An update costs one write, and no read of the host. Thread-safe. */
final class ProgressReporter {
    private static final long ESTIMATE_STEP_S = 300;
    private static final int MAX_HOURS_WITHOUT_DATE = 12;
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("HH:mm 'UTC'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** After this many writes, a change that alternates between building and waiting shows {@link #GENERAL_SUMMARY}. */
    private static final int MAX_DETAILED_WRITE_COUNT = 4;

    private static final String GENERAL_SUMMARY = "It is being built or waits for its turn.";

    /** A pause or an outage changes every status at once. */
    private static final int MAX_WRITES_PER_REFRESH = 20;

    private final CodeHost host;
    private final PullRequestQueue queue;
    private final StatusReporter reporter;
    private final Map<ChangeId, Shown> shownById = new ConcurrentHashMap<>();

    /** The latest status of a change, which {@code pullRequest} holds. Its estimate is renewed at {@code expirationTime}. */
    private record Shown(
            PullRequest pullRequest, String summary, Instant firstWriteTime, Instant expirationTime, int writeCount) {}

    ProgressReporter(CodeHost host, PullRequestQueue queue, StatusReporter reporter) {
        this.host = host;
        this.queue = queue;
        this.reporter = reporter;
    }

    /** Shows the progress of the change {@code id}, unless {@code pullRequest} shows what this reporter wrote last. */
    void reportProgress(PullRequest pullRequest, ChangeId id) {
        reporter.runExclusively(pullRequest.number(), () -> {
            Shown shown = shownById.get(id);
            if (shown != null && Objects.equals(shown.pullRequest().status(), pullRequest.status())) {
                return;
            }
            if (shown == null && reporter.showsChange(pullRequest, id) && !host.hasSpareWriteCapacity()) {
                shownById.put(id, new Shown(pullRequest, "", Instant.now(), Instant.MIN, 0));
            } else {
                writeProgress(pullRequest, id);
            }
        });
    }

    boolean hasShownStatuses() {
        return !shownById.isEmpty();
    }

    /** Updates some of the statuses whose cause of waiting has changed or whose estimate has passed. */
    void refreshStatuses() {
        Map<ChangeId, Shown> shownBefore = Map.copyOf(shownById);
        if (shownBefore.isEmpty()) {
            return;
        }
        Map<ChangeId, Progress> progressById = queue.readProgress(shownBefore.keySet());
        shownById.keySet().removeAll(Sets.difference(shownBefore.keySet(), progressById.keySet()));
        List<ChangeId> staleIds = new ArrayList<>(Maps.filterEntries(
                        progressById,
                        entry -> isStale(Objects.requireNonNull(shownBefore.get(entry.getKey())), entry.getValue()))
                .keySet());
        // A write that always fails must not precede the others in every call.
        Collections.shuffle(staleIds);
        for (ChangeId id : Iterables.limit(staleIds, MAX_WRITES_PER_REFRESH)) {
            if (host.hasSpareWriteCapacity()) {
                reporter.runExclusively(getPullRequest(id).number(), () -> writeProgress(getPullRequest(id), id));
            }
        }
    }

    private PullRequest getPullRequest(ChangeId id) {
        return Objects.requireNonNull(shownById.get(id)).pullRequest();
    }

    /** The caller holds the pull request's lock, so the status of a later verdict follows this one. */
    private void writeProgress(PullRequest pullRequest, ChangeId id) {
        Progress progress = queue.readProgress(Set.of(id)).get(id);
        if (progress == null) {
            return;
        }
        Instant now = Instant.now();
        Shown previous = shownById.getOrDefault(id, new Shown(pullRequest, "", now, now, 0));
        String summary = chooseSummary(previous, progress);
        Optional<Instant> estimate = queue.estimateLandTime(id).map(ProgressReporter::roundEstimate);
        CommitStatus status = reporter.reportPending(
                pullRequest,
                id,
                "Queued"
                        + estimate.map(time -> ", expected to land by " + formatEstimate(time, now))
                                .orElse("") + ". " + summary + " " + progress.action());
        // The interval between renewals doubles, which bounds the writes for a change that is always late.
        Instant minExpirationTime = now.plus(Duration.between(previous.firstWriteTime(), now));
        shownById.put(
                id,
                new Shown(
                        pullRequest.withStatus(pullRequest.headCommit(), status),
                        summary,
                        previous.firstWriteTime(),
                        estimate.map(time -> Comparators.max(time, minExpirationTime))
                                .orElse(Instant.MAX),
                        previous.writeCount() + 1));
    }

    private static boolean isStale(Shown shown, Progress progress) {
        return progress.phase() != Phase.LANDING
                && (!chooseSummary(shown, progress).equals(shown.summary())
                        || Instant.now().isAfter(shown.expirationTime()));
    }

    private static String chooseSummary(Shown shown, Progress progress) {
        return progress.phase() == Phase.ADVANCING
                        && shown.writeCount() >= MAX_DETAILED_WRITE_COUNT
                        && !progress.summary().equals(shown.summary())
                ? GENERAL_SUMMARY
                : progress.summary();
    }

    /** A freeze can postpone a landing by days. */
    private static String formatEstimate(Instant time, Instant now) {
        return (Duration.between(now, time).toHours() < MAX_HOURS_WITHOUT_DATE
                        ? ""
                        : LocalDate.ofInstant(time, ZoneOffset.UTC) + " ")
                + TIME_FORMAT.format(time);
    }

    /** Rounds up, so that a small change of the estimate causes no write. */
    private static Instant roundEstimate(Instant time) {
        return Instant.ofEpochSecond((time.getEpochSecond() / ESTIMATE_STEP_S + 1) * ESTIMATE_STEP_S);
    }
}
