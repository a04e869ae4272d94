package io.mergeq.coordinator.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TaskGroupTest {
    private final SharedThreads threads = new SharedThreads();
    private final TaskGroup group = threads.createGroup(threads.createStepExecutor());
    private final CountDownLatch release = new CountDownLatch(1);

    @AfterEach
    void stopThreads() {
        release.countDown();
        group.close();
        threads.close();
    }

    @Test
    void leaderTaskWaitsUntilTheNodeLeads() {
        AtomicInteger leaderStepCount = new AtomicInteger();
        AtomicInteger otherStepCount = new AtomicInteger();
        group.setState(/* active= */ true, /* leads= */ false);
        group.repeatAction(TaskGroup.Scope.LEADER, 1, leaderStepCount::incrementAndGet);
        group.repeatAction(TaskGroup.Scope.ANY_NODE, 1, otherStepCount::incrementAndGet);

        await().until(() -> otherStepCount.get() > 10);
        assertThat(leaderStepCount).hasValue(0);

        group.setState(/* active= */ true, /* leads= */ true);
        await().until(() -> leaderStepCount.get() > 0);
    }

    @Test
    void requestDuringAStepCausesAnother() {
        AtomicInteger stepCount = new AtomicInteger();
        group.setState(/* active= */ true, /* leads= */ true);
        TaskGroup.Task task = group.createTask(TaskGroup.Scope.ANY_NODE, () -> {
            stepCount.incrementAndGet();
            awaitRelease();
            return TaskGroup.NO_DELAY_SET;
        });
        task.requestStep(0);
        await().until(() -> stepCount.get() == 1);

        task.requestStep(0);
        release.countDown();

        await().until(() -> stepCount.get() == 2);
    }

    @Test
    void closeInterruptsRunningTasksAndStartsNoOther() {
        AtomicInteger startCount = new AtomicInteger();
        AtomicInteger endCount = new AtomicInteger();
        Executor executor = group.createExecutor(threads.createRequestExecutor(), 2);
        IntStream.range(0, 5)
                .forEach(index -> executor.execute(() -> {
                    startCount.incrementAndGet();
                    awaitRelease();
                    endCount.incrementAndGet();
                }));
        await().until(() -> startCount.get() == 2);

        group.close();

        assertThat(List.of(startCount.get(), endCount.get())).containsExactly(2, 2);
    }

    @Test
    void stalledRepositoriesLeaveAThreadForAnother() {
        AtomicInteger stalledCount = new AtomicInteger();
        for (int repository = 0; repository < 10; repository++) {
            Executor executor = threads.createRequestExecutor();
            IntStream.range(0, 100)
                    .forEach(index -> executor.execute(() -> {
                        stalledCount.incrementAndGet();
                        awaitRelease();
                    }));
        }

        CompletableFuture.runAsync(() -> {}, threads.createRequestExecutor()).join();

        await().until(() -> stalledCount.get() == 10 + SharedThreads.SHARED_THREAD_COUNT);
        release.countDown();
        await().until(() -> stalledCount.get() == 1_000);
    }

    private void awaitRelease() {
        try {
            release.await();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
