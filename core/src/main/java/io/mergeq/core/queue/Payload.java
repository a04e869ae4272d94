package io.mergeq.core.queue;

import io.mergeq.core.QueueView;
import java.util.List;

/**
 * Input for the build executor, opaque to the queue and unreachable from {@link QueueView}.
 *
 * @param type names the executor and the format version of {@code data}, such as {@code simulation/1}
 * @param references changes whose presence on the mainline the executor needs to know
 */
public record Payload(String type, String data, List<ChangeId> references) {
    public Payload {
        references = List.copyOf(references);
    }
}
