package io.mergeq.coordinator.reporting;

import io.mergeq.api.HealthProblem;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.mapping.QueueMapper;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes queues. {@code ownUrl} is that of the cluster's own repository, without credentials. */
public record QueueDescriber(Optional<String> ownUrl, ClusterHealth health) {
    public List<QueueDetail> describeQueues(Stream<QueueView> queues) {
        Set<String> problemQueues = health.listProblems().stream()
                .map(HealthProblem::queue)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        return queues.map(queue -> QueueMapper.toDetail(
                        queue,
                        queue.getSettings().repository().isEmpty()
                                ? ownUrl.orElse(null)
                                : queue.getSettings().repository(),
                        problemQueues.contains(queue.getName().value())))
                .toList();
    }
}
