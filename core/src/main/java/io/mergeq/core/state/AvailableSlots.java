package io.mergeq.core.state;

import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.SessionLimits;
import java.util.HashMap;
import java.util.Map;

/** Counts the free slots of the sessions that accept builds, for any queue in constant time. */
final class AvailableSlots {
    private final Map<String, Long> countsByUnreachableRepository = new HashMap<>();
    private long totalCount;
    private long countWithoutQueueSupport;

    /** Adds {@code count}, which may be negative, to the free slots of the sessions with {@code limits}. */
    void addSlots(SessionLimits limits, long count) {
        totalCount += count;
        countWithoutQueueSupport += limits.lacksQueueSupport() ? count : 0;
        for (String repository : limits.unreachableRepositories()) {
            countsByUnreachableRepository.merge(repository, count, Long::sum);
            countsByUnreachableRepository.remove(repository, 0L);
        }
    }

    long countSlots(BuildSource source) {
        return totalCount
                - (countWithoutQueueSupport == 0 || source.isDefault() ? 0 : countWithoutQueueSupport)
                - countsByUnreachableRepository.getOrDefault(source.repository(), 0L);
    }
}
