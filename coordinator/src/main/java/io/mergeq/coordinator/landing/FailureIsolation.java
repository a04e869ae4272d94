package io.mergeq.coordinator.landing;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a failed attempt to land to one change, and keeps that change from delaying independent ones. An isolated change is
 * retried alone, alternately with the others. It is the cause only if the same step succeeds for other content, either in a
 * probe or in a landing that directly follows a retry. If no probe reaches that step, the change is requeued behind its
 * dependents, so that one of them can be that landing. The remote may be frozen, so such a dependent is pushed only directly after
 * another refusal of the requeued change. A new leader starts again.
 *
 * <p>A group counts as one change, with the id of its {@link LandingUnit}. The caller separates its members where it would fail or
 * requeue a change.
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

    /** The idle timeout doubles with each retry. By this time it has reached its maximum, so a slow hook has had its chance. */
    private static final Duration MIN_RESOURCE_REQUEUE_DELAY = Duration.ofMinutes(15);

    /** From then on each retry may block the lander for 10 minutes, so retries are spaced by this much while others land. */
    private static final Duration RESOURCE_RETRY_INTERVAL = Duration.ofHours(1);

    /** A hook that declines a whole type of file for this long has a new rule, and no outage of a scanner. */
    private static final Duration MAX_SCANNER_OUTAGE = Duration.ofHours(1);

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
        OUTAGE,
        /** A timeout, a full disk or a missing commit, which no landing of another change turns into evidence. */
        RESOURCE_ERROR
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
        private Instant failedAt = Instant.MIN;
        private int laterLandingCount;
        private int failureCount;
        private Instant firstEvidenceAt = Instant.MAX;
        private Duration confirmationInterval = CONFIRMATION_INTERVAL;
        /** The start of the current series of failures that no probe could explain. */
        private @Nullable Instant inconclusiveSince;
        /** The start of the series for which the change was requeued, until the next landing. */
        private @Nullable Instant requeuedFor;
        /** The start of the current series of resource errors. */
        private @Nullable Instant resourceErrorsSince;

        /** When the verdict was first postponed, because the hook's scanner may be down. */
        private @Nullable Instant postponedSince;

        boolean hasLastingResourceError() {
            return resourceErrorsSince != null
                    && !failedAt.isBefore(resourceErrorsSince.plus(MIN_RESOURCE_REQUEUE_DELAY));
        }
    }

    private final PushBisection bisection = new PushBisection();
    private final Map<ChangeId, Attempts> isolatedChanges = new LinkedHashMap<>();
    /** The groups of the latest selection, by the id of their unit. */
    private final Map<ChangeId, BuildId> groupsById = new HashMap<>();

    private long attemptCount;
    private boolean followsRetry;
    /** The only change of the latest attempt, if that failed. */
    private @Nullable ChangeId refusedChange;

    private Duration requeueDelay = CONFIRMATION_INTERVAL;

    /** Returns the changes of the next attempt. It is empty if all of {@code changes} wait for a requeued change or for a later retry. */
    List<LandingUnit> selectChanges(List<LandingUnit> changes, Requeues requeues, Instant now) {
        forgetFormerGroups(changes);
        requeues.returningIds().forEach(id -> isolatedChanges.computeIfAbsent(id, unused -> new Attempts()));
        List<LandingUnit> landableChanges = findOvertakingCandidates(changes, requeues, now)
                .orElseGet(() -> omitOvertakingChanges(changes, requeues));
        refusedChange = null;
        List<LandingUnit> others = omitIsolatedChanges(landableChanges);
        Optional<LandingUnit> retry =
                followsRetry && !others.isEmpty() ? Optional.empty() : findRetry(landableChanges, requeues, now);
        return retry.map(List::of).orElseGet(() -> bisection.selectChanges(others));
    }

    /**
     * Returns whether the latest failure was a retry, and some of {@code changes} can follow it at once. Otherwise the next
     * attempt is a retry again, because the remote may recover during the backoff.
     */
    boolean tryContinueWithOthers(List<LandingUnit> changes, Requeues requeues, Instant now) {
        followsRetry &= findOvertakingCandidates(changes, requeues, now).isPresent()
                || !omitIsolatedChanges(omitOvertakingChanges(changes, requeues))
                        .isEmpty();
        return followsRetry;
    }

    /**
     * Returns whether to requeue {@code change}, whose failure has just been recorded. {@code isInconclusive} tells whether no probe
     * reached the step that failed.
     */
    boolean tryRequeue(ChangeId change, boolean isInconclusive, Blocking blocking, Instant now) {
        Attempts attempts = Objects.requireNonNull(isolatedChanges.get(change));
        if (attempts.postponedSince == null && (!isInconclusive || attempts.failureCount > 0)) {
            attempts.inconclusiveSince = null;
            return false;
        }
        Instant since = Objects.requireNonNullElse(attempts.inconclusiveSince, now);
        Duration delay =
                blocking == Blocking.URGENT ? Comparators.max(requeueDelay, MIN_URGENT_REQUEUE_DELAY) : requeueDelay;
        boolean isDue = blocking != Blocking.NONE
                && (attempts.resourceErrorsSince == null || attempts.hasLastingResourceError())
                && Duration.between(since, now).compareTo(delay) >= 0;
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
        attempts.failedAt = now;
        attempts.resourceErrorsSince = evidence == Evidence.RESOURCE_ERROR
                ? Objects.requireNonNullElse(attempts.resourceErrorsSince, now)
                : null;
        refusedChange = changes.get(0);
        boolean isCause = switch (evidence) {
            case DECLINED, UNPREPARED -> true;
            case RESOURCE_ERROR -> false;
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

    /** Returns whether the failure of {@code change}, which {@link #recordFailure} has confirmed, waits for the end of a possible outage. */
    boolean tryPostponeVerdict(ChangeId change, BooleanSupplier suggestsOutage, Instant now) {
        Attempts attempts = Objects.requireNonNull(isolatedChanges.get(change));
        Instant since = Objects.requireNonNullElse(attempts.postponedSince, now);
        if (Duration.between(since, now).compareTo(MAX_SCANNER_OUTAGE) >= 0 || !suggestsOutage.getAsBoolean()) {
            return false;
        }
        attempts.postponedSince = since;
        return true;
    }

    boolean isIsolated(ChangeId change) {
        return isolatedChanges.containsKey(change);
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

    /**
     * Returns the changes that may be pushed now, if one of them overtakes a requeued change. A freeze that ends between the two
     * pushes reverses their order, so a change that has been refused too is tried only after the delay of a requeue.
     */
    private Optional<List<LandingUnit>> findOvertakingCandidates(
            List<LandingUnit> changes, Requeues requeues, Instant now) {
        Set<ChangeId> overtakingIds = requeues.overtakingIds();
        if (!followsRetry
                || refusedChange == null
                || !requeues.requeuedIds().contains(refusedChange)
                || overtakingIds.contains(refusedChange)) {
            return Optional.empty();
        }
        List<LandingUnit> candidates = LandingOrder.omitChanges(
                changes.stream()
                        .filter(change -> !requeues.returningIds().contains(change.getId()))
                        .toList(),
                Sets.filter(
                        overtakingIds,
                        id -> isolatedChanges.containsKey(id)
                                && isolatedChanges
                                        .get(id)
                                        .failedAt
                                        .plus(requeueDelay)
                                        .isAfter(now)));
        return Optional.of(candidates)
                .filter(list -> list.stream().anyMatch(change -> overtakingIds.contains(change.getId())));
    }

    /** The failures of a group are no evidence against the member that stood for it. */
    private void forgetFormerGroups(List<LandingUnit> units) {
        Map<ChangeId, BuildId> groups = LandingUnit.indexGroups(units);
        groups.keySet().retainAll(Set.copyOf(LandingUnit.listIds(units)));
        groupsById.forEach((id, group) -> {
            if (!group.equals(groups.get(id))) {
                isolatedChanges.remove(id);
            }
        });
        groupsById.clear();
        groupsById.putAll(groups);
    }

    private static List<LandingUnit> omitOvertakingChanges(List<LandingUnit> changes, Requeues requeues) {
        return LandingOrder.omitChanges(changes, requeues.overtakingIds());
    }

    /** Only the id of a unit counts, as in {@link #findRetry}. A group that was omitted for a later member would never be tried. */
    private List<LandingUnit> omitIsolatedChanges(List<LandingUnit> changes) {
        return LandingOrder.omitChanges(
                changes, Sets.intersection(isolatedChanges.keySet(), Set.copyOf(LandingUnit.listIds(changes))));
    }

    private boolean isDeferred(ChangeId change, Instant now) {
        Attempts attempts = Objects.requireNonNull(isolatedChanges.get(change));
        return attempts.hasLastingResourceError()
                && attempts.laterLandingCount > 0
                && now.isBefore(attempts.failedAt.plus(RESOURCE_RETRY_INTERVAL));
    }

    /** Finds the isolated change that depends on no other change and was tried longest ago. */
    private Optional<LandingUnit> findRetry(List<LandingUnit> landableChanges, Requeues requeues, Instant now) {
        return landableChanges.stream()
                .filter(change -> isolatedChanges.containsKey(change.getId()))
                .filter(change -> requeues.requeuedIds().contains(change.getId()) || !isDeferred(change.getId(), now))
                .sorted(Comparator.comparingLong(
                        change -> isolatedChanges.getOrDefault(change.getId(), new Attempts()).attemptIndex))
                .filter(change -> LandingOrder.isIndependent(change, landableChanges))
                .findFirst();
    }
}
