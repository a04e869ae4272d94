package io.mergeq.coordinator.landing;

import com.google.common.collect.Comparators;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Submission;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a failed attempt to land to one change, and keeps that change from delaying independent ones. An isolated change is
 * retried alone, alternately with the others. It is the cause only if the same step succeeds for other content, either in a
 * probe or in a landing that directly follows a retry. If no probe reaches that step, the change is requeued behind its
 * dependents, so that one of them can be that landing. A new leader starts again.
 */
public final class FailureIsolation {
    private static final String PROBLEM_PREFIX = "change ";
    private static final String PROBLEM_INFIX = " cannot land, and is retried until it lands, fails or is cancelled: ";

    /** One failure may be a transient fault. */
    static final int REQUIRED_FAILURE_COUNT = 3;

    /** How long the failures must continue after the first evidence, unless that is a hook's answer to the commits. */
    private static final Duration CONFIRMATION_INTERVAL = Duration.ofSeconds(15);

    /** Bounds how long a requeued change blocks its dependents again before it fails. */
    private static final Duration MAX_CONFIRMATION_INTERVAL = Duration.ofMinutes(5);

    /** Each requeue without a landing multiplies the delay of the next, because in a freeze it only wastes builds. */
    private static final int REQUEUE_BACKOFF_FACTOR = 4;

    /** A requeue ends an urgency, so a brief fault of the remote must not cause it. */
    private static final Duration MIN_URGENT_REQUEUE_DELAY = Duration.ofMinutes(15);

    /** A rate limit may decline one push and accept the next. */
    private static final int LANDINGS_AGAINST_OUTAGE = 3;

    /** What an attempt shows about its changes. */
    enum Evidence {
        /** The remote declined the commits, and accepted a probe. */
        DECLINED,
        /** The commit could not be created, although another one could. */
        UNPREPARED,
        NONE,
        /** There is no evidence, and the message suggests an outage. */
        OUTAGE
    }

    /** Whether a change blocks another that could land without it, and if so whether it is urgent. */
    enum Blocking {
        NONE,
        ORDINARY,
        URGENT
    }

    private static final class Attempts {
        private String message = "";
        private long attemptIndex;
        private int laterLandingCount;
        private int failureCount;
        private Instant firstEvidenceAt = Instant.MAX;
        private Duration confirmationInterval = CONFIRMATION_INTERVAL;
        /** The start of the current series of failures that no probe could explain. */
        private @Nullable Instant inconclusiveSince;
        /** The start of the series for which the change was requeued, until the next landing. */
        private @Nullable Instant requeuedFor;
    }

    private final PushBisection bisection = new PushBisection();
    private final Map<ChangeId, Attempts> isolatedChanges = new LinkedHashMap<>();
    private long attemptCount;
    private boolean followsRetry;
    private Duration requeueDelay = CONFIRMATION_INTERVAL;

    /** Returns the changes of the next attempt. It is empty only if {@code landableChanges} is. */
    List<Submission> selectChanges(List<Submission> landableChanges) {
        List<Submission> others = omitIsolatedChanges(landableChanges);
        Optional<Submission> retry = followsRetry && !others.isEmpty() ? Optional.empty() : findRetry(landableChanges);
        return retry.map(List::of).orElseGet(() -> bisection.selectChanges(others));
    }

    /**
     * Returns whether the latest failure was a retry, and some of {@code landableChanges} can follow it at once. Otherwise the next
     * attempt is a retry again, because the remote may recover during the backoff.
     */
    boolean tryContinueWithOthers(List<Submission> landableChanges) {
        followsRetry &= !omitIsolatedChanges(landableChanges).isEmpty();
        return followsRetry;
    }

    /**
     * Returns whether to requeue {@code change}, whose failure has just been recorded. {@code isInconclusive} tells whether no probe
     * reached the step that failed.
     */
    boolean tryRequeue(ChangeId change, boolean isInconclusive, Blocking blocking, Instant now) {
        Attempts attempts = Objects.requireNonNull(isolatedChanges.get(change));
        if (!isInconclusive || attempts.failureCount > 0) {
            attempts.inconclusiveSince = null;
            return false;
        }
        Instant since = Objects.requireNonNullElse(attempts.inconclusiveSince, now);
        Duration delay =
                blocking == Blocking.URGENT ? Comparators.max(requeueDelay, MIN_URGENT_REQUEUE_DELAY) : requeueDelay;
        boolean isDue =
                blocking != Blocking.NONE && Duration.between(since, now).compareTo(delay) >= 0;
        attempts.inconclusiveSince = isDue ? null : since;
        if (isDue) {
            attempts.requeuedFor = since;
            requeueDelay = requeueDelay.multipliedBy(REQUEUE_BACKOFF_FACTOR);
            followsRetry = false;
        }
        return isDue;
    }

    void recordLanding(List<ChangeId> changes, Instant now) {
        bisection.recordResolution(changes);
        requeueDelay = CONFIRMATION_INTERVAL;
        if (changes.stream().anyMatch(isolatedChanges::containsKey)) {
            // Its failures had another cause, which the other isolated changes may share.
            isolatedChanges.clear();
        }
        for (Attempts attempts : isolatedChanges.values()) {
            if (followsRetry || attempts.requeuedFor != null) {
                attempts.laterLandingCount++;
            }
            if (attempts.requeuedFor != null) {
                // A rate limit that caused this wait would end another one within the same time.
                attempts.confirmationInterval =
                        Comparators.min(Duration.between(attempts.requeuedFor, now), MAX_CONFIRMATION_INTERVAL);
                attempts.requeuedFor = null;
            }
        }
        followsRetry = false;
    }

    /** Records a failed attempt, and returns whether {@code changes} is a single change that is confirmed as the cause. */
    boolean recordFailure(List<ChangeId> changes, String message, Evidence evidence, Instant now) {
        followsRetry = changes.size() == 1 && isolatedChanges.containsKey(changes.get(0));
        if (changes.size() > 1) {
            bisection.recordFailedPush(changes);
            return false;
        }
        bisection.recordResolution(changes);
        if (!followsRetry) {
            // The remote no longer accepts every other change.
            isolatedChanges.values().forEach(attempts -> attempts.laterLandingCount = 0);
        }
        Attempts attempts = isolatedChanges.computeIfAbsent(changes.get(0), id -> new Attempts());
        attempts.message = message;
        attempts.attemptIndex = ++attemptCount;
        boolean isCause = switch (evidence) {
            case DECLINED, UNPREPARED -> true;
            case NONE -> attempts.laterLandingCount > 0;
            case OUTAGE -> attempts.laterLandingCount >= LANDINGS_AGAINST_OUTAGE;
        };
        attempts.failureCount = isCause ? attempts.failureCount + 1 : 0;
        if (attempts.failureCount == 1) {
            attempts.firstEvidenceAt = now;
        }
        return attempts.failureCount >= REQUIRED_FAILURE_COUNT
                && (evidence == Evidence.DECLINED
                        || Duration.between(attempts.firstEvidenceAt, now).compareTo(attempts.confirmationInterval)
                                >= 0);
    }

    /** Returns a number that increases with each failure of a single change. */
    long getAttemptCount() {
        return attemptCount;
    }

    void retainChanges(Predicate<ChangeId> isUndecided) {
        isolatedChanges.keySet().removeIf(isUndecided.negate());
        bisection.retainSuspects(isUndecided);
    }

    /** Returns the isolated change that {@code remoteError} concerns. Without one, the error stops all landing. */
    public static Optional<ChangeId> findIsolatedChange(String remoteError) {
        int endIndex = remoteError.indexOf(PROBLEM_INFIX);
        return remoteError.startsWith(PROBLEM_PREFIX) && endIndex > PROBLEM_PREFIX.length()
                ? Optional.of(new ChangeId(remoteError.substring(PROBLEM_PREFIX.length(), endIndex)))
                : Optional.empty();
    }

    public static String formatProblem(ChangeId change, String message) {
        return PROBLEM_PREFIX + change + PROBLEM_INFIX + message;
    }

    /** Names the change that has been isolated longest, and its latest error. */
    @Nullable
    String describeProblem() {
        return isolatedChanges.entrySet().stream()
                .findFirst()
                .map(entry -> formatProblem(entry.getKey(), entry.getValue().message))
                .orElse(null);
    }

    private List<Submission> omitIsolatedChanges(List<Submission> changes) {
        return LandingOrder.omitChanges(changes, isolatedChanges.keySet());
    }

    /** Finds the isolated change that depends on no other change and was tried longest ago. */
    private Optional<Submission> findRetry(List<Submission> landableChanges) {
        return landableChanges.stream()
                .filter(change -> isolatedChanges.containsKey(change.spec().id()))
                .sorted(Comparator.comparingLong(
                        change -> isolatedChanges.getOrDefault(change.spec().id(), new Attempts()).attemptIndex))
                .filter(change -> LandingOrder.isIndependent(change, landableChanges))
                .findFirst();
    }
}
