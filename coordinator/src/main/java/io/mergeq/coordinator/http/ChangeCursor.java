package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A position in the list of changes, which holds the pending changes and then the final ones. A move or a hold changes the order of
 * the pending ones, so the cursor identifies those that were listed by the sequence of their acceptance.
 *
 * @param position the history's cursor, or null for its start
 * @param listedBounds the ascending start and exclusive end of each range of sequences that was listed
 */
record ChangeCursor(boolean inHistory, @Nullable Long position, List<Long> listedBounds) {
    static final ChangeCursor HISTORY_START = forHistory(null);

    private static final Pattern FORMAT = Pattern.compile("h[0-9]{0,18}|q(?:\\.[0-9a-z]{1,10})*+");

    static ChangeCursor forHistory(@Nullable Long position) {
        return new ChangeCursor(true, position, List.of());
    }

    /** {@code listedBySequence} says for each pending change whether it was listed. Later sequences were not. */
    static ChangeCursor forPendingChanges(SortedMap<Long, Boolean> listedBySequence) {
        List<Long> bounds = new ArrayList<>();
        listedBySequence.forEach((sequence, isListed) -> {
            if (isListed != (bounds.size() % 2 == 1)) {
                bounds.add(sequence);
            }
        });
        if (bounds.size() % 2 == 1) {
            bounds.add(listedBySequence.lastKey() + 1);
        }
        return new ChangeCursor(false, null, bounds);
    }

    static ChangeCursor parse(@Nullable String givenText) {
        String text = Objects.requireNonNullElse(givenText, "q");
        if (!FORMAT.matcher(text).matches()) {
            throw ApiException.forField("cursor", "must be the next_cursor of an earlier page, got '" + text + "'");
        } else if (text.startsWith("h")) {
            return forHistory(text.length() == 1 ? null : Long.valueOf(text.substring(1)));
        }
        List<Long> bounds = new ArrayList<>();
        String[] fields = text.split("\\.", -1);
        long bound = 0;
        for (int index = 1; index < fields.length; index++) {
            bound += Long.parseLong(fields[index], Character.MAX_RADIX);
            bounds.add(bound);
        }
        return new ChangeCursor(false, null, bounds);
    }

    boolean isListed(long sequence) {
        int index = Collections.binarySearch(listedBounds, sequence);
        return (index >= 0 ? index + 1 : -index - 1) % 2 == 1;
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(inHistory ? "h" + Objects.toString(position, "") : "q");
        long previousBound = 0;
        for (long bound : listedBounds) {
            text.append('.').append(Long.toString(bound - previousBound, Character.MAX_RADIX));
            previousBound = bound;
        }
        return text.toString();
    }
}
