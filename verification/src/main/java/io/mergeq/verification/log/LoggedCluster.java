package io.mergeq.verification.log;

import io.mergeq.api.PassReuseMode;
import io.mergeq.core.model.QueueName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the checks of all queues share, as the events so far describe it. */
final class LoggedCluster {
    final Map<QueueName, PassReuseMode> passReuseByQueue = new HashMap<>();

    final Set<String> acceptedChangeIds = new HashSet<>();
    final Set<String> usedBuildIds = new HashSet<>();

    /** The builds whose assumptions about other clients' changes the log omits. */
    final Set<String> partialPathIds = new HashSet<>();

    final Map<String, Integer> maxSlotsByQueue = new HashMap<>();
    int budget;
    int chargedSlotCount;
    long eventCount;
    double latestS = Double.NEGATIVE_INFINITY;
    boolean isLogEnded;

    @Nullable
    Violation violation;
}
