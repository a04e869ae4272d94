package io.mergeq.worker.command;

import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file that an error of a build names.
 *
 * @param path absolute, or a suffix of a path in the repository
 * @param lineNumber counted from 1, or 0 if the error names no line
 */
record ErrorLocation(String path, int lineNumber) {
    private static final Pattern POSITION = Pattern.compile(":(\\d{1,9})(:\\d{1,9})?$");

    /** Parses {@code PATH}, {@code PATH:LINE} or {@code PATH:LINE:COLUMN}. */
    static ErrorLocation parseLocation(String text, Path checkoutDirectory) {
        Matcher position = POSITION.matcher(text);
        boolean hasLine = position.find();
        String path = hasLine ? text.substring(0, position.start()) : text;
        String prefix = path.startsWith("./") ? "./" : checkoutDirectory + "/";
        return new ErrorLocation(
                path.startsWith(prefix) ? path.substring(prefix.length()) : path,
                hasLine ? Integer.parseInt(position.group(1)) : 0);
    }

    /** Returns the elements of {@code repositoryPaths} that this location may mean. */
    List<String> findMatches(Collection<String> repositoryPaths) {
        if (path.startsWith("/")) {
            // A tool may work on a copy of the checkout.
            return repositoryPaths.stream()
                    .filter(candidate -> hasSuffix(path, candidate))
                    .max(Comparator.comparingInt(String::length))
                    .stream()
                    .toList();
        }
        return repositoryPaths.contains(path)
                ? List.of(path)
                : repositoryPaths.stream()
                        .filter(candidate -> hasSuffix(candidate, path))
                        .toList();
    }

    private static boolean hasSuffix(String path, String suffix) {
        return path.length() > suffix.length()
                && path.endsWith(suffix)
                && path.charAt(path.length() - suffix.length() - 1) == '/';
    }
}
