package io.mergeq.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.EventPage;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueSelectionOptions;
import io.mergeq.cli.TerminalText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq events}. */
@Command(name = "events", description = "Print the event log, one event per line, each with its cursor.")
public final class EventsCommand implements Callable<Integer> {
    private static final int DEFAULT_EVENT_COUNT = 20;
    /** The ranges of the log that are searched for the latest events of the selected queues. */
    private static final List<Integer> SEARCH_DEPTHS = List.of(DEFAULT_EVENT_COUNT, 1_000, 20_000);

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
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        QueueClient client = clientOptions.createClient().forQueue(queues.getName());
        long lastCursor = client.getQueueSummary().eventCursor();
        long cursor = firstCursor == null ? findDefaultCursor(client, lastCursor) : firstCursor;
        OptionChecks.checkRange("--cursor", (double) cursor, 0, (double) lastCursor);
        ReconnectingClient follower = new ReconnectingClient(
                clientOptions::loadConfig, error -> output.getErrorWriter().println(TerminalText.sanitizeText(error)));
        while ((follow || cursor < lastCursor) && !output.getWriter().checkError()) {
            EventPage page = follow
                    ? follower.sendRequest(createPageRequest(cursor, POLL_WAIT))
                    : createPageRequest(cursor, Duration.ZERO).apply(client);
            for (int index = 0; index < page.events().size(); index++) {
                output.getWriter()
                        .println(formatEvent(
                                page.getCursor(index), page.events().get(index).toJson()));
            }
            cursor = page.nextCursor();
        }
        return ExitStatus.SUCCESS;
    }

    private Function<QueueClient, EventPage> createPageRequest(long cursor, Duration wait) {
        return client -> client.forQueue(queues.getName()).getEvents(cursor, PAGE_SIZE, wait);
    }

    private String formatEvent(long cursor, ObjectNode event) {
        if (output.isJson()) {
            return TerminalText.sanitizeJson(ApiJson.formatJson(event.put("cursor", cursor)));
        }
        EventText text = EventText.fromJson(event);
        return cursor + " " + text.time() + " " + text.type() + " " + text.details();
    }

    private static long findDefaultCursor(QueueClient client, long lastCursor) {
        List<Long> cursors = List.of();
        for (int depth : SEARCH_DEPTHS) {
            cursors = listCursors(client, Math.max(0, lastCursor - depth), lastCursor);
            if (cursors.size() >= DEFAULT_EVENT_COUNT || depth >= lastCursor) {
                break;
            }
        }
        return cursors.isEmpty() ? lastCursor : cursors.get(Math.max(0, cursors.size() - DEFAULT_EVENT_COUNT)) - 1;
    }

    /** Returns the cursors of the selected events after {@code startCursor}, up to {@code endCursor}. */
    private static List<Long> listCursors(QueueClient client, long startCursor, long endCursor) {
        List<Long> cursors = new ArrayList<>();
        for (long cursor = startCursor; cursor < endCursor; ) {
            EventPage page = readPage(client, cursor);
            IntStream.range(0, page.events().size())
                    .mapToObj(page::getCursor)
                    .filter(each -> each <= endCursor)
                    .forEach(cursors::add);
            cursor = page.nextCursor();
        }
        return cursors;
    }

    private static EventPage readPage(QueueClient client, long cursor) {
        try {
            return client.getEvents(cursor, PAGE_SIZE, Duration.ZERO);
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.CURSOR_EXPIRED) {
                throw e;
            }
            // The cursors of a restored log start above 0, and this log has fewer events than were requested.
            return client.getEvents(0, PAGE_SIZE, Duration.ZERO);
        }
    }
}
