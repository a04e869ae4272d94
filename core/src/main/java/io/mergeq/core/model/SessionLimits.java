package io.mergeq.core.model;

import java.util.List;
import java.util.TreeSet;

/**
 * The queues whose runs a worker cannot take.
 *
 * @param lacksQueueSupport whether the worker's release can build only a {@linkplain BuildSource#isDefault default source}, and no group
 * @param unreachableRepositories the {@link QueueSettings#repository} of each remote from which the worker cannot fetch now
 */
public record SessionLimits(boolean lacksQueueSupport, List<String> unreachableRepositories) {
    public static final SessionLimits NONE = new SessionLimits(false, List.of());

    /** The limits of a worker of release 0.5 or earlier. */
    public static final SessionLimits NO_QUEUE_SUPPORT = new SessionLimits(true, List.of());

    public SessionLimits {
        unreachableRepositories = lacksQueueSupport ? List.of() : List.copyOf(new TreeSet<>(unreachableRepositories));
    }

    /** Returns whether the worker gets new runs of {@code source}. */
    public boolean acceptsSource(BuildSource source) {
        return (!lacksQueueSupport || source.isDefault()) && !unreachableRepositories.contains(source.repository());
    }
}
