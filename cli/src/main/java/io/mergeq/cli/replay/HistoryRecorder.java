package io.mergeq.cli.replay;

import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.events.LogEntry;
import io.mergeq.verification.cluster.ClientHistoryEntry;
import io.mergeq.verification.cluster.ClientHistoryEntry.Operation;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the history of a client that has one request in flight for each change. It is thread-safe, and flushes each line so
 * that a killed client leaves a usable file.
 */
public final class HistoryRecorder implements Closeable {
    private final Writer writer;
    private final Clock clock;

    /** Creates a recorder that discards its lines if {@code file} is null. */
    public HistoryRecorder(@Nullable Path file, ClientHistoryEntry.Header header, Clock clock) throws IOException {
        this.writer = file == null ? Writer.nullWriter() : Files.newBufferedWriter(file);
        this.clock = clock;
        writeLine(header);
    }

    /**
     * Runs {@code request} between the request and response lines of {@code changes}, and rethrows its failure.
     *
     * @return the result of {@code request}: the error of each change that was rejected by itself
     */
    Map<String, ApiError> recordBatch(
            Operation operation, List<String> changes, Supplier<Map<String, ApiError>> request) {
        changes.forEach(change -> recordInvocation(operation, change));
        try {
            Map<String, ApiError> errors = request.get();
            changes.forEach(change -> recordResponse(operation, change, errors.get(change)));
            return errors;
        } catch (ApiException e) {
            changes.forEach(change -> recordResponse(operation, change, e.getError()));
            throw e;
        }
    }

    /** Runs {@code request} between its two lines, and rethrows its failure. */
    public void recordRequest(Operation operation, @Nullable String change, Supplier<?> request) {
        recordInvocation(operation, change);
        try {
            recordResponse(operation, change, request.get());
        } catch (ApiException e) {
            recordResponse(operation, change, e.getError());
            throw e;
        }
    }

    void recordVerdict(LogEntry entry) {
        String change = entry.event().findChangeId();
        writeLine(new ClientHistoryEntry(
                ClientHistoryEntry.Type.VERDICT, clock.millis(), null, change, null, entry, null, null));
    }

    @Override
    public synchronized void close() throws IOException {
        writer.close();
    }

    private void recordInvocation(Operation operation, @Nullable String change) {
        writeLine(new ClientHistoryEntry(
                ClientHistoryEntry.Type.REQUEST, clock.millis(), operation, change, null, null, null, null));
    }

    private void recordResponse(Operation operation, @Nullable String change, @Nullable Object response) {
        writeLine(new ClientHistoryEntry(
                ClientHistoryEntry.Type.RESPONSE,
                clock.millis(),
                operation,
                change,
                response instanceof ApiError error ? error : null,
                null,
                response instanceof ChangeDetail detail ? detail.state() : null,
                response instanceof QueueSummary queue ? queue : null));
    }

    private synchronized void writeLine(Object value) {
        try {
            writer.append(ApiJson.formatJson(value)).append('\n').flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
