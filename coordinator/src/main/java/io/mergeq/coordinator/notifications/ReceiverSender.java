package io.mergeq.coordinator.notifications;

import com.google.common.base.Ticker;
import io.mergeq.config.ReceiverConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.NotificationCursor;
import io.mergeq.core.model.RecordedProblem;
import io.mergeq.core.state.NotificationState;
import io.mergeq.loop.Backoff;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the notifications of one receiver, one at a time: problems first, and then events in their order. The backlog is the
 * event log behind the cursor, so it takes no memory. The cursor is committed only after a delivery, so a failover repeats at most
 * the notifications of one step. One thread runs the steps, and any thread may call {@link #findProblem}.
 */
final class ReceiverSender {
    /** How long a fault lasts before it is a problem. */
    static final Duration PROBLEM_DELAY = Duration.ofSeconds(30);

    private static final Logger LOGGER = LoggerFactory.getLogger(ReceiverSender.class);
    private static final int PAGE_SIZE = 32;
    private static final long STEP_DURATION_MS = 1_000;

    /** A cursor that only passed filtered events is committed this rarely. */
    private static final long IDLE_COMMIT_INTERVAL_MS = 60_000;

    private final QueueService service;
    private final NotificationFactory factory;
    private final DeliveryMetrics metrics;
    private final Ticker ticker;
    private final Backoff backoff = new Backoff(1_000, 60_000);
    private ReceiverConfig receiver;
    private @Nullable WebhookClient client;
    private NotificationCursor cursor;
    private boolean hasUncommittedDelivery;
    private long committedAtMs;
    private long stepStartMs;
    private volatile @Nullable Retry retry;

    private record Retry(long failingSinceMs, long dueAtMs, String cause) {}

    ReceiverSender(ReceiverConfig receiver, NotificationFactory factory, DeliveryMetrics metrics, Ticker ticker) {
        this.service = factory.service();
        this.factory = factory;
        this.metrics = metrics;
        this.ticker = ticker;
        this.receiver = receiver;
        this.cursor = new NotificationCursor(receiver.name(), 0, 0);
        this.committedAtMs = readTimeMs();
    }

    /** {@code state} is a recent linearizable read, or empty while this coordinator does not lead. */
    void runStep(ReceiverConfig currentReceiver, NotificationState state) throws InterruptedException {
        if (!currentReceiver.equals(receiver)) {
            receiver = currentReceiver;
            client = null;
            clearFailure();
        }
        NotificationCursor stored = state.findCursor(receiver.name()).orElse(null);
        if (stored == null) {
            clearFailure();
            return;
        }
        if (!cursor.advanceTo(stored).equals(cursor)) {
            // An operator has discarded the backlog, or another leader has delivered it.
            cursor = cursor.advanceTo(stored);
            clearFailure();
        }
        stepStartMs = readTimeMs();
        try {
            Retry pending = retry;
            if ((pending == null || stepStartMs >= pending.dueAtMs()) && deliverProblems(state) && deliverEvents()) {
                clearFailure();
            }
            commitCursor(stored);
        } catch (RuntimeException e) {
            if (!(e.getCause() instanceof ServiceUnavailableException)) {
                LOGGER.error("Cannot create the notifications of {}", receiver, e);
                recordFailure(new WebhookClient.Failure("an internal error, which the leader's log shows"));
            }
        }
    }

    Optional<String> findProblem() {
        return Optional.ofNullable(retry)
                .filter(pending -> readTimeMs() - pending.failingSinceMs() >= PROBLEM_DELAY.toMillis())
                .map(Retry::cause);
    }

    /** Returns whether no problem remains. */
    private boolean deliverProblems(NotificationState state) throws InterruptedException {
        for (RecordedProblem problem : state.problems()) {
            if (problem.number() > cursor.problemNumber()) {
                if (!deliverNotification(factory.findNotification(problem, receiver))) {
                    return false;
                }
                if (problem.number() > cursor.problemNumber() + 1) {
                    recordGap("problems", problem.number() - cursor.problemNumber() - 1);
                }
                cursor = new NotificationCursor(receiver.name(), cursor.eventSequence(), problem.number());
            }
        }
        return true;
    }

    /** Returns whether no event remains. */
    private boolean deliverEvents() throws InterruptedException {
        HistoryReader history = service.getHistory();
        while (cursor.eventSequence() < history.getLastEventSequence()) {
            try {
                for (LoggedEvent logged : history.readEvents(cursor.eventSequence(), PAGE_SIZE)) {
                    if (!deliverNotification(factory.findNotification(logged, receiver))) {
                        return false;
                    }
                    setEventSequence(logged.sequence());
                }
            } catch (CursorExpiredException e) {
                long lastExpiredSequence = history.getFirstEventSequence() - 1;
                recordGap("events", lastExpiredSequence - cursor.eventSequence());
                setEventSequence(lastExpiredSequence);
            }
        }
        return true;
    }

    /** Returns whether the cursor may pass {@code notification}, which is empty if the filters reject it. */
    private boolean deliverNotification(Optional<Notification> notification) throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        if (notification.isEmpty()) {
            return true;
        }
        metrics.pendingSinceMs = notification.get().getTimeMs();
        if ((hasUncommittedDelivery && readTimeMs() - stepStartMs >= STEP_DURATION_MS)
                || !service.getNodeStatus().isLeader()) {
            return false;
        }
        if (client == null) {
            client = new WebhookClient(receiver);
        }
        Optional<WebhookClient.Failure> failure = client.sendNotification(notification.get());
        if (failure.isPresent()) {
            recordFailure(failure.get());
            return false;
        }
        metrics.delivered.increment();
        hasUncommittedDelivery = true;
        retry = null;
        backoff.resetDelay();
        return true;
    }

    private void commitCursor(NotificationCursor stored) {
        if (hasUncommittedDelivery
                || (!cursor.equals(stored) && readTimeMs() - committedAtMs >= IDLE_COMMIT_INTERVAL_MS)) {
            service.executeCommand(new Command.AdvanceReceiver(cursor)).join();
            hasUncommittedDelivery = false;
            committedAtMs = readTimeMs();
        }
    }

    /** Every status is retried, because receivers also answer a wrong secret or a revoked URL with 400 to 410. */
    private void recordFailure(WebhookClient.Failure failure) {
        Retry previous = retry;
        long nowMs = readTimeMs();
        long delayMs = Math.max(backoff.takeDelayMs(), failure.retryAfter().toMillis());
        String cause = receiver + " fails: " + failure.description();
        if (previous == null) {
            LOGGER.info("The notification {}; retrying in {} ms", cause, delayMs);
        }
        retry = new Retry(previous == null ? nowMs : previous.failingSinceMs(), nowMs + delayMs, cause);
        metrics.failed.increment();
    }

    private void clearFailure() {
        retry = null;
        backoff.resetDelay();
        metrics.pendingSinceMs = Long.MAX_VALUE;
    }

    private void recordGap(String subject, long count) {
        LOGGER.warn("{} {} expired before {} was notified of them", count, subject, receiver);
        metrics.gaps.increment();
    }

    private void setEventSequence(long sequence) {
        cursor = new NotificationCursor(receiver.name(), sequence, cursor.problemNumber());
    }

    private long readTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(ticker.read());
    }
}
