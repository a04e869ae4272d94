package io.mergeq.coordinator.storage;

import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One queue from its addition to its removal. A later queue of the same name has another lifetime, and possibly another repository.
 *
 * @param settings the latest ones
 * @param end null unless the queue has been removed
 */
public record QueueLifetime(
        QueueName name,
        QueueSettings settings,
        QueueStart start,
        @Nullable End end) {
    /**
     * Where the history of a removed queue ends.
     *
     * @param eventSequence that of the removal
     * @param queueIndex follows the {@link FinalChangeSummary#queueIndex} of the queue's last final change
     * @param index follows the {@link FinalChangeSummary#index} of that change, or is 0 if the queue had none
     */
    public record End(long eventSequence, long queueIndex, long index) {}

    public End getEnd() {
        return Objects.requireNonNull(end);
    }
}
