package io.mergeq.simulator.generator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The files and directories that a list of commits changes. Each way of cutting the tree defines a set of targets. */
final class PathTree {
    private static final class Node {
        final String target;
        final @Nullable Node parent;
        final int depth;
        int commitCount;
        int lastCommitIndex = -1;

        Node(String path, @Nullable Node parent) {
            this.target = "//" + path;
            this.parent = parent;
            this.depth = parent == null ? 0 : parent.depth + 1;
        }
    }

    private final Map<String, Node> nodesByPath = new HashMap<>(Map.of("", new Node("", null)));
    private final List<List<Node>> filesByCommit = new ArrayList<>();

    PathTree(List<ImportedCommit> commits) {
        for (ImportedCommit commit : commits) {
            List<Node> files = commit.paths().stream().map(this::getNode).toList();
            files.forEach(file -> countCommit(file, filesByCommit.size()));
            filesByCommit.add(files);
        }
    }

    /** Returns the sorted targets of each commit if a target is a directory of at most {@code maxDepth}. */
    List<List<String>> groupByDepth(int maxDepth) {
        return filesByCommit.stream()
                .map(files -> files.stream()
                        .map(file -> file.parent == null ? file : file.parent)
                        .toList())
                .map(directories -> findTargets(directories, parent -> parent.depth >= maxDepth))
                .toList();
    }

    /**
     * Returns the sorted targets of each commit if every directory that more than {@code maxCommitCount} commits change
     * is split into its files and subdirectories.
     */
    List<List<String>> groupByCommitCount(int maxCommitCount) {
        return filesByCommit.stream()
                .map(files -> findTargets(files, parent -> parent.commitCount <= maxCommitCount))
                .toList();
    }

    private static List<String> findTargets(List<Node> nodes, Predicate<Node> includesChildren) {
        return nodes.stream()
                .map(node -> findTarget(node, includesChildren))
                .distinct()
                .sorted()
                .toList();
    }

    private static String findTarget(Node start, Predicate<Node> includesChildren) {
        Node node = start;
        while (node.parent != null && includesChildren.test(node.parent)) {
            node = node.parent;
        }
        return node.target;
    }

    private Node getNode(String path) {
        Node node = nodesByPath.get(path);
        if (node == null) {
            node = new Node(path, getNode(path.substring(0, Math.max(0, path.lastIndexOf('/')))));
            nodesByPath.put(path, node);
        }
        return node;
    }

    private static void countCommit(Node file, int commitIndex) {
        for (Node node = file; node != null && node.lastCommitIndex != commitIndex; node = node.parent) {
            node.lastCommitIndex = commitIndex;
            node.commitCount++;
        }
    }
}
