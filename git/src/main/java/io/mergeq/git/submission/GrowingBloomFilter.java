package io.mergeq.git.submission;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** A Bloom filter whose size follows its content, at 2 to 20 bytes for each value. One thread at a time adds values, and any may read. */
final class GrowingBloomFilter {
    private static final int INITIAL_CAPACITY = 2_000;
    private static final int GROWTH_FACTOR = 8;

    /** The rates of the parts add up. Five of them hold 9 million values. */
    private static final double FALSE_POSITIVE_RATE = 0.0002;

    private final Deque<BloomFilter<CharSequence>> parts = new ConcurrentLinkedDeque<>();
    private long capacity;
    private long freeCount;

    void addValue(String value) {
        if (freeCount == 0) {
            capacity = Math.max(INITIAL_CAPACITY, GROWTH_FACTOR * capacity);
            freeCount = capacity;
            parts.addLast(BloomFilter.create(Funnels.unencodedCharsFunnel(), capacity, FALSE_POSITIVE_RATE));
        }
        parts.getLast().put(value);
        freeCount--;
    }

    boolean mightContain(String value) {
        return parts.stream().anyMatch(part -> part.mightContain(value));
    }
}
