package io.mergeq.git.targets;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Maps paths to the targets that list them. A sorted list is quick to build, because each target's paths are sorted. */
final class PathIndex {
    private static final Comparator<Entry> ORDER =
            Comparator.comparing(Entry::path).thenComparing(Entry::owner);

    private record Entry(String path, String owner) {}

    private final List<Entry> entries = new ArrayList<>();

    PathIndex(Collection<Target> targets) {
        targets.forEach(target -> target.paths().forEach(path -> entries.add(new Entry(path, target.name()))));
        entries.sort(ORDER);
    }

    /** Returns the targets that list {@code path} or a directory that contains it. */
    Set<String> findOwners(String path) {
        Set<String> owners = findOwnersInRange("", "\0");
        for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
            String prefix = path.substring(0, end);
            owners.addAll(findOwnersInRange(prefix, prefix + "\0"));
        }
        return owners;
    }

    /** Returns the targets that list a path inside {@code directory}. */
    Set<String> findOwnersInside(String directory) {
        String prefix = directory.isEmpty() ? "" : directory + "/";
        return findOwnersInRange(prefix, prefix + Character.MAX_VALUE);
    }

    private Set<String> findOwnersInRange(String inclusiveStart, String exclusiveEnd) {
        Set<String> owners = new HashSet<>();
        entries.subList(findLowerBound(inclusiveStart), findLowerBound(exclusiveEnd))
                .forEach(entry -> owners.add(entry.owner()));
        return owners;
    }

    /** No target has an empty name, so the search always returns an insertion point. */
    private int findLowerBound(String path) {
        return -Collections.binarySearch(entries, new Entry(path, ""), ORDER) - 1;
    }
}
