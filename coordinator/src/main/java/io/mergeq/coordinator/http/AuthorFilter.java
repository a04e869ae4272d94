package io.mergeq.coordinator.http;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Selects the authors that {@code text} names in any case: by name, word of the name, address, or local part of the address. */
record AuthorFilter(String text) implements Predicate<String> {
    private static final Splitter NAME_AND_ADDRESS =
            Splitter.on(CharMatcher.anyOf("<>")).trimResults().omitEmptyStrings();

    @Override
    public boolean test(String author) {
        return NAME_AND_ADDRESS
                .splitToStream(author)
                .flatMap(part ->
                        Stream.concat(Stream.of(part), Splitter.on(' ').splitToStream(part.replaceFirst("@.*", ""))))
                .anyMatch(text::equalsIgnoreCase);
    }
}
