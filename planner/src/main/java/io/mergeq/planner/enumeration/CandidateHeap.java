package io.mergeq.planner.enumeration;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The global max-heap that merges the per-head streams. It holds one entry per head, keyed by that head's best unfunded
 * candidate, and re-keys or removes an entry in O(log n). Equal priorities are ordered by ascending sequence.
 */
public final class CandidateHeap<E extends CandidateHeap.Entry> {
    /** An element that knows its handle, and so belongs to at most one heap. */
    public abstract static class Entry {
        private final long sequence;
        private double priority;
        private int handle = -1;

        protected Entry(long sequence) {
            this.sequence = sequence;
        }

        public final double getPriority() {
            return priority;
        }
    }

    private static final int INITIAL_CAPACITY = 64;

    // The heap orders integer handles, so that sifting reads and writes a few dense arrays and no entry.

    /** By heap index. The handles from {@link #size} up to the size of {@link #entries} are free. */
    private int[] handles = new int[INITIAL_CAPACITY];

    private double[] priorities = new double[INITIAL_CAPACITY];

    // By handle.
    private final List<@Nullable E> entries = new ArrayList<>();
    private int[] heapIndexes = new int[INITIAL_CAPACITY];
    private long[] sequences = new long[INITIAL_CAPACITY];

    private int size;
    private long comparisonCount;

    public @Nullable E peekBest() {
        return size == 0 ? null : entries.get(handles[0]);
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
        if (entry.handle < 0) {
            entry.handle = allocateHandle();
            entries.set(entry.handle, element);
            sequences[entry.handle] = entry.sequence;
            heapIndexes[entry.handle] = size++;
        }
        restoreOrder(entry.handle, priority, heapIndexes[entry.handle]);
    }

    public void removeEntry(E element) {
        Entry entry = element;
        int handle = entry.handle;
        if (handle < 0) {
            return;
        }
        entry.handle = -1;
        entries.set(handle, null);
        size--;
        if (heapIndexes[handle] < size) {
            restoreOrder(handles[size], priorities[size], heapIndexes[handle]);
        }
        handles[size] = handle;
    }

    long getComparisonCount() {
        return comparisonCount;
    }

    private int allocateHandle() {
        if (size < entries.size()) {
            return handles[size];
        }
        if (size == handles.length) {
            handles = Arrays.copyOf(handles, 2 * size);
            priorities = Arrays.copyOf(priorities, 2 * size);
            heapIndexes = Arrays.copyOf(heapIndexes, 2 * size);
            sequences = Arrays.copyOf(sequences, 2 * size);
        }
        entries.add(null);
        return size;
    }

    /** Sifts {@code handle} up or down from {@code startIndex}. */
    private void restoreOrder(int handle, double priority, int startIndex) {
        int index = startIndex;
        while (index > 0 && !hasPrecedence((index - 1) / 2, handle, priority)) {
            index = moveHandle((index - 1) / 2, index);
        }
        for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
            if (child + 1 < size) {
                child += hasPrecedence(child + 1, handles[child], priorities[child]) ? 1 : 0;
            }
            if (!hasPrecedence(child, handle, priority)) {
                break;
            }
            index = moveHandle(child, index);
        }
        storeHandle(index, handle, priority);
    }

    /** Returns the index that has become vacant. */
    private int moveHandle(int sourceIndex, int targetIndex) {
        storeHandle(targetIndex, handles[sourceIndex], priorities[sourceIndex]);
        return sourceIndex;
    }

    private void storeHandle(int index, int handle, double priority) {
        handles[index] = handle;
        priorities[index] = priority;
        heapIndexes[handle] = index;
    }

    private boolean hasPrecedence(int index, int otherHandle, double otherPriority) {
        comparisonCount++;
        return priorities[index] == otherPriority
                ? sequences[handles[index]] < sequences[otherHandle]
                : priorities[index] > otherPriority;
    }
}
