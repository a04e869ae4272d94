package io.mergeq.planner.enumeration;

import java.util.Arrays;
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

    private static final int INITIAL_CAPACITY = 64;

    private Entry[] entries = new Entry[INITIAL_CAPACITY];

    /** A copy of the entries' priorities, so that a comparison reads no entry unless they are equal. */
    private double[] priorities = new double[INITIAL_CAPACITY];

    private int size;
    private long comparisonCount;

    @SuppressWarnings("unchecked") // Only setPriority adds entries.
    public @Nullable E peekBest() {
        return size == 0 ? null : (E) entries[0];
    }

    /** Returns the number of entries whose priority exceeds {@code threshold}, up to {@code limit}, in that much time. */
    public int countAbove(double threshold, int limit) {
        return countSubtreeAbove(0, threshold, limit);
    }

    private int countSubtreeAbove(int index, double threshold, int limit) {
        if (limit <= 0 || index >= size || priorities[index] <= threshold) {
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
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, 2 * size);
            priorities = Arrays.copyOf(priorities, 2 * size);
        }
        restoreOrder(entry, entry.heapIndex < 0 ? size++ : entry.heapIndex);
    }

    public void removeEntry(E element) {
        Entry entry = element;
        int index = entry.heapIndex;
        if (index < 0) {
            return;
        }
        entry.heapIndex = -1;
        if (index < --size) {
            restoreOrder(entries[size], index);
        }
        Arrays.fill(entries, size, size + 1, null);
    }

    long getComparisonCount() {
        return comparisonCount;
    }

    /** Sifts {@code entry} up or down from {@code startIndex}. */
    private void restoreOrder(Entry entry, int startIndex) {
        double priority = entry.priority;
        int index = startIndex;
        while (index > 0 && !hasPrecedence((index - 1) / 2, priority, entry)) {
            index = moveEntry((index - 1) / 2, index);
        }
        for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
            if (child + 1 < size) {
                child += hasPrecedence(child + 1, priorities[child], entries[child]) ? 1 : 0;
            }
            if (!hasPrecedence(child, priority, entry)) {
                break;
            }
            index = moveEntry(child, index);
        }
        storeEntry(index, priority, entry);
    }

    /** Returns the index that has become vacant. */
    private int moveEntry(int sourceIndex, int targetIndex) {
        storeEntry(targetIndex, priorities[sourceIndex], entries[sourceIndex]);
        return sourceIndex;
    }

    private void storeEntry(int index, double priority, Entry entry) {
        entries[index] = entry;
        priorities[index] = priority;
        entry.heapIndex = index;
    }

    private boolean hasPrecedence(int index, double otherPriority, Entry other) {
        comparisonCount++;
        return priorities[index] == otherPriority
                ? entries[index].sequence < other.sequence
                : priorities[index] > otherPriority;
    }
}
