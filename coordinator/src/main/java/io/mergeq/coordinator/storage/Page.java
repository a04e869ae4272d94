package io.mergeq.coordinator.storage;

import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One page of a list, newest first.
 *
 * @param nextCursor continues the list on any replica; null on the last page
 */
public record Page<T>(List<T> items, @Nullable Long nextCursor) {
    public Page {
        items = List.copyOf(items);
    }

    /** Loads the first {@code limit} of the descending {@code numbers}. A further number implies another page. */
    static <T> Page<T> loadPage(List<Long> numbers, int limit, LongFunction<T> loader) {
        List<T> items = numbers.stream().limit(limit).map(loader::apply).toList();
        return new Page<>(items, numbers.size() > limit ? numbers.get(limit - 1) : null);
    }
}
