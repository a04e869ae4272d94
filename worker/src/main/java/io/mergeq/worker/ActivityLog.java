package io.mergeq.worker;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.SessionId;
import io.mergeq.loop.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Locale;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a worker's activity as JSON Lines, in the format that {@code docs/reference/formats.md} describes. A record that cannot be
 * written is dropped, and leaves a gap in {@code sequence}.
 */
final class ActivityLog implements ActivityRecorder, Closeable {
    static final String FILE_NAME = "activity.jsonl";
    private static final String FORMAT = "mergeq-activity/1";
    private static final long MAX_FILE_BYTES = 32 << 20;
    private static final int ROTATED_FILE_COUNT = 7;
    private static final int ORIGIN_SAMPLE_COUNT = 5;
    private static final Logger LOGGER = LoggerFactory.getLogger(ActivityLog.class);

    private final RotatingFile file;
    private final EventLoop loop;

    /** The wall-clock time at the loop's time 0. It is read once, so that a pause cannot shift a recorded deadline. */
    private final long originMs;

    private long nextSequence;
    private boolean lastWriteFailed;

    ActivityLog(Path dataDirectory, Clock wallClock, EventLoop loop) {
        this.file = new RotatingFile(dataDirectory.resolve(FILE_NAME), MAX_FILE_BYTES, ROTATED_FILE_COUNT);
        this.loop = loop;
        // A pause between the two reads of a sample can only lower it.
        this.originMs = LongStream.generate(() -> wallClock.millis() - loop.getNowMs())
                .limit(ORIGIN_SAMPLE_COUNT)
                .max()
                .orElseThrow();
    }

    void recordWorkerStart(String workerName, int slotCount) {
        writeRecord(createRecord("worker_started").put("worker", workerName).put("slots", slotCount));
    }

    @Override
    public void recordBuildStart(SessionId session, BuildRequest request, long deadlineMs) {
        boolean isCheck = request.kind() == BuildKind.MAINLINE_CHECK;
        ObjectNode record = createLeaseRecord("build_started", session, deadlineMs)
                .put("build", request.id().toString())
                .put("head", (isCheck ? ChangeId.MAINLINE : request.head().id()).value())
                .put("kind", formatEnum(request.kind()))
                .put("ordinal", request.ordinal());
        ArrayNode tree = record.putArray("tree");
        if (!isCheck) {
            request.changes().forEach(change -> tree.add(change.id().value()));
        }
        writeRecord(record);
    }

    @Override
    public void recordBuildStop(SessionId session, BuildId build, BuildReport report) {
        // Only a cancellation that the worker itself decides has a message. The queue records it as lost.
        boolean cancelledByWorker =
                report.result() == BuildResult.CANCELLED && !report.message().isEmpty();
        ObjectNode record = createRecord("build_stopped")
                .put("session", session.value())
                .put("build", build.toString())
                .put("result", formatEnum(cancelledByWorker ? BuildResult.LOST : report.result()));
        report.failedTargets().forEach(record.putArray("failed_targets")::add);
        writeRecord(record);
    }

    @Override
    public void recordLeaseExtension(SessionId session, long deadlineMs) {
        writeRecord(createLeaseRecord("lease_extended", session, deadlineMs));
    }

    @Override
    public void recordSessionEnd(SessionId session, String reason) {
        writeRecord(
                createRecord("session_ending").put("session", session.value()).put("reason", reason));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private ObjectNode createLeaseRecord(String type, SessionId session, long deadlineMs) {
        return createRecord(type).put("session", session.value()).put("lease_deadline_ms", originMs + deadlineMs);
    }

    private ObjectNode createRecord(String type) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("format", FORMAT)
                .put("sequence", nextSequence++)
                .put("time_ms", originMs + loop.getNowMs())
                .put("type", type);
    }

    private void writeRecord(ObjectNode record) {
        try {
            file.appendLine(record.toString());
            lastWriteFailed = false;
        } catch (IOException e) {
            if (!lastWriteFailed) {
                LOGGER.warn("Dropping records of {} until a write succeeds: {}", FILE_NAME, e.toString());
            }
            lastWriteFailed = true;
        }
    }

    private static String formatEnum(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
