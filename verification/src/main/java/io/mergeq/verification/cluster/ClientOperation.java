package io.mergeq.verification.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.simulator.workload.JsonLinesReader;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * A request and its response, or a verdict that a client read from the event log.
 *
 * @param requestMs {@link Long#MIN_VALUE} for a verdict, whose request is not recorded
 */
record ClientOperation(Path file, long requestMs, ClientHistoryEntry response) {
    /** Returns the operations of a history file that have a response. */
    static List<ClientOperation> readHistory(Path file) {
        List<ClientOperation> operations = new ArrayList<>();
        Deque<ClientHistoryEntry> openRequests = new ArrayDeque<>();
        JsonLinesReader.readLines(file, text -> {
            JsonNode json = ApiJson.MAPPER.readTree(text);
            if (json.has("format")) {
                return;
            }
            ClientHistoryEntry entry = ApiJson.MAPPER.treeToValue(json, ClientHistoryEntry.class);
            switch (entry.type()) {
                case REQUEST -> openRequests.add(entry);
                case VERDICT -> operations.add(new ClientOperation(file, Long.MIN_VALUE, entry));
                case RESPONSE -> {
                    ClientHistoryEntry request = openRequests.stream()
                            .filter(open -> open.operation() == entry.operation()
                                    && Objects.equals(open.change(), entry.change()))
                            .findFirst()
                            .orElseThrow(() -> new IllegalArgumentException(
                                    "a response must follow a request with the same operation and change"));
                    openRequests.remove(request);
                    operations.add(new ClientOperation(file, request.timeMs(), entry));
                }
            }
        });
        return operations;
    }

    long getResponseMs() {
        return response.timeMs();
    }

    @Override
    public String toString() {
        Enum<?> name = response.operation() == null ? response.type() : response.operation();
        return "%s%s (%s, time_ms %d)"
                .formatted(
                        ApiJson.formatEnum(name),
                        response.change() == null ? "" : " of " + response.change(),
                        file.getFileName(),
                        response.timeMs());
    }
}
