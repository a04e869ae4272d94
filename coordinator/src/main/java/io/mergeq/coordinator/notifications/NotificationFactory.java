package io.mergeq.coordinator.notifications;

import io.mergeq.api.ApiJson;
import io.mergeq.api.Hold;
import io.mergeq.config.NotificationType;
import io.mergeq.config.ReceiverConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.ProblemReport;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RecordedProblem;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Converts events and problems to notifications. An id has a number and a time, because a restore reuses the numbers that it discards.
 *
 * @param lineage distinguishes the ids of clusters that share a receiver
 */
record NotificationFactory(QueueService service, String lineage, URI pageUrl, RoutineHolds routineHolds) {
    private static final int MAX_TITLE_LENGTH = 150;

    NotificationFactory(QueueService service, String lineage, URI pageUrl) {
        this(
                service,
                lineage,
                pageUrl,
                new RoutineHolds(service, id -> readChange(service, id).parent()));
    }

    /** Returns the notification of {@code logged}, if it has one and the filters of {@code receiver} accept it. It may wait for a quorum. */
    Optional<Notification> findNotification(LoggedEvent logged, ReceiverConfig receiver) {
        QueueEvent event = logged.event();
        String queue = logged.queue().value();
        if (event instanceof QueueEvent.ChangeResolved resolved
                && resolved.outcome().verdict() instanceof Verdict.Failed failed
                && receiver.acceptsEvent(NotificationType.CHANGE_FAILED, queue)) {
            return Optional.of(describeFailure(logged, resolved.outcome().spec(), failed));
        } else if (event instanceof MainlineEvent.ChangeHeld held
                && receiver.acceptsEvent(NotificationType.CHANGE_HELD, queue)
                && !routineHolds.isRoutine(logged)) {
            return Optional.of(describeHold(logged, held));
        } else if (event instanceof MainlineEvent.MainlineBroken broken
                && receiver.acceptsEvent(NotificationType.MAINLINE_BROKEN, queue)) {
            return Optional.of(describeBreakage(logged, broken.breakage()));
        } else if (event instanceof MainlineEvent.MainlineRecovered recovered
                && receiver.acceptsEvent(NotificationType.MAINLINE_RECOVERED, queue)) {
            return Optional.of(
                    describeEvent(logged, NotificationType.MAINLINE_RECOVERED, "The mainline has recovered", "")
                            .putField("build", recovered.build().toString()));
        }
        return Optional.empty();
    }

    Optional<Notification> findNotification(RecordedProblem problem, ReceiverConfig receiver) {
        ProblemReport report = problem.report();
        if (!receiver.acceptsEvent(NotificationType.PROBLEM_BEGAN, report.queue())) {
            return Optional.empty();
        }
        return Optional.of(new Notification(
                        "problem-%s-%d-%d".formatted(lineage, problem.number(), report.sinceMs()),
                        NotificationType.PROBLEM_BEGAN.toString(),
                        report.sinceMs(),
                        formatQueuePrefix(report.queue()) + "The problem " + report.kind() + " began: "
                                + report.message(),
                        pageUrl + "/")
                .putField("queue", report.queue())
                .putField("kind", report.kind())
                .putField("message", report.message()));
    }

    Notification createTestNotification(String receiver, String actor) {
        return new Notification(
                "test-" + UUID.randomUUID(),
                "test",
                System.currentTimeMillis(),
                actor + " sent this test notification from mergeq to the receiver " + receiver,
                pageUrl + "/");
    }

    private Notification describeFailure(LoggedEvent logged, ChangeSpec change, Verdict.Failed failed) {
        return describeChange(logged, NotificationType.CHANGE_FAILED, change, "failed: " + failed.message())
                .putField("reason", ApiJson.formatEnum(failed.reason()))
                .putField("message", failed.message())
                .putField("build", Objects.toString(failed.build(), null))
                .putField("target", failed.target());
    }

    private Notification describeHold(LoggedEvent logged, MainlineEvent.ChangeHeld held) {
        String cause = held.reason() == HoldReason.CONTAINED
                ? "its commits are part of an earlier change"
                : Hold.valueOf(held.reason().name()).getDescription();
        return describeChange(
                        logged,
                        NotificationType.CHANGE_HELD,
                        readChange(service, held.change()),
                        "is held because " + cause)
                .putField("reason", ApiJson.formatEnum(held.reason()))
                .putField("message", cause);
    }

    private Notification describeBreakage(LoggedEvent logged, MainlineBreakage breakage) {
        String summary = "The mainline is broken: build " + breakage.build() + " fails without any change"
                + (breakage.targets().contains(ChangeSpec.ALL_TARGETS)
                        ? ""
                        : " on " + String.join(", ", breakage.targets()));
        return describeEvent(logged, NotificationType.MAINLINE_BROKEN, summary, "")
                .putField("build", breakage.build().toString())
                .putField("commit", breakage.commit());
    }

    private Notification describeChange(
            LoggedEvent logged, NotificationType type, ChangeSpec change, String predicate) {
        String id = change.id().value();
        String title = change.title().isEmpty()
                ? ""
                : " \"" + Notification.truncateText(change.title(), MAX_TITLE_LENGTH) + "\"";
        return describeEvent(
                        logged,
                        type,
                        "Change " + id + title + " by " + change.author() + " " + predicate,
                        "#/changes/" + URLEncoder.encode(id, StandardCharsets.UTF_8))
                .putField("change", id)
                .putField("title", change.title())
                .putField("author", change.author());
    }

    private Notification describeEvent(LoggedEvent logged, NotificationType type, String summary, String fragment) {
        String queue = logged.queue().value();
        return new Notification(
                        "event-%s-%d-%d".formatted(lineage, logged.sequence(), logged.timeMs()),
                        type.toString(),
                        logged.timeMs(),
                        formatQueuePrefix(queue) + summary,
                        pageUrl + "/" + fragment)
                .putField("queue", queue);
    }

    private static ChangeSpec readChange(QueueService service, ChangeId id) {
        return service.readState(view -> Optional.ofNullable(view.getCluster().findQueueOf(id))
                        .map(queue -> queue.findUndecidedChange(id))
                        .map(PendingChange::getSpec))
                .join()
                .orElseGet(() -> {
                    FinalChange change =
                            Objects.requireNonNull(service.getHistory().findChange(id));
                    return change.outcome().spec();
                });
    }

    private static String formatQueuePrefix(@Nullable String queue) {
        return queue == null || queue.equals(QueueName.DEFAULT.value()) ? "" : "[" + queue + "] ";
    }
}
