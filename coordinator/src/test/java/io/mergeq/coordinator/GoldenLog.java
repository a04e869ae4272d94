package io.mergeq.coordinator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.api.ApiJson;
import io.mergeq.api.mapping.LogEventMapper;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.QueueName;
import io.mergeq.protocol.storage.CommandBatchCodec;
import java.io.IOException;

/**
 * A file of log entries with their results, as compressed JSON Lines. Each line has an {@code entry} in Base64, and the
 * {@code rejections} and public {@code events} that it gave. An empty object starts a new queue.
 */
public final class GoldenLog {
    private QueueStore store = QueueStore.createInMemory();

    /** Applies the entry of {@code line}, and returns that line with this release's results. */
    public ObjectNode replayLine(JsonNode line) throws IOException {
        ObjectNode result = ApiJson.MAPPER.createObjectNode();
        if (line.isEmpty()) {
            store = QueueStore.createInMemory();
            return result;
        }
        result.set("entry", line.get("entry"));
        ArrayNode rejections = result.putArray("rejections");
        ArrayNode events = result.putArray("events");
        for (Transition transition :
                store.applyEntry(CommandBatchCodec.decodeEntry(line.get("entry").binaryValue()), unused -> {})) {
            if (transition.rejection() != null) {
                rejections.add(transition.rejection().reason().name());
            }
            for (QueueEvent event : transition.events()) {
                events.add(ApiJson.MAPPER.readTree(ApiJson.formatJson(
                        LogEventMapper.toLogEntry(transition.timeMs(), QueueName.DEFAULT, event, store.getView()))));
            }
        }
        return result;
    }
}
