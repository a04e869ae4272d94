package io.mergeq.testreports;

import java.io.IOException;

/** Counts the use of one limit. */
final class Quota {
    private final long limit;
    private final String unit;
    private long usedAmount;

    Quota(long limit, String unit) {
        this.limit = limit;
        this.unit = unit;
    }

    /** @throws IOException if {@code amount} takes the total above the limit */
    void consumeAmount(long amount) throws IOException {
        if (amount > limit - usedAmount) {
            throw new IOException("exceeds the limit of " + limit + " " + unit);
        }
        usedAmount += amount;
    }

    void resetUsage() {
        usedAmount = 0;
    }
}
