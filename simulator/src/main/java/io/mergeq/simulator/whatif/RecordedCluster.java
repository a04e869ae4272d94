package io.mergeq.simulator.whatif;

import io.mergeq.core.model.PassReuse;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.planner.Policy;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a replay needs of the cluster, besides its changes. Times are on the cluster's clock.
 *
 * @param workerSlotCounts the slots of each worker that is connected now
 * @param slotTimeMs that of the builds that ended in the period, as far as their events are retained
 * @param cancelDelayMs how long a cancelled build held its slot on average
 * @param mainlineCheckMs the mean duration of a passed check of the mainline, or null if none is known
 * @param budgetsByTimeMs each budget from the time at which it was set. The first key is 0
 * @param controls in ascending order of time
 */
public record RecordedCluster(
        Policy policy,
        List<Integer> workerSlotCounts,
        long slotTimeMs,
        long cancelDelayMs,
        @Nullable Long mainlineCheckMs,
        NavigableMap<Long, Integer> budgetsByTimeMs,
        Map<String, QueueLimits> limitsByQueue,
        List<TimedControl> controls) {
    /** The current settings of a queue that affect its builds. */
    public record QueueLimits(int weight, int maxSlots, int maxGroupSize, PassReuse passReuse) {
        public static QueueLimits of(QueueSettings settings) {
            return new QueueLimits(
                    settings.weight(),
                    settings.maxSlots(),
                    settings.maxGroupSize(),
                    settings.overrides().getPassReuse());
        }
    }

    /** {@code type} and {@code change} are those of a {@link WorkloadControl}. */
    public record TimedControl(
            long timeMs,
            String queue,
            String type,
            @Nullable String change) {}

    int getBudgetAt(long timeMs) {
        return Objects.requireNonNull(budgetsByTimeMs.floorEntry(timeMs)).getValue();
    }
}
