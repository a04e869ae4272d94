package io.mergeq.planner.enumeration;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The global max-heap that merges the per-head streams. It holds one entry per head, keyed by that head's best unfunded
 * candidate, and re-keys or removes an entry in O(log n). Equal priorities are ordered by ascending sequence.
 */
public final class CandidateHeap<E extends CandidateHeap.Entry> {
    /** An element that knows its index, and so belongs to at most one heap. */
    public abstract static class Entry {
        private final long sequence;
        private double priority;
        private int heapIndex = -1;

        protected Entry(long sequence) {
            this.sequence = sequence;
        }

        public final double getPriority() {
            return priority;
        }
    }

    private final List<E> entries = new ArrayList<>();
    private long comparisonCount;

    public @Nullable E peekBest() {
        return entries.isEmpty() ? null : entries.get(0);
    }

    /** Returns the number of entries whose priority exceeds {@code threshold}, up to {@code limit}, in that much time. */
    public int countAbove(double threshold, int limit) {
        return countSubtreeAbove(0, threshold, limit);
    }

    private int countSubtreeAbove(int index, double threshold, int limit) {
        if (limit <= 0 || index >= entries.size() || entries.get(index).getPriority() <= threshold) {
            return 0;
        }
        int count = 1 + countSubtreeAbove(2 * index + 1, threshold, limit - 1);
        return count + countSubtreeAbove(2 * index + 2, threshold, limit - count);
    }

    /** Inserts or re-keys {@code element}. A priority of negative infinity removes it. */
    public void setPriority(E element, double priority) {
        if (priority == Double.NEGATIVE_INFINITY) {
            removeEntry(element);
            return;
        }
        Entry entry = element;
        entry.priority = priority;
        if (entry.heapIndex < 0) {
            entry.heapIndex = entries.size();
            entries.add(element);
        }
        restoreOrder(element, entry.heapIndex);
    }

    public void removeEntry(E element) {
        Entry entry = element;
        int index = entry.heapIndex;
        if (index < 0) {
            return;
        }
        entry.heapIndex = -1;
        E last = entries.remove(entries.size() - 1);
        if (index < entries.size()) {
            restoreOrder(last, index);
        }
    }

    long getComparisonCount() {
        return comparisonCount;
    }

    /** Sifts {@code element} up or down from {@code startIndex}. */
    private void restoreOrder(E element, int startIndex) {
        int index = startIndex;
        while (index > 0 && hasPrecedence(element, entries.get((index - 1) / 2))) {
            storeEntry(entries.get((index - 1) / 2), index);
            index = (index - 1) / 2;
        }
        for (int child = 2 * index + 1; child < entries.size(); child = 2 * index + 1) {
            if (child + 1 < entries.size() && hasPrecedence(entries.get(child + 1), entries.get(child))) {
                child++;
            }
            if (!hasPrecedence(entries.get(child), element)) {
                break;
            }
            storeEntry(entries.get(child), index);
            index = child;
        }
        storeEntry(element, index);
    }

    private void storeEntry(E element, int index) {
        entries.set(index, element);
        ((Entry) element).heapIndex = index;
    }

    private boolean hasPrecedence(Entry left, Entry right) {
        comparisonCount++;
        return left.priority != right.priority ? left.priority > right.priority : left.sequence < right.sequence;
    }
}
