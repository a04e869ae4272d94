package io.mergeq.coordinator.submission;

import io.mergeq.coordinator.QueueService;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.submission.DefaultBranch;
import io.mergeq.git.submission.OtherQueues;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Describes the other queues of a queue's repository, from the read copy of the state. */
public final class OtherQueuesReader {
    private OtherQueuesReader() {}

    public static OtherQueues readOtherQueues(QueueService service) {
        return service.readCopy((queue, submissions) -> describeOtherQueues(queue))
                .join();
    }

    private static OtherQueues describeOtherQueues(QueueView queue) {
        List<QueueView> others = queue.getCluster().getQueues().stream()
                .filter(other -> !other.getName().equals(queue.getName())
                        && other.getMainline().getCommit() != null
                        && other.getSettings()
                                .repository()
                                .equals(queue.getSettings().repository()))
                .toList();
        Optional<DefaultBranch> defaultBranch = others.stream()
                .filter(other -> other.getSettings().usesDefaultRefs()
                        && !queue.getSettings().usesDefaultRefs())
                .findFirst()
                .map(other -> new DefaultBranch(
                        QueueRefs.fromSettings(other.getSettings()), getCommit(other), mayHaveRecords(other)));
        return new OtherQueues(
                defaultBranch,
                others.stream().map(OtherQueuesReader::getCommit).distinct().toList(),
                others.stream().anyMatch(other -> !other.getSettings().usesDefaultRefs() && mayHaveRecords(other)));
    }

    private static String getCommit(QueueView queue) {
        return Objects.requireNonNull(queue.getMainline().getCommit());
    }

    private static boolean mayHaveRecords(QueueView queue) {
        return queue.getMainline().getLastRewrite() != null
                || queue.getCluster().getEpoch() != 0;
    }
}
