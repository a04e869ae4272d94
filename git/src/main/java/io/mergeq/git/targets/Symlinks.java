package io.mergeq.git.targets;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.mergeq.core.model.ChangeSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The symbolic links of one tree.
 *
 * @param destinations the content of each link, by its path; never modified
 */
record Symlinks(NavigableMap<String, String> destinations) {
    /** The limit of Linux, which ends a cycle. */
    private static final int MAX_FOLLOWED_LINKS = 40;

    /**
     * Returns the paths that the targets of {@code graph} read through links. Any target may read a link that has no
     * owner, so its destination belongs to {@link ChangeSpec#ALL_TARGETS}.
     */
    TargetGraph computeLinkedInputs(TargetGraph graph) {
        List<Target> inputs = new ArrayList<>();
        for (String link : destinations.keySet()) {
            Set<String> owners = Sets.union(graph.findOwners(link), graph.findOwnersInside(link));
            List<String> paths = List.copyOf(findReachablePaths(link));
            for (String owner : owners.isEmpty() ? Set.of(ChangeSpec.ALL_TARGETS) : owners) {
                inputs.add(new Target(owner, paths, List.of()));
            }
        }
        return new TargetGraph(inputs);
    }

    /** Returns the files and directories that can be read through a link. */
    Set<String> findLinkedPaths() {
        Set<String> paths = new HashSet<>();
        destinations.keySet().forEach(link -> paths.addAll(findReachablePaths(link)));
        return paths;
    }

    /** Returns the links that resolving {@code link} follows, its destination, and the same for each link inside that. */
    private Set<String> findReachablePaths(String link) {
        Set<String> paths = new HashSet<>();
        Deque<String> worklist = new ArrayDeque<>(List.of(link));
        while (!worklist.isEmpty()) {
            String destination = resolvePath(worklist.remove(), paths);
            if (destination != null && paths.add(destination)) {
                String prefix = destination.isEmpty() ? "" : destination + "/";
                worklist.addAll(destinations
                        .subMap(prefix, prefix + Character.MAX_VALUE)
                        .keySet());
            }
        }
        paths.remove(link);
        return paths;
    }

    /** Returns null if {@code path} leaves the repository or has a cycle. It adds the links to {@code followedLinks}. */
    private @Nullable String resolvePath(String path, Set<String> followedLinks) {
        Deque<String> resolved = new ArrayDeque<>();
        Deque<String> remaining = new ArrayDeque<>(List.of(path.split("/", -1)));
        int linkCount = 0;
        while (!remaining.isEmpty()) {
            String segment = remaining.remove();
            if (segment.equals("..")) {
                if (resolved.pollLast() == null) {
                    return null;
                }
            } else if (!segment.isEmpty() && !segment.equals(".")) {
                resolved.add(segment);
                String current = String.join("/", resolved);
                String destination = destinations.get(current);
                if (destination != null) {
                    followedLinks.add(current);
                    if (destination.startsWith("/") || ++linkCount > MAX_FOLLOWED_LINKS) {
                        return null;
                    }
                    resolved.removeLast();
                    Lists.reverse(List.of(destination.split("/", -1))).forEach(remaining::addFirst);
                }
            }
        }
        return String.join("/", resolved);
    }
}
