package io.mergeq.coordinator.submission;

import com.google.common.collect.Lists;
import io.mergeq.api.ApiLimits;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the changes of one request among log entries. A command costs the state thread about a microsecond for each target of its
 * changes, and other queues are served only between entries.
 */
public final class ChangeBatches {
    private static final int MAX_TARGET_COUNT = 200_000;

    /** So few changes are not worth a read. */
    private static final int MAX_UNDIVIDED_COUNT = 10;

    private ChangeBatches() {}

    /** Like {@link #divideChanges(QueueView, List)}, with a read that blocks. */
    public static List<List<ChangeId>> divideChanges(QueueService service, List<ChangeId> ids) {
        return ids.size() <= MAX_UNDIVIDED_COUNT
                ? Lists.partition(List.copyOf(ids), MAX_UNDIVIDED_COUNT)
                : service.readState(queue -> divideChanges(queue, ids)).join();
    }

    /** Returns consecutive parts of {@code ids}, none of them empty. */
    public static List<List<ChangeId>> divideChanges(QueueView queue, List<ChangeId> ids) {
        List<List<ChangeId>> batches = new ArrayList<>();
        int start = 0;
        long targetCount = 0;
        for (int end = 1; end <= ids.size(); end++) {
            PendingChange change = queue.findUndecidedChange(ids.get(end - 1));
            targetCount += change == null ? 0 : change.getSpec().targets().size();
            if (end == ids.size() || end - start == ApiLimits.MAX_BATCH_SIZE || targetCount >= MAX_TARGET_COUNT) {
                batches.add(List.copyOf(ids.subList(start, end)));
                start = end;
                targetCount = 0;
            }
        }
        return batches;
    }
}
