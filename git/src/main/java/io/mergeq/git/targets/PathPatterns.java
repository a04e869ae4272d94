package io.mergeq.git.targets;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * A set of path patterns. {@code *} matches any part of one name, and the name {@code **} matches any number of names. A pattern without
 * {@code *} also matches everything below it. Submitted code chooses the patterns, so a match takes at most quadratic time.
 */
final class PathPatterns {
    private final Set<String> literals;
    private final List<String[]> wildcardPatterns;

    private interface ElementTest {
        boolean testElement(int patternIndex, int inputIndex);
    }

    PathPatterns(Collection<String> patterns) {
        literals = patterns.stream().filter(pattern -> !pattern.contains("*")).collect(Collectors.toSet());
        wildcardPatterns = patterns.stream()
                .filter(pattern -> pattern.contains("*"))
                .map(pattern -> pattern.split("/", -1))
                .toList();
    }

    boolean matchesPath(String path) {
        String[] names = path.split("/", -1);
        return containsAncestor(literals, path)
                || wildcardPatterns.stream()
                        .anyMatch(pattern -> matchesSequence(
                                pattern.length,
                                names.length,
                                index -> pattern[index].equals("**"),
                                (patternIndex, nameIndex) -> matchesName(pattern[patternIndex], names[nameIndex])));
    }

    /** Returns whether {@code paths} has {@code path} or a directory above it. The root is the empty string. */
    static boolean containsAncestor(Set<String> paths, String path) {
        for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
            if (paths.contains(path.substring(0, end))) {
                return true;
            }
        }
        return paths.contains("");
    }

    private static boolean matchesName(String pattern, String name) {
        return matchesSequence(
                pattern.length(),
                name.length(),
                index -> pattern.charAt(index) == '*',
                (patternIndex, nameIndex) -> pattern.charAt(patternIndex) == name.charAt(nameIndex));
    }

    /** After a mismatch, it is enough to let the latest wildcard consume one more element. */
    private static boolean matchesSequence(
            int patternLength, int inputLength, IntPredicate isWildcard, ElementTest test) {
        int patternIndex = 0;
        int wildcardIndex = -1;
        int wildcardEnd = 0;
        for (int inputIndex = 0; inputIndex < inputLength; ) {
            if (patternIndex < patternLength && isWildcard.test(patternIndex)) {
                wildcardIndex = patternIndex++;
                wildcardEnd = inputIndex;
            } else if (patternIndex < patternLength && test.testElement(patternIndex, inputIndex)) {
                patternIndex++;
                inputIndex++;
            } else if (wildcardIndex >= 0) {
                patternIndex = wildcardIndex + 1;
                inputIndex = ++wildcardEnd;
            } else {
                return false;
            }
        }
        while (patternIndex < patternLength && isWildcard.test(patternIndex)) {
            patternIndex++;
        }
        return patternIndex == patternLength;
    }
}
