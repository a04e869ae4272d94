package io.mergeq.api;

import java.util.List;

/** Changes to add to the queue consecutively and in this order. */
public record BatchSubmitRequest(List<SubmitRequest> changes) {
    public BatchSubmitRequest {
        if (changes == null || changes.isEmpty() || changes.size() > ApiLimits.MAX_BATCH_SIZE) {
            throw ApiException.forField("changes", "must have from 1 to " + ApiLimits.MAX_BATCH_SIZE + " elements");
        }
        for (int index = 0; index < changes.size(); index++) {
            if (changes.get(index) == null) {
                throw ApiException.forField("changes[" + index + "]", "is required");
            }
        }
        changes = List.copyOf(changes);
    }
}
