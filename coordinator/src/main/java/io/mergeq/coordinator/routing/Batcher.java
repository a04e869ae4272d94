package io.mergeq.coordinator.routing;

import io.mergeq.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects items for {@code delayMs} after the first. Only a batch of one item weighs more than {@code maxWeight}. */
public final class Batcher<T> {
    private final EventLoop loop;
    private final long delayMs;
    private final long maxWeight;
    private final Consumer<List<T>> batchConsumer;
    private final List<T> items = new ArrayList<>();
    private EventLoop.@Nullable Timer timer;
    private long totalWeight;

    public Batcher(EventLoop loop, long delayMs, long maxWeight, Consumer<List<T>> batchConsumer) {
        this.loop = loop;
        this.delayMs = delayMs;
        this.maxWeight = maxWeight;
        this.batchConsumer = batchConsumer;
    }

    public void addItem(T item, long weight) {
        if (!items.isEmpty() && totalWeight + weight > maxWeight) {
            flushBatch();
        }
        items.add(item);
        totalWeight += weight;
        if (timer == null) {
            timer = loop.scheduleTask(delayMs, this::flushBatch);
        }
        if (totalWeight >= maxWeight) {
            flushBatch();
        }
    }

    private void flushBatch() {
        Objects.requireNonNull(timer).cancel();
        timer = null;
        List<T> batch = List.copyOf(items);
        items.clear();
        totalWeight = 0;
        batchConsumer.accept(batch);
    }
}
