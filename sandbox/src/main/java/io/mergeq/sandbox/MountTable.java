package io.mergeq.sandbox;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The file system of one sandbox. It starts empty, and the entry with the longest matching path decides what a command
 * sees. Entries are stored under their real paths, so that no symbolic link leads around a hidden one.
 */
final class MountTable {
    /** What a command sees at a path. */
    enum Mount {
        READABLE,
        WRITABLE,
        HIDDEN,
        TEMPORARY,
        DEVICES,
        PROCESSES
    }

    /** Sorted, so that a directory is mounted before the paths below it. */
    private final Map<Path, Mount> mounts = new TreeMap<>();

    private final Map<Path, Path> linkTargets = new TreeMap<>();
    private final Map<Path, Path> sourcesByMountPoint = new TreeMap<>();

    /** Adds the absolute {@code path}, and the symbolic links that lead to it, if it exists. */
    void addMount(Path path, Mount mount) throws IOException {
        if (!Files.exists(path)) {
            return;
        }
        Path realPath = Path.of("/");
        for (Path name : path) {
            Path child = realPath.resolve(name);
            realPath = child.toRealPath();
            if (Files.isSymbolicLink(child)) {
                linkTargets.put(child, realPath);
            }
        }
        mounts.put(realPath, mount);
    }

    /** Shows the directory {@code source} at the writable entry {@code mountPoint}. */
    void setSource(Path mountPoint, Path source) throws IOException {
        sourcesByMountPoint.put(mountPoint.toRealPath(), source.toRealPath());
    }

    /** Hides {@code path}, unless it has an entry of its own. */
    void hidePath(Path path) throws IOException {
        if (Files.exists(path)) {
            mounts.putIfAbsent(path.toRealPath(), Mount.HIDDEN);
        }
    }

    /** Hides whatever other accounts cannot read in the visible {@code directory}, down to {@code maxDepth} levels. */
    void hidePrivateFiles(Path directory, int maxDepth) throws IOException {
        if (!Files.exists(directory) || !isVisible(directory.toRealPath())) {
            return;
        }
        Files.walkFileTree(directory.toRealPath(), Set.of(), maxDepth, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
                hideIfPrivate(path);
                return isVisible(path) ? FileVisitResult.CONTINUE : FileVisitResult.SKIP_SUBTREE;
            }

            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
                if (!attributes.isSymbolicLink()) {
                    hideIfPrivate(path);
                }
                return FileVisitResult.CONTINUE;
            }

            /** A command cannot read what the node cannot. */
            @Override
            public FileVisitResult visitFileFailed(Path path, IOException error) {
                return FileVisitResult.CONTINUE;
            }
        });
    }

    /** Returns the options of bwrap(1) that create this file system. */
    List<String> toArguments() {
        pinHiddenPaths();
        List<String> arguments = new ArrayList<>();
        // An empty directory becomes read-only last, because the mount points below it must be created first.
        List<String> remountArguments = new ArrayList<>(List.of("--remount-ro", "/"));
        mounts.forEach((path, mount) -> {
            String name = path.toString();
            arguments.addAll(
                    switch (mount) {
                        case READABLE -> List.of("--ro-bind", name, name);
                        case WRITABLE ->
                            List.of(
                                    "--bind",
                                    sourcesByMountPoint.getOrDefault(path, path).toString(),
                                    name);
                        case TEMPORARY -> List.of("--tmpfs", name);
                        case DEVICES -> List.of("--dev", name);
                        case PROCESSES -> List.of("--proc", name);
                        case HIDDEN -> {
                            if (!isVisible(path.getParent())) {
                                yield List.of();
                            } else if (!Files.isDirectory(path)) {
                                yield List.of("--ro-bind", "/dev/null", name);
                            }
                            remountArguments.addAll(List.of("--remount-ro", name));
                            yield List.of("--tmpfs", name);
                        }
                    });
        });
        linkTargets.forEach((link, target) -> {
            if (!isVisible(link)) {
                arguments.addAll(List.of("--symlink", target.toString(), link.toString()));
            }
        });
        arguments.addAll(remountArguments);
        return arguments;
    }

    /** Makes mount points of the writable directories above each hidden path, so that a command cannot rename them. */
    private void pinHiddenPaths() {
        for (Path path : List.copyOf(mounts.keySet())) {
            if (mounts.get(path) == Mount.HIDDEN) {
                for (Path parent = path.getParent();
                        parent != null && findMount(parent) == Mount.WRITABLE && !mounts.containsKey(parent);
                        parent = parent.getParent()) {
                    mounts.put(parent, Mount.WRITABLE);
                }
            }
        }
    }

    private void hideIfPrivate(Path path) {
        try {
            if (!Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_READ)) {
                mounts.putIfAbsent(path, Mount.HIDDEN);
            }
        } catch (IOException ignored) {
            // The file was deleted after it was listed.
        }
    }

    /** Returns whether a command sees the host's file at {@code path}. */
    private boolean isVisible(@Nullable Path path) {
        Mount mount = findMount(path);
        return mount == Mount.READABLE || mount == Mount.WRITABLE;
    }

    /** Returns the entry that decides about {@code path}. */
    private Mount findMount(@Nullable Path path) {
        for (Path ancestor = path; ancestor != null; ancestor = ancestor.getParent()) {
            Mount mount = mounts.get(ancestor);
            if (mount != null) {
                return mount;
            }
        }
        return Mount.HIDDEN;
    }
}
