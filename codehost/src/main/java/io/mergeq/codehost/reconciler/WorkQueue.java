package io.mergeq.codehost.reconciler;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The pull requests to read, by due time. Requests for one number are merged, and a number is given to one thread at a time.
 * Thread-safe.
 */
final class WorkQueue {
    /** An item precedes all those of a later constant, however overdue they are. */
    private enum Priority {
        IMMEDIATE,
        BULK,
        DELAYED
    }

    private record Item(Priority priority, long dueAtNs, long number) {}

    private static final Comparator<Item> ORDER = Comparator.comparing(Item::priority)
            .thenComparingLong(Item::dueAtNs)
            .thenComparingLong(Item::number);

    private final int maxBackgroundCount;
    private Runnable listener = () -> {};
    private final Map<Long, Item> itemsByNumber = new HashMap<>();
    private final Set<Long> activeNumbers = new HashSet<>();

    /** The active numbers that were not immediate. */
    private final Set<Long> backgroundNumbers = new HashSet<>();

    /** The items whose numbers are not active. */
    private final NavigableSet<Item> availableItems = new TreeSet<>(ORDER);

    /** At most {@code maxBackgroundCount} numbers that were not immediate are active, so that immediate ones find the host idle. */
    WorkQueue(int maxBackgroundCount) {
        this.maxBackgroundCount = maxBackgroundCount;
    }

    /** Calls {@code newListener}, which must not block, whenever {@link #getDelayMs} may have decreased. */
    synchronized void setListener(Runnable newListener) {
        listener = newListener;
    }

    /** Returns the time until a number is due, or {@link Long#MAX_VALUE} if none can be taken. */
    synchronized long getDelayMs() {
        long delayNs = computeDelayNs();
        return delayNs == Long.MAX_VALUE ? delayNs : LongMath.divide(Math.max(0, delayNs), 1_000_000, RoundingMode.UP);
    }

    /** Makes {@code number} due after {@code delay}, unless it is due earlier. */
    void scheduleNumber(long number, Duration delay) {
        addItem(new Item(
                delay.isZero() ? Priority.IMMEDIATE : Priority.DELAYED, System.nanoTime() + delay.toNanos(), number));
    }

    /** Makes {@code number} due now, but after the immediate numbers. It is for work that comes in large groups. */
    void scheduleBulkNumber(long number) {
        addItem(new Item(Priority.BULK, System.nanoTime(), number));
    }

    synchronized boolean isBulkNumber(long number) {
        Item item = itemsByNumber.get(number);
        return item != null && item.priority() == Priority.BULK;
    }

    private synchronized void addItem(Item item) {
        long number = item.number();
        Item previous = itemsByNumber.get(number);
        if (previous != null) {
            if (ORDER.compare(previous, item) <= 0) {
                return;
            }
            availableItems.remove(previous);
        }
        itemsByNumber.put(number, item);
        if (!activeNumbers.contains(number)) {
            availableItems.add(item);
            listener.run();
        }
    }

    /** Takes up to {@code maxCount} due numbers. The caller must release each. */
    synchronized List<Long> takeNumbers(int maxCount) {
        List<Long> numbers = new ArrayList<>();
        while (numbers.size() < maxCount && computeDelayNs() <= 0) {
            Item item = Objects.requireNonNull(availableItems.pollFirst());
            long number = item.number();
            if (item.priority() != Priority.IMMEDIATE) {
                backgroundNumbers.add(number);
            }
            itemsByNumber.remove(number);
            activeNumbers.add(number);
            numbers.add(number);
        }
        return numbers;
    }

    synchronized void releaseNumber(long number) {
        activeNumbers.remove(number);
        backgroundNumbers.remove(number);
        Item item = itemsByNumber.get(number);
        if (item != null) {
            availableItems.add(item);
        }
        listener.run();
    }

    private long computeDelayNs() {
        return availableItems.isEmpty()
                        || (availableItems.first().priority() != Priority.IMMEDIATE
                                && backgroundNumbers.size() >= maxBackgroundCount)
                ? Long.MAX_VALUE
                : availableItems.first().dueAtNs() - System.nanoTime();
    }
}
