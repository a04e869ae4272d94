package io.mergeq.coordinator.notifications;

import com.google.common.collect.Lists;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.ReceiverList;
import io.mergeq.api.ReceiverList.Receiver;
import io.mergeq.api.ReceiverList.ReceiverState;
import io.mergeq.api.ReceiverTestResult;
import io.mergeq.config.NotificationsFile;
import io.mergeq.config.ReceiverConfig;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.NotificationCursor;
import io.mergeq.core.state.NotificationState;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an administrator can do with the receivers, on any coordinator. The methods block, and are thread-safe. */
public final class ReceiverAdministration {
    private static final Pattern CURSOR = Pattern.compile("(\\d{1,18})\\.(\\d{1,18})\\.(\\d{1,18})");

    private final String nodeId;
    private final NotificationsFile file;
    private final NotificationFactory factory;

    ReceiverAdministration(String nodeId, NotificationsFile file, NotificationFactory factory) {
        this.nodeId = nodeId;
        this.file = file;
        this.factory = factory;
    }

    public ReceiverList listReceivers() {
        NotificationsFile.Content content = file.readContent();
        NotificationState state = Notifier.readState(factory.service());
        Stream<Receiver> configured = content.receivers().stream()
                .map(receiver -> new Receiver(
                        receiver.name(),
                        state.findCursor(receiver.name()).isPresent() ? ReceiverState.ACTIVE : ReceiverState.INACTIVE,
                        Lists.transform(receiver.events(), Object::toString),
                        receiver.queues(),
                        receiver.secret().isPresent()));
        Stream<Receiver> missing = state.cursors().stream()
                .map(NotificationCursor::receiver)
                .filter(name -> content.findReceiver(name).isEmpty())
                .map(name -> new Receiver(name, ReceiverState.MISSING, List.of(), List.of(), false));
        return new ReceiverList(
                nodeId,
                Stream.concat(configured, missing).toList(),
                content.error().orElse(null),
                readEpoch() + "." + factory.service().getHistory().getLastEventSequence() + "."
                        + state.lastProblemNumber());
    }

    /** Sends one notification from this coordinator, whatever the receiver's filters and backlog are. */
    public ReceiverTestResult testReceiver(String name, String actor) {
        ReceiverConfig receiver = requireValidFile().findReceiver(name).orElseThrow(() -> createUnknownError(name));
        try {
            Optional<WebhookClient.Failure> failure =
                    new WebhookClient(receiver).sendNotification(factory.createTestNotification(name, actor));
            return new ReceiverTestResult(
                    name,
                    nodeId,
                    failure.map(WebhookClient.Failure::description).orElse(null));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ApiException(ErrorCode.UNAVAILABLE, nodeId + " is stopping");
        }
    }

    /** Returns the command that skips the backlog of {@code name} up to {@link ReceiverList#cursor}, or that removes a receiver which the file lacks. */
    public Command createDiscardCommand(String name, @Nullable String cursor) {
        NotificationState state = Notifier.readState(factory.service());
        if (requireValidFile().findReceiver(name).isPresent()) {
            NotificationCursor end = Notifier.createEndCursor(factory.service(), state, name);
            return new Command.AdvanceReceiver(cursor == null ? end : parseCursor(cursor, end));
        } else if (state.findCursor(name).isPresent()) {
            return new Command.RemoveReceiver(name);
        }
        throw createUnknownError(name);
    }

    /** A restore or a recovery starts another epoch, which reuses the numbers of lost events. */
    private NotificationCursor parseCursor(String text, NotificationCursor end) {
        Matcher matcher = CURSOR.matcher(text);
        if (matcher.matches() && Long.parseLong(matcher.group(1)) == readEpoch()) {
            NotificationCursor cursor = new NotificationCursor(
                    end.receiver(), Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)));
            if (end.advanceTo(cursor).equals(end)) {
                return cursor;
            }
        }
        throw ApiException.forField(
                "cursor", "must be a value of GET /v1/receivers since the last restore, got '" + text + "'");
    }

    private long readEpoch() {
        return factory.service()
                .readState(queue -> queue.getCluster().getEpoch())
                .join();
    }

    private NotificationsFile.Content requireValidFile() {
        NotificationsFile.Content content = file.readContent();
        content.error().ifPresent(error -> {
            throw new ApiException(ErrorCode.INVALID_REQUEST, "on " + nodeId + ", " + error);
        });
        return content;
    }

    private ApiException createUnknownError(String name) {
        return new ApiException(
                ErrorCode.NOT_FOUND, NotificationsFile.FILE_NAME + " of " + nodeId + " has no receiver " + name);
    }
}
