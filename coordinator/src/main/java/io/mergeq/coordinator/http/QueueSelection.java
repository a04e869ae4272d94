package io.mergeq.coordinator.http;

import io.mergeq.api.QueueNames;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.stream.Stream;

/**
 * The queues that a request selects, and that the user may read.
 *
 * @param name the value of the request's query parameter
 * @param queues in order of their names
 */
record QueueSelection(String name, List<QueueName> queues) {
    /** Returns those of {@link #queues} that still exist. */
    Stream<QueueView> streamQueues(ClusterView cluster) {
        return queues.stream().flatMap(queue -> Stream.ofNullable(cluster.findQueue(queue)));
    }

    static boolean matchesQueue(String name, QueueName queue, QueueSettings settings) {
        QueueName parent = settings.parent();
        return name.equals(QueueNames.ALL)
                || name.equals(queue.value())
                || (parent != null && name.equals(parent.value()));
    }
}
