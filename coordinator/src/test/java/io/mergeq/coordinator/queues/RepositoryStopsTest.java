package io.mergeq.coordinator.queues;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.QueueName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepositoryStopsTest {
    @Test
    void unfinishedStopDelaysOnlyItsOwnRepository() {
        List<Runnable> tasks = new ArrayList<>();
        RepositoryStops stops = new RepositoryStops(() -> tasks::add);
        QueueName queue = new QueueName("tools");
        stops.addQueueStop("slow", queue, () -> {});
        stops.addAction("slow", () -> {});
        stops.addAction("fast", () -> {});

        tasks.get(1).run();

        assertThat(stops.getCompletion("fast")).isDone();
        assertThat(stops.getCompletion("new")).isDone();
        assertThat(stops.getCompletion("new", queue)).isNotDone();
        tasks.get(0).run();
        assertThat(stops.getCompletion("new", queue)).isDone();
        assertThat(stops.getCompletion("slow")).isNotDone();
        tasks.get(2).run();
        assertThat(stops.getCompletion("slow")).isDone();
    }
}
