package io.mergeq.core.state;

import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.WorkerSession;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Which queues quarantine each {@linkplain WorkerSession#createWorkerKey worker key}. A quarantine applies to its own queue, whose outage or
 * defects may be the real cause. It applies to the cluster while all queues, or queues of two repositories, have one for the same key.
 */
final class Quarantines {
    private final Map<String, Map<QueueName, String>> repositoriesByKey = new HashMap<>();
    private int queueCount;

    void setQueueCount(int count) {
        queueCount = count;
    }

    void addQuarantine(String workerKey, QueueName queue, String repository) {
        repositoriesByKey.computeIfAbsent(workerKey, unused -> new HashMap<>()).put(queue, repository);
    }

    void removeQuarantine(String workerKey, QueueName queue) {
        repositoriesByKey.computeIfPresent(workerKey, (unused, repositories) -> {
            repositories.remove(queue);
            return repositories.isEmpty() ? null : repositories;
        });
    }

    boolean isEmpty() {
        return repositoriesByKey.isEmpty();
    }

    boolean isClusterWide(String workerKey) {
        Map<QueueName, String> repositories = repositoriesByKey.get(workerKey);
        return repositories != null
                && (repositories.size() == queueCount
                        || Set.copyOf(repositories.values()).size() > 1);
    }
}
