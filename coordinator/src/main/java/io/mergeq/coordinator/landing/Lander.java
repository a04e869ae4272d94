package io.mergeq.coordinator.landing;

import io.mergeq.core.MainlineCommand;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.IntentPusher;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.landing.RemoteRefs;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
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
        /** Changes became final, so the caller continues and resets its backoff. */
        RESOLVED,
        WAIT_FOR_EVENT,
        BACK_OFF
    }

    static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    static final Duration RECHECK_INTERVAL = Duration.ofMinutes(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(Lander.class);

    private final LandingQueue queue;
    private final Mirror mirror;
    private final MainlineRecorder recorder;
    private final IntentPusher pusher;
    private final InstantSource clock;
    private final PrefixBisection bisection = new PrefixBisection();

    private Instant polledAt = Instant.EPOCH;
    private Instant recheckAt = Instant.MAX;
    private @Nullable MainlineBreakage knownBreakage;

    public Lander(LandingQueue queue, Mirror mirror, MainlineInspector inspector, InstantSource clock) {
        this.queue = queue;
        this.mirror = mirror;
        this.recorder = new MainlineRecorder(queue, mirror, inspector);
        this.pusher = new IntentPusher(mirror);
        this.clock = clock;
    }

    /** Finishes the open intent, or records a direct push, or opens an intent. */
    public StepResult runStep() {
        LandingState state = queue.readState(LandingState::readState);
        try {
            LandingIntent intent = state.intent();
            return intent != null ? finishIntent(intent, state) : prepareLanding(state);
        } catch (GitException e) {
            reportRemoteError(state, e.getMessage());
            return StepResult.BACK_OFF;
        }
    }

    private StepResult prepareLanding(LandingState state) throws GitException {
        requestDueRecheck(state.breakage());
        Instant now = clock.instant();
        if (state.changes().isEmpty()
                && state.remoteError() == null
                && Duration.between(polledAt, now).abs().compareTo(POLL_INTERVAL) < 0) {
            return StepResult.WAIT_FOR_EVENT;
        }
        String tip = mirror.fetchMainline();
        if (!recorder.isRecorded(state, tip)) {
            recorder.recordTip(state, tip);
        } else if (state.changes().isEmpty()) {
            polledAt = now;
            reportRemoteError(state, null);
            return StepResult.WAIT_FOR_EVENT;
        } else {
            beginLanding(tip, bisection.selectPrefix(state.changes()));
        }
        return StepResult.CONTINUE;
    }

    private void beginLanding(String tip, List<BuildRequest.TreeChange> changes) throws GitException {
        long commitTimeS = clock.instant().getEpochSecond();
        ApplyResult result = new ChangeApplier(mirror).applyChanges(tip, changes, commitTimeS);
        ApplyResult.Failure failure = result.failure();
        // A change that conflicts with an earlier member fails only once that member has landed.
        if (failure != null && result.commits().isEmpty()) {
            rejectChange(failure.change(), tip, failure.reason(), failure.message());
            return;
        }
        List<LandingIntent.Member> members = IntStream.range(0, result.commits().size())
                .mapToObj(index -> new LandingIntent.Member(
                        changes.get(index).id(), result.commits().get(index)))
                .toList();
        String fence = RemoteRefs.readRefs(mirror).fence();
        queue.executeCommand(new MainlineCommand.BeginLanding(
                new LandingIntent(UUID.randomUUID().toString(), tip, fence, commitTimeS, members)));
    }

    private StepResult finishIntent(LandingIntent intent, LandingState state) throws GitException {
        IntentOutcome outcome = state.paused()
                ? pusher.abandonIntent(intent, "landing is paused")
                : pusher.finishIntent(intent, state.changes());
        reportRemoteError(state, outcome.kind() == IntentOutcome.Kind.REMOTE_ERROR ? outcome.message() : null);
        List<ChangeId> changes = intent.getChanges();
        if (outcome.kind() == IntentOutcome.Kind.LANDED) {
            queue.executeCommand(new MainlineCommand.CompleteLanding(intent.id()));
            bisection.recordResolution(changes.size());
            return StepResult.RESOLVED;
        }
        queue.executeCommand(new MainlineCommand.AbandonLanding(intent.id(), outcome.message()));
        if (outcome.kind() == IntentOutcome.Kind.ABANDONED) {
            return StepResult.CONTINUE;
        }
        bisection.recordFailedPush(changes.size());
        if (outcome.kind() == IntentOutcome.Kind.REMOTE_ERROR) {
            return StepResult.BACK_OFF;
        }
        if (changes.size() == 1) {
            if (!bisection.recordDecline(changes.get(0))) {
                return StepResult.BACK_OFF;
            }
            rejectChange(changes.get(0), intent.baseCommit(), FailureReason.PUSH_REJECTED, outcome.message());
            return StepResult.RESOLVED;
        }
        return StepResult.CONTINUE;
    }

    private void rejectChange(ChangeId change, String tip, FailureReason reason, String message) {
        queue.executeCommand(new MainlineCommand.RejectChange(change, tip, reason, message));
        bisection.recordResolution(1);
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
