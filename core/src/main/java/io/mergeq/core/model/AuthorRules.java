package io.mergeq.core.model;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a queue treats the changes of particular authors, such as bots.
 *
 * @param lowPriorityAuthors patterns in which {@code *} matches any text, and case is ignored
 * @param maxPendingChanges the most pending changes of one author, or null for no limit
 */
public record AuthorRules(
        List<String> lowPriorityAuthors, @Nullable Integer maxPendingChanges) {
    public static final AuthorRules NONE = new AuthorRules(List.of(), null);

    public AuthorRules {
        lowPriorityAuthors = List.copyOf(lowPriorityAuthors);
    }

    /** Returns whether a pattern matches {@code submitter}, or {@code author}, or the name or the address in {@code NAME <ADDRESS>}. */
    public boolean assignsLowPriority(String author, String submitter) {
        return !lowPriorityAuthors.isEmpty()
                && Stream.concat(
                                Stream.of(submitter, author),
                                Stream.of(author.split("[<>]", -1)).map(String::strip))
                        .anyMatch(name -> lowPriorityAuthors.stream()
                                .anyMatch(pattern -> matchesPattern(
                                        pattern.toLowerCase(Locale.ROOT), name.toLowerCase(Locale.ROOT))));
    }

    private static boolean matchesPattern(String pattern, String name) {
        String[] parts = pattern.split("\\*", -1);
        if (parts.length == 1 || !name.startsWith(parts[0])) {
            return name.equals(pattern);
        }
        int offset = parts[0].length();
        for (int index = 1; index < parts.length - 1; index++) {
            int start = name.indexOf(parts[index], offset);
            if (start < 0) {
                return false;
            }
            offset = start + parts[index].length();
        }
        return name.substring(offset).endsWith(parts[parts.length - 1]);
    }
}
