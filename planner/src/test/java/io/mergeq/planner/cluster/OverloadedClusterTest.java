package io.mergeq.planner.cluster;

import static io.mergeq.core.model.Priority.NORMAL;
import static io.mergeq.planner.PlannedCluster.BUILD_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.planner.PlannedCluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OverloadedClusterTest {
    private static final List<String> SMALL_QUEUES =
            IntStream.range(0, 20).mapToObj(index -> "small" + index).toList();

    @Test
    void queueThatExceedsWhatSmallQueuesLeaveFormsGroups() {
        PlannedCluster cluster = createCluster("large0", "large1");

        // In each build duration, the small queues need 80 slots, and each large one 16.
        for (int step = 0; step < 4 * 8; step++) {
            for (String queue : SMALL_QUEUES) {
                cluster.submitChanges(queue, queue + "-" + step + "-", 1, NORMAL);
            }
            cluster.submitChanges("large0", "large0-" + step + "-", 4, NORMAL);
            cluster.submitChanges("large1", "large1-" + step + "-", 4, NORMAL);
            cluster.advanceTime(BUILD_MS / 4);
        }

        assertThat(streamBuilds(cluster, "large0"))
                .anyMatch(build -> build.members().size() > 1);
        assertThat(streamBuilds(cluster, "large1"))
                .anyMatch(build -> build.members().size() > 1);
        assertThat(streamBuilds(cluster, "small"))
                .allMatch(build -> build.members().size() <= 1);
    }

    @Test
    void smallQueuesGetTheirBuildsButNoHedgesBesideBacklog() {
        PlannedCluster cluster = createCluster();
        cluster.addQueues("large");
        cluster.submitChanges("large", "large", 900, NORMAL);
        cluster.advanceTime(BUILD_MS);

        for (int step = 0; step < 4; step++) {
            for (String queue : SMALL_QUEUES) {
                cluster.submitChange(queue, queue + "-" + step, "target", null, NORMAL);
            }
            cluster.advanceTime(BUILD_MS);
        }
        cluster.advanceTime(3 * BUILD_MS / 2);

        assertThat(streamBuilds(cluster, "small")).noneMatch(build -> build.kind() == BuildKind.HEDGE);
        assertThat(SMALL_QUEUES)
                .allMatch(queue -> cluster.findOutcome(queue + "-3").isLanded());
    }

    private static Stream<BuildSpec> streamBuilds(PlannedCluster cluster, String idPrefix) {
        return cluster.listEvents(QueueEvent.BuildFunded.class).stream()
                .map(QueueEvent.BuildFunded::build)
                .filter(build -> build.head().value().startsWith(idPrefix));
    }

    private static PlannedCluster createCluster(String... largeQueues) {
        PlannedCluster cluster = new PlannedCluster(1, 100);
        Stream.concat(SMALL_QUEUES.stream(), Stream.of(largeQueues))
                .forEach(name -> cluster.applyCommand(new Control.SetQueue(
                        new QueueName(name), new QueueSettings(name, "main", 1, Integer.MAX_VALUE, 32), "actor")));
        return cluster;
    }
}
