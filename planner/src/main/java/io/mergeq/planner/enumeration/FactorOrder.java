package io.mergeq.planner.enumeration;

import java.util.Arrays;
import java.util.List;

/**
 * The factors of a {@link PathStream}, sorted on demand by the score loss of their first deviation, and then by index.
 *
 * <p>A factor's sort key is the bit pattern of its loss, which orders like the loss because that is not negative, with
 * the index in place of the least significant bits. Sorting such keys needs no conditional branch.
 */
final class FactorOrder {
    /** Most streams use no more than this many factors. Each is selected in one pass; the rest are sorted together. */
    private static final int MAX_SELECTION_COUNT = 8;

    private final long[] keys;
    private final long indexMask;
    private int sortedCount;

    FactorOrder(List<? extends OutcomeStream<?>> factors) {
        keys = new long[factors.size()];
        indexMask = 2L * Integer.highestOneBit(keys.length) - 1;
        for (int index = 0; index < keys.length; index++) {
            keys[index] = (Double.doubleToRawLongBits(factors.get(index).getLoss(1)) & ~indexMask) | index;
        }
    }

    /** Returns the index of the factor at {@code position} in this order. */
    int getFactorIndex(int position) {
        return (int) (getKey(position) & indexMask);
    }

    double getFirstLoss(int position) {
        return Double.longBitsToDouble(getKey(position) & ~indexMask);
    }

    private long getKey(int position) {
        while (sortedCount <= position) {
            if (sortedCount < MAX_SELECTION_COUNT) {
                selectLeastKey();
            } else {
                Arrays.sort(keys, sortedCount, keys.length);
                sortedCount = keys.length;
            }
        }
        return keys[position];
    }

    private void selectLeastKey() {
        long least = keys[sortedCount];
        for (int index = sortedCount + 1; index < keys.length; index++) {
            long difference = keys[index] - least;
            long decrease = difference & (difference >> 63);
            least += decrease;
            keys[index] -= decrease;
        }
        keys[sortedCount++] = least;
    }
}
