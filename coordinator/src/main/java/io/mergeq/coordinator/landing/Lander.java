package io.mergeq.coordinator.landing;

import com.google.common.collect.Range;
import io.mergeq.config.ConfigException;
import io.mergeq.coordinator.landing.FailureIsolation.Blocking;
import io.mergeq.coordinator.landing.FailureIsolation.Evidence;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.landing.RemoteRefs;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the remote and the queue into agreement, one step at a time. Each step starts from replicated state, and every
 * command and push is a compare-and-swap, so a lander may stop anywhere or run beside another one.
 */
public final class Lander {
    /** What the caller does before the next step. */
    public enum StepResult {
        CONTINUE,
        /** Changes became final or were requeued, so the caller continues and resets its backoff. */
        RESOLVED,
        WAIT_FOR_EVENT,
        BACK_OFF
    }

    static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    static final Duration RECHECK_INTERVAL = Duration.ofMinutes(10);

    /** A refused push is followed by those of the hook check and of the fence. */
    private static final int PUSHES_PER_REFUSAL = 3;

    /** A check is repeated if the preparation of its intent, which runs the target command, takes longer. */
    private static final Duration MAX_CHECK_AGE = Duration.ofSeconds(1);

    private static final String PAUSE_REASON = "landing is paused";

    private static final Logger LOGGER = LoggerFactory.getLogger(Lander.class);

    private final LandingQueue queue;
    private final LandingRepository repository;
    private final MainlineRecorder recorder;
    private final MemberSelector selector;
    private final MemberSeparator separator;

    private final LandingDiagnosis diagnosis;
    private final InstantSource clock;
    private final PushSchedule schedule;
    private final LandingCheck check;
    private final LandingGuard guard;
    private final FenceWriter fences;
    private final FreezeGuard freezes;
    private final FailureIsolation isolation = new FailureIsolation();

    /** The intent whose push blocks the current step. */
    private final AtomicReference<@Nullable LandingIntent> pushedIntent = new AtomicReference<>();

    private final AtomicBoolean isFetchRequested = new AtomicBoolean();
    private volatile boolean fetchesOnlyOnRequest;
    private Instant polledAt = Instant.EPOCH;
    private @Nullable String polledCommit;
    /** No landing starts in this interval. Its lower bound ends the delay if the clock steps back. */
    private Range<Instant> landingDelay = Range.closedOpen(Instant.EPOCH, Instant.EPOCH);

    /** Whether the schedule has an interval for the next intent. */
    private boolean hasReservation;

    /** The intent that the previous step opened, and whose members therefore need no further check. */
    private @Nullable LandingIntent checkedIntent;

    private Instant recheckAt = Instant.MAX;
    private @Nullable MainlineBreakage knownBreakage;

    public Lander(
            LandingQueue queue,
            Mirror mirror,
            MainlineInspector inspector,
            InstantSource clock,
            LandingOptions options,
            PushSchedule schedule,
            LandingCheck check,
            LandingGuard guard) {
        this(
                queue,
                new GitLandingRepository(mirror, inspector, options),
                clock,
                schedule,
                check,
                guard,
                () -> UUID.randomUUID().toString());
    }

    public Lander(
            LandingQueue queue,
            LandingRepository repository,
            InstantSource clock,
            PushSchedule schedule,
            LandingCheck check,
            LandingGuard guard,
            Supplier<String> intentIds) {
        this.guard = guard;
        this.queue = queue;
        this.repository = repository;
        this.separator = new MemberSeparator(queue, repository);
        this.selector = new MemberSelector(queue, repository, new TargetWidening(queue), separator);
        this.diagnosis = new LandingDiagnosis(queue, repository, isolation);
        this.recorder = new MainlineRecorder(queue, repository, guard, intentIds);
        this.clock = clock;
        this.schedule = schedule;
        this.check = check;
        this.freezes = new FreezeGuard(queue);
        this.fences = new FenceWriter(queue, repository, guard, intentIds, () -> recordPushes(1));
    }

    /** Finishes the open intent, or records a direct push, or opens an intent. */
    public StepResult runStep() {
        LandingState state = queue.readState(LandingState::readState);
        try {
            LandingIntent intent = state.intent();
            return intent != null ? finishIntent(intent, state) : prepareLanding(state);
        } catch (IOException | RuntimeException e) {
            reportRemoteError(state, LandingDiagnosis.describeError(e) + describeRemoval(state));
            return StepResult.BACK_OFF;
        }
    }

    /** An intent cannot end without the remote, and its members cannot be cancelled. */
    private static String describeRemoval(LandingState state) {
        return state.intent() == null || state.queue().equals(QueueName.DEFAULT)
                ? ""
                : "; if the repository is gone for good, run 'mergeq queue remove " + state.queue() + " --force'";
    }

    /**
     * Makes the next step fetch the mainline, because a listing shows that it may have moved. From the first call on, the caller watches the
     * remote, and this lander does not poll it while nothing can land. Any thread may call it.
     */
    void requestFetch() {
        fetchesOnlyOnRequest = true;
        isFetchRequested.set(true);
    }

    /** Takes the value of the fence from a listing. Returns whether the next step must replace it. Any thread may call it. */
    boolean observeFence(String fence) {
        return fences.observeFence(fence);
    }

    /**
     * Moves the fence if landing has been paused since the running push began, so that this push fails. Another thread calls
     * it during {@link #runStep}, which records the outcome.
     */
    void abandonPausedPush() throws GitException {
        LandingIntent intent = pushedIntent.get();
        if (intent != null && queue.readState((view, submissions) -> LandingState.isPaused(view, intent))) {
            repository.abandonIntent(intent, PAUSE_REASON);
            pushedIntent.compareAndSet(intent, null);
        }
    }

    private StepResult prepareLanding(LandingState state) throws IOException {
        if (guard.excludePredecessor(state.epoch(), clock)
                && state.fenceEpoch() != state.epoch()
                && state.rollback() == null) {

            recorder.recordFence(state);
            return StepResult.CONTINUE;
        }
        requestDueRecheck(state.breakage());
        isolation.retainChanges(id -> queue.readState((view, submissions) -> view.findUndecidedChange(id) != null));
        hasReservation &= !state.units().isEmpty();
        Instant now = clock.instant();
        if (landingDelay.contains(now) || isWithinPushInterval(now)) {
            return Objects.equals(state.remoteError(), isolation.describeProblem())
                    ? StepResult.WAIT_FOR_EVENT
                    : StepResult.BACK_OFF;
        }
        if (state.rollback() != null) {
            return recorder.resolveRollback(state, now.getEpochSecond()) ? StepResult.CONTINUE : awaitNextPoll(state);
        }
        if (state.units().isEmpty() && state.remoteError() == null && !fences.isDue(state) && !isPollDue(state, now)) {
            return StepResult.WAIT_FOR_EVENT;
        }
        isFetchRequested.set(false);
        // A landing needs a listing for its fence. One that shows the recorded tip makes the fetch unnecessary.
        RemoteRefs listing = state.units().isEmpty() ? null : fences.readRefsIfUnmoved(state);
        String tip = listing != null ? listing.tip() : repository.fetchMainline();
        if (!recorder.isRecorded(state, tip)) {
            // The next step reads the jobs of the new tip, or repeats a refused update.
            isFetchRequested.set(true);
            recorder.followTip(state, tip);
            return StepResult.CONTINUE;
        }
        try {
            if (!recorder.synchronizeJobs(state, tip)) {
                return StepResult.CONTINUE;
            }
        } catch (ConfigException e) {
            return beginRepairOfJobs(state, tip, e);
        }

        if (state.units().isEmpty()) {
            if (fences.advanceFence(state, tip, now.getEpochSecond())) {
                return StepResult.CONTINUE;
            }
            polledAt = now;
            polledCommit = tip;
            reportRemoteError(state, null);
            return StepResult.WAIT_FOR_EVENT;
        }
        Set<ChangeId> blockedIds = check.findBlockedChanges(state.changes());
        if (separator.separateBlockedMembers(state.units(), blockedIds, isolation::isIsolated, now)) {
            return StepResult.RESOLVED;
        }
        List<LandingUnit> units =
                isolation.selectChanges(LandingOrder.omitChanges(state.units(), blockedIds), state.requeues(), now);
        if (units.isEmpty()) {
            return fences.advanceFence(state, tip, now.getEpochSecond()) ? StepResult.CONTINUE : awaitNextPoll(state);
        }
        return beginLanding(state, tip, listing, units);
    }

    private boolean isPollDue(LandingState state, Instant now) {
        boolean isPolled = fetchesOnlyOnRequest && polledCommit != null && polledCommit.equals(state.commit());
        return isFetchRequested.get()
                || (!isPolled && Duration.between(polledAt, now).abs().compareTo(check.getIdleFetchInterval()) >= 0);
    }

    private StepResult awaitNextPoll(LandingState state) {
        delayLanding(POLL_INTERVAL);
        reportRemoteError(state, isolation.describeProblem());
        return StepResult.WAIT_FOR_EVENT;
    }

    /** Lands only a change that edits the invalid file. It has passed the jobs that were last valid. */
    private StepResult beginRepairOfJobs(LandingState state, String tip, ConfigException error) throws IOException {
        Set<ChangeId> blockedIds = state.units().isEmpty() ? Set.of() : check.findBlockedChanges(state.changes());
        for (LandingUnit unit : state.units()) {
            for (Submission change : unit.changes()) {
                ChangeId id = change.spec().id();
                if (!blockedIds.contains(id)
                        && LandingOrder.isIndependent(unit, state.units())
                        && selector.editsJobs(tip, change)) {
                    if (unit.group() == null) {
                        return beginLanding(state, tip, /* listing= */ null, List.of(unit));
                    }
                    separator.separateChanges(List.of(id), "only a repair of the jobs can land, and it edits them");
                    return StepResult.RESOLVED;
                }
            }
        }
        reportRemoteError(
                state,
                "only a repair of this file can land; make it urgent if other changes precede it: "
                        + error.getMessage());
        return StepResult.BACK_OFF;
    }

    /** Unlike {@link #landingDelay}, this covers the last landing of the previous leader. */
    private boolean isWithinPushInterval(Instant now) {
        return !schedule.getInterval().isZero()
                && queue.findLatestLandingTime()
                        .filter(time -> Range.closedOpen(time, time.plus(schedule.getInterval()))
                                .contains(now))
                        .isPresent();
    }

    /** Reserves the time of the next intent in the repository's schedule. Returns false if that time is still to come. */
    private boolean tryReservePush() {
        Duration delay = hasReservation ? Duration.ZERO : schedule.reservePushes(1, clock);
        hasReservation = true;
        if (!delay.isZero()) {
            delayLanding(delay);
        }
        return delay.isZero();
    }

    /** Delays this lander after {@code pushCount} pushes, and the repository's other landers for those that had no reservation. */
    private void recordPushes(int pushCount) {
        if (!schedule.getInterval().isZero()) {
            schedule.reservePushes(pushCount - (hasReservation ? 1 : 0), clock);
            delayLanding(schedule.getInterval().multipliedBy(pushCount));
        }
        hasReservation = false;
    }

    private void delayLanding(Duration delay) {
        Instant now = clock.instant();
        landingDelay = Range.closedOpen(now, now.plus(delay));
    }

    private StepResult beginLanding(
            LandingState state, String tip, @Nullable RemoteRefs listing, List<LandingUnit> candidates)
            throws IOException {
        List<LandingUnit> units = candidates;
        if (!state.freezes().windows().isEmpty()) {
            Instant now = clock.instant();
            units = freezes.selectUnits(state.freezes(), candidates, now);
            if (units.isEmpty()) {
                delayLanding(POLL_INTERVAL);
                reportRemoteError(
                        state,
                        FreezeGuard.describeClockProblem(state.freezes(), now).orElse(isolation.describeProblem()));
                return StepResult.WAIT_FOR_EVENT;
            }
        }
        if (!tryReservePush()) {
            return StepResult.WAIT_FOR_EVENT;
        }
        Instant checkedAt = clock.instant();
        long commitTimeS = checkedAt.getEpochSecond();
        List<LandingIntent.Member> members;
        try {
            members = selector.selectMembers(tip, units, commitTimeS);
        } catch (GitException | RuntimeException | StackOverflowError e) {
            String message = "its commit could not be created: " + LandingDiagnosis.describeError(e);
            Evidence evidence = diagnosis.diagnosePreparation(tip, LandingUnit.listIds(units), commitTimeS, e);
            return handleFailure(state, units, message, evidence, evidence == Evidence.RESOURCE_ERROR, () -> false);
        }
        if (!members.isEmpty()) {
            checkedIntent = fences.createIntent(state, tip, listing, commitTimeS, members)
                    .orElse(null);
            if (checkedIntent == null) {
                // The next fetch may read another replica of the remote than the listing did.
                return StepResult.WAIT_FOR_EVENT;
            }
            if (Duration.between(checkedAt, clock.instant()).abs().compareTo(MAX_CHECK_AGE) > 0
                    && (hasBlockedMember(state, members)
                            || freezes.selectUnits(state.freezes(), units, clock.instant())
                                            .size()
                                    < units.size())) {
                return StepResult.CONTINUE;
            }
            queue.executeCommand(new MainlineCommand.BeginLanding(checkedIntent));
        }
        return StepResult.CONTINUE;
    }

    private boolean hasBlockedMember(LandingState state, List<LandingIntent.Member> members) throws IOException {
        Set<ChangeId> ids = members.stream().map(LandingIntent.Member::change).collect(Collectors.toSet());
        return !check.findBlockedChanges(state.changes().stream()
                        .filter(change -> ids.contains(change.spec().id()))
                        .toList())
                .isEmpty();
    }

    /**
     * @param isInconclusive whether no probe reached the step that failed
     * @param suggestsOutage runs the last probes before a single change fails
     */
    private StepResult handleFailure(
            LandingState state,
            List<LandingUnit> units,
            String message,
            Evidence evidence,
            boolean isInconclusive,
            BooleanSupplier suggestsOutage) {
        LandingUnit unit = units.get(0);
        String tip = Objects.requireNonNull(state.commit());
        if (isolation.recordFailure(LandingUnit.listIds(units), message, evidence, clock.instant())
                && (unit.group() != null
                        || !isolation.tryPostponeVerdict(unit.getId(), suggestsOutage, clock.instant()))) {
            if (unit.group() == null) {
                selector.rejectChange(unit.getId(), tip, FailureReason.PUSH_REJECTED, message);
            } else {
                separator.separateFailedMembers(unit, state.intent(), message);
            }
            return StepResult.RESOLVED;
        }
        if (units.size() > 1 && evidence == Evidence.DECLINED) {
            return StepResult.CONTINUE;
        }
        reportRemoteError(state, units.size() == 1 ? isolation.describeProblem() : message);
        LandingState nextState = queue.readState(LandingState::readState);
        boolean hasOthers = isolation.tryContinueWithOthers(nextState.units(), nextState.requeues(), clock.instant());
        if (units.size() == 1
                && isolation.tryRequeue(unit.getId(), isInconclusive, findBlocking(unit, hasOthers), clock.instant())) {
            if (unit.group() == null) {
                queue.executeCommand(new MainlineCommand.RequeueChange(unit.getId(), tip));
            } else {
                separator.separateFailedMembers(unit, null, message);
            }
            return StepResult.RESOLVED;
        }
        return hasOthers ? StepResult.CONTINUE : StepResult.BACK_OFF;
    }

    /** The members of a group block each other. For a single change, another that can land at once gives evidence without a requeue. */
    private Blocking findBlocking(LandingUnit unit, boolean hasOthers) {
        if (unit.group() != null) {
            return Blocking.ORDINARY;
        }
        return hasOthers ? Blocking.NONE : diagnosis.findBlocking(unit.getId());
    }

    private IntentOutcome decideIntent(LandingIntent intent, LandingState state) throws IOException {
        boolean checked = intent.equals(checkedIntent);
        checkedIntent = null;
        if (state.paused()) {
            return repository.abandonIntent(intent, PAUSE_REASON);
        }
        if (state.checks().isStale(repository.getCiChecks())) {
            return repository.abandonIntent(intent, "the required checks have changed");
        }
        // Git skips the compare-and-swap of a fence that already has the new value. If an intent were pushed twice, the
        // later push could therefore restore commits that an operator has removed.
        if (!checked) {
            return repository.abandonIntent(intent, "an earlier attempt may still be running");
        }
        pushedIntent.set(intent);
        try {
            return repository.finishIntent(intent, state.changes());
        } catch (RuntimeException | StackOverflowError e) {
            // Unlike an error of the remote, it would recur for the same members.
            IntentOutcome outcome = repository.abandonIntent(intent, LandingDiagnosis.describeError(e));
            return outcome.hasTakenEffect()
                    ? outcome
                    : new IntentOutcome(IntentOutcome.Kind.INCONCLUSIVE, outcome.message());
        } finally {
            pushedIntent.set(null);
        }
    }

    private StepResult finishIntent(LandingIntent intent, LandingState state) throws IOException {
        Instant startedAt = clock.instant();
        IntentOutcome outcome = decideIntent(intent, state);
        recordPushes(outcome.kind() == IntentOutcome.Kind.LANDED ? 1 : PUSHES_PER_REFUSAL);
        List<ChangeId> changes = LandingUnit.listIds(state.units());
        if (outcome.hasTakenEffect()) {
            Instant landedAt = clock.instant();
            freezes.recordPush(startedAt, landedAt);
            isolation.recordLanding(changes, landedAt);
            reportRemoteError(state, isolation.describeProblem());
            recorder.recordLanding(state, intent, outcome.kind() == IntentOutcome.Kind.LOST);
            fences.recordLanding(intent);
            return StepResult.RESOLVED;
        }
        fences.recordAbandonment(intent);
        queue.executeCommand(new MainlineCommand.AbandonLanding(intent.id(), outcome.message()));
        if (outcome.kind() == IntentOutcome.Kind.ABANDONED) {
            reportRemoteError(state, isolation.describeProblem());
            return StepResult.CONTINUE;
        }
        Evidence evidence = diagnosis.diagnosePush(intent, changes, outcome);
        boolean isInconclusive =
                outcome.kind() == IntentOutcome.Kind.INCONCLUSIVE || evidence == Evidence.RESOURCE_ERROR;
        return handleFailure(
                state,
                state.units(),
                outcome.message(),
                evidence,
                isInconclusive,
                () -> !isInconclusive && diagnosis.suggestsScannerOutage(intent));
    }

    private void requestDueRecheck(@Nullable MainlineBreakage breakage) {
        if (!Objects.equals(breakage, knownBreakage)) {
            knownBreakage = breakage;
            recheckAt = breakage == null ? Instant.MAX : clock.instant().plus(RECHECK_INTERVAL);
        } else if (clock.instant().isAfter(recheckAt)) {
            queue.executeCommand(new MainlineCommand.RecheckMainline());
            recheckAt = clock.instant().plus(RECHECK_INTERVAL);
        }
    }

    private void reportRemoteError(LandingState state, @Nullable String message) {
        if (!Objects.equals(state.remoteError(), message)
                && !Thread.currentThread().isInterrupted()) {
            LOGGER.warn(
                    "Remote{}: {}",
                    state.queue().equals(QueueName.DEFAULT) ? "" : " of queue " + state.queue(),
                    message == null ? "available again" : message);
            queue.executeCommand(new MainlineCommand.SetRemoteError(message));
        }
    }
}
