package io.mergeq.coordinator.landing;

import com.google.common.collect.Range;
import io.mergeq.config.ConfigException;
import io.mergeq.coordinator.landing.FailureIsolation.Blocking;
import io.mergeq.coordinator.landing.FailureIsolation.Evidence;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.Submission;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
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

    private static final String PAUSE_REASON = "landing is paused";

    private static final Logger LOGGER = LoggerFactory.getLogger(Lander.class);

    private final LandingQueue queue;
    private final LandingRepository repository;
    private final MainlineRecorder recorder;
    private final MemberSelector selector;
    private final PrunedCommitCheck prunedCommits;
    private final LandingDiagnosis diagnosis;
    private final InstantSource clock;
    private final Duration minPushInterval;
    private final LandingCheck check;
    private final LandingGuard guard;
    private final Supplier<String> intentIds;
    private final FailureIsolation isolation = new FailureIsolation();

    /** The intent whose push blocks the current step. */
    private final AtomicReference<@Nullable LandingIntent> pushedIntent = new AtomicReference<>();

    private Instant polledAt = Instant.EPOCH;
    /** No landing starts in this interval. Its lower bound ends the delay if the clock steps back. */
    private Range<Instant> landingDelay = Range.closedOpen(Instant.EPOCH, Instant.EPOCH);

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
            LandingCheck check,
            String lineage) {
        this(
                queue,
                new GitLandingRepository(mirror, inspector, options),
                clock,
                options.minPushInterval(),
                check,
                new FenceGuard(queue, mirror, options, lineage),
                () -> UUID.randomUUID().toString());
    }

    public Lander(
            LandingQueue queue,
            LandingRepository repository,
            InstantSource clock,
            Duration minPushInterval,
            LandingCheck check,
            LandingGuard guard,
            Supplier<String> intentIds) {
        this.guard = guard;
        this.queue = queue;
        this.repository = repository;
        this.selector = new MemberSelector(queue, repository);
        this.prunedCommits = new PrunedCommitCheck(queue, repository);
        this.diagnosis = new LandingDiagnosis(queue, repository, isolation);
        this.recorder = new MainlineRecorder(queue, repository, guard);
        this.clock = clock;
        this.minPushInterval = minPushInterval;
        this.check = check;
        this.intentIds = intentIds;
    }

    /** Finishes the open intent, or records a direct push, or opens an intent. */
    public StepResult runStep() {
        LandingState state = queue.readState(LandingState::readState);
        try {
            LandingIntent intent = state.intent();
            return intent != null ? finishIntent(intent, state) : prepareLanding(state);
        } catch (IOException | RuntimeException e) {
            reportRemoteError(state, LandingDiagnosis.describeError(e));
            return StepResult.BACK_OFF;
        }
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
        if (guard.excludePredecessor(state.epoch(), clock) && state.fenceEpoch() != state.epoch()) {
            recorder.recordFence(state);
            return StepResult.CONTINUE;
        }
        requestDueRecheck(state.breakage());
        isolation.retainChanges(id -> queue.readState((view, submissions) -> view.findUndecidedChange(id) != null));
        Instant now = clock.instant();
        if (landingDelay.contains(now) || isWithinPushInterval(now)) {
            return Objects.equals(state.remoteError(), isolation.describeProblem())
                    ? StepResult.WAIT_FOR_EVENT
                    : StepResult.BACK_OFF;
        }
        if (state.changes().isEmpty()
                && state.remoteError() == null
                && Duration.between(polledAt, now).abs().compareTo(check.getIdleFetchInterval()) < 0) {
            return StepResult.WAIT_FOR_EVENT;
        }
        String tip = repository.fetchMainline();
        if (!recorder.isRecorded(state, tip)) {
            recorder.recordTip(state, tip);
            return StepResult.CONTINUE;
        }
        try {
            if (!recorder.synchronizeJobs(state, tip)) {
                return StepResult.CONTINUE;
            }
        } catch (ConfigException e) {
            return beginRepairOfJobs(state, tip, e);
        }
        if (state.changes().isEmpty()) {
            if (prunedCommits.failPrunedChanges(state, tip)) {
                return StepResult.CONTINUE;
            }
            polledAt = now;
            reportRemoteError(state, null);
            return StepResult.WAIT_FOR_EVENT;
        }
        List<Submission> changes = LandingOrder.omitChanges(state.changes(), check.findBlockedChanges(state.changes()));
        if (changes.isEmpty()) {
            delayLanding(POLL_INTERVAL);
            reportRemoteError(state, null);
            return StepResult.WAIT_FOR_EVENT;
        }
        return beginLanding(state, tip, isolation.selectChanges(changes));
    }

    /** Lands only a change that edits the invalid file. It has passed the jobs that were last valid. */
    private StepResult beginRepairOfJobs(LandingState state, String tip, ConfigException error) throws IOException {
        Set<ChangeId> blockedIds = state.changes().isEmpty() ? Set.of() : check.findBlockedChanges(state.changes());
        for (Submission change : state.changes()) {
            if (!blockedIds.contains(change.spec().id())
                    && LandingOrder.isIndependent(change, state.changes())
                    && selector.editsJobs(tip, change)) {
                return beginLanding(state, tip, List.of(change));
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
        return !minPushInterval.isZero()
                && queue.findLatestLandingTime()
                        .filter(time -> Range.closedOpen(time, time.plus(minPushInterval))
                                .contains(now))
                        .isPresent();
    }

    private void delayLanding(Duration delay) {
        Instant now = clock.instant();
        landingDelay = Range.closedOpen(now, now.plus(delay));
    }

    private StepResult beginLanding(LandingState state, String tip, List<Submission> changes) throws GitException {
        long commitTimeS = clock.instant().getEpochSecond();
        List<LandingIntent.Member> members;
        try {
            members = selector.selectMembers(tip, changes, commitTimeS);
        } catch (GitException | RuntimeException | StackOverflowError e) {
            String message = "its commit could not be created: " + LandingDiagnosis.describeError(e);
            List<ChangeId> ids =
                    changes.stream().map(change -> change.spec().id()).toList();
            return handleFailure(state, tip, ids, message, diagnosis.diagnosePreparation(tip, ids, commitTimeS));
        }
        if (!members.isEmpty()) {
            String fence = repository.readFence();
            checkedIntent =
                    new LandingIntent(guard.createIntentId(intentIds.get(), fence), tip, fence, commitTimeS, members);
            queue.executeCommand(new MainlineCommand.BeginLanding(checkedIntent));
        }
        return StepResult.CONTINUE;
    }

    private StepResult handleFailure(
            LandingState state, String tip, List<ChangeId> changes, String message, Evidence evidence) {
        if (isolation.recordFailure(changes, message, evidence, clock.instant())) {
            selector.rejectChange(changes.get(0), tip, FailureReason.PUSH_REJECTED, message);
            return StepResult.RESOLVED;
        }
        if (changes.size() > 1 && evidence == Evidence.DECLINED) {
            return StepResult.CONTINUE;
        }
        reportRemoteError(state, changes.size() == 1 ? isolation.describeProblem() : message);
        return isolation.tryContinueWithOthers(
                        queue.readState(LandingState::readState).changes())
                ? StepResult.CONTINUE
                : StepResult.BACK_OFF;
    }

    private IntentOutcome decideIntent(LandingIntent intent, LandingState state) throws IOException {
        boolean checked = intent.equals(checkedIntent);
        checkedIntent = null;
        if (state.paused()) {
            return repository.abandonIntent(intent, PAUSE_REASON);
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
            return outcome.kind() == IntentOutcome.Kind.LANDED
                    ? outcome
                    : new IntentOutcome(IntentOutcome.Kind.INCONCLUSIVE, outcome.message());
        } finally {
            pushedIntent.set(null);
        }
    }

    private StepResult finishIntent(LandingIntent intent, LandingState state) throws IOException {
        IntentOutcome outcome = decideIntent(intent, state);
        if (!minPushInterval.isZero()) {
            int pushCount = outcome.kind() == IntentOutcome.Kind.LANDED ? 1 : PUSHES_PER_REFUSAL;
            delayLanding(minPushInterval.multipliedBy(pushCount));
        }
        List<ChangeId> changes = intent.getChanges();
        if (outcome.kind() == IntentOutcome.Kind.LANDED) {
            isolation.recordLanding(changes, clock.instant());
            reportRemoteError(state, isolation.describeProblem());
            recorder.recordLanding(state, intent);
            return StepResult.RESOLVED;
        }
        queue.executeCommand(new MainlineCommand.AbandonLanding(intent.id(), outcome.message()));
        if (outcome.kind() == IntentOutcome.Kind.ABANDONED) {
            reportRemoteError(state, isolation.describeProblem());
            return StepResult.CONTINUE;
        }
        StepResult result = handleFailure(
                state, intent.baseCommit(), changes, outcome.message(), diagnosis.diagnosePush(intent, outcome));
        if (result != StepResult.RESOLVED && changes.size() == 1 && state.rulesVersion() >= RulesVersion.V4) {
            ChangeId change = changes.get(0);
            // A change that can land at once gives evidence without a requeue.
            Blocking blocking = result == StepResult.BACK_OFF ? diagnosis.findBlocking(change) : Blocking.NONE;
            if (isolation.tryRequeue(
                    change, outcome.kind() == IntentOutcome.Kind.INCONCLUSIVE, blocking, clock.instant())) {
                queue.executeCommand(new MainlineCommand.RequeueChange(change, intent.baseCommit()));
                return StepResult.RESOLVED;
            }
        }
        return result;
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
            LOGGER.warn("Remote: {}", message == null ? "available again" : message);
            queue.executeCommand(new MainlineCommand.SetRemoteError(message));
        }
    }
}
