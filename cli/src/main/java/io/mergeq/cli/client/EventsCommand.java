package io.mergeq.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.EventPage;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.events.LogEntry;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.TerminalText;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq events}. */
@Command(name = "events", description = "Print the event log, one event per line, each with its cursor.")
public final class EventsCommand implements Callable<Integer> {
    private static final int DEFAULT_EVENT_COUNT = 20;
    private static final int PAGE_SIZE = 1_000;
    private static final Duration POLL_WAIT = Duration.ofSeconds(2);

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "Start after this event; 0 starts with the first. Default: 20 before the latest.")
    private @Nullable Long firstCursor;

    @Option(
            names = {"-f", "--follow"},
            description = "Keep printing new events, through any outage.")
    private boolean follow;

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        QueueClient client = clientOptions.createClient();
        long lastCursor = client.getQueueSummary().eventCursor();
        long cursor = firstCursor == null ? findDefaultCursor(client, lastCursor) : firstCursor;
        OptionChecks.checkRange("--cursor", (double) cursor, 0, (double) lastCursor);
        ReconnectingClient follower = new ReconnectingClient(
                clientOptions::loadConfig, error -> output.getErrorWriter().println(TerminalText.sanitizeText(error)));
        while ((follow || cursor < lastCursor) && !output.getWriter().checkError()) {
            EventPage page = follow
                    ? follower.sendRequest(createPageRequest(cursor))
                    : createPageRequest(cursor).apply(client);
            // Cursors get a new offset in a restore.
            cursor = page.nextCursor() - page.events().size();
            for (LogEntry entry : page.events()) {
                output.getWriter().println(formatEvent(++cursor, entry.toJson()));
            }
        }
        return ExitStatus.SUCCESS;
    }

    private static Function<QueueClient, EventPage> createPageRequest(long cursor) {
        return client -> client.getEvents(cursor, PAGE_SIZE, POLL_WAIT);
    }

    private String formatEvent(long cursor, ObjectNode event) {
        if (output.isJson()) {
            return TerminalText.sanitizeJson(ApiJson.formatJson(event.put("cursor", cursor)));
        }
        EventText text = EventText.fromJson(event);
        return cursor + " " + text.time() + " " + text.type() + " " + text.details();
    }

    private static long findDefaultCursor(QueueClient client, long lastCursor) {
        long cursor = Math.max(0, lastCursor - DEFAULT_EVENT_COUNT);
        try {
            client.getEvents(cursor, 1, Duration.ZERO);
            return cursor;
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.CURSOR_EXPIRED) {
                throw e;
            }
            // The cursors of a restored log start above 0, and this log has fewer events than the default count.
            return 0;
        }
    }
}
