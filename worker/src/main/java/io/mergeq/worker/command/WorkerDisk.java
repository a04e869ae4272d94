package io.mergeq.worker.command;

import io.mergeq.git.Mirror;
import io.mergeq.sandbox.FileTrees;
import io.mergeq.sandbox.LayeredCache;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's data directory, and the other directories to which its builds write. Thread-safe. */
final class WorkerDisk {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerDisk.class);
    private static final long MIN_FREE_QUOTA_BYTES = 1 << 30;

    private final DiskProbe probe;
    private final Path dataDirectory;
    private final List<Path> watchedDirectories;

    /** What would be free without the worker's files. It is measured only when space is short, because that reads them all. */
    private final Map<DiskResource, Long> availableBytes = new ConcurrentHashMap<>();

    /** The size of each open mirror when it held only the mainline, if that is known. */
    private final Map<Mirror, Long> minMirrorBytes = Collections.synchronizedMap(new WeakHashMap<>());

    WorkerDisk(DiskProbe probe, Path dataDirectory, List<Path> otherDirectories) throws IOException {
        this.probe = probe;
        this.dataDirectory = dataDirectory;
        List<Path> directories = new ArrayList<>(List.of(dataDirectory));
        for (Path directory : otherDirectories) {
            if (Files.isWritable(directory) && !readDevice(directory).equals(readDevice(dataDirectory))) {
                directories.add(directory);
            }
        }
        this.watchedDirectories = List.copyOf(directories);
    }

    static Path getBuildsDirectory(Path dataDirectory) {
        return dataDirectory.resolve("builds");
    }

    Map<DiskResource, Long> readFreeSpace() throws IOException {
        return probe.readFreeSpace(watchedDirectories);
    }

    long readFreeBlockBytes() {
        return probe.readFreeBlockBytes(dataDirectory);
    }

    /** Returns whether the account's quota may be nearly used up. The free space does not show that, so this tries an allocation. */
    boolean mayLackQuota() throws IOException {
        for (Map.Entry<DiskResource, Long> entry : readFreeSpace().entrySet()) {
            if (entry.getKey().kind() == DiskResource.Kind.BLOCKS
                    && !probe.canAllocate(
                            entry.getKey().directory(), Math.min(entry.getValue() / 2, MIN_FREE_QUOTA_BYTES))) {
                return true;
            }
        }
        return false;
    }

    boolean holdsData(DiskResource resource) {
        return resource.directory().equals(dataDirectory);
    }

    long measureOwnFiles(DiskResource resource) throws IOException {
        return probe.measureFiles(resource.kind(), List.of(dataDirectory));
    }

    /** Returns whether files should be evicted. The reserve shrinks with the space that other programs use, so caches stay possible. */
    boolean isBelowReserve() throws IOException {
        for (Map.Entry<DiskResource, Long> entry :
                probe.readFreeSpace(List.of(dataDirectory)).entrySet()) {
            DiskResource resource = entry.getKey();
            long freeBytes = entry.getValue();
            availableBytes.computeIfPresent(resource, (unused, known) -> Math.max(known, freeBytes));
            if (freeBytes < DiskResource.computeReserve(availableBytes.getOrDefault(resource, resource.totalBytes()))) {
                long measuredBytes = freeBytes + measureOwnFiles(resource);
                availableBytes.put(resource, measuredBytes);
                if (freeBytes < DiskResource.computeReserve(measuredBytes)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Deletes the files that an earlier process left, if they would keep this one from starting. */
    void freeSpaceForStart() throws IOException {
        try {
            if (isBelowReserve()
                    && readFreeSpace().entrySet().stream()
                            .anyMatch(entry -> isFull(entry.getKey(), entry.getValue()))) {
                deleteSlotFiles();
                FileTrees.deletePaths(WorkerRepositories.getMirrorsDirectory(dataDirectory));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while deleting the caches in " + dataDirectory);
        }
    }

    /** Builds may not use the other directories, so those count only if an error names a full disk. */
    boolean isFull(DiskResource resource, long freeBytes) {
        return holdsData(resource) && resource.isFull(freeBytes);
    }

    /** Deletes all checkouts and caches, also those of slots that the worker no longer has. No build may be running. */
    void deleteSlotFiles() throws IOException, InterruptedException {
        // The directory itself stays, because its inode identifies the worker's processes.
        try (Stream<Path> slots = Files.list(getBuildsDirectory(dataDirectory))) {
            FileTrees.deletePaths(Stream.concat(slots, Stream.of(LayeredCache.getRootDirectory(dataDirectory)))
                    .toArray(Path[]::new));
        }
    }

    /**
     * Empties {@code mirror} and returns true if it takes a large share of the remaining space, and has grown. Otherwise a new
     * clone would only load the remote. No build may be running.
     */
    boolean tryEvictMirror(Mirror mirror) throws IOException {
        for (Map.Entry<DiskResource, Long> entry :
                probe.readFreeSpace(List.of(dataDirectory)).entrySet()) {
            long mirrorBytes = measureMirror(entry.getKey().kind(), mirror);
            if (mirrorBytes > entry.getValue() / 3
                    && measureMirrorSize(mirror) > minMirrorBytes.getOrDefault(mirror, 0L) * 5 / 4) {
                LOGGER.warn(
                        "Emptying the git mirror, which uses {}", entry.getKey().formatAmount(mirrorBytes));
                mirror.evictFiles();
                return true;
            }
        }
        return false;
    }

    /** Records that only the mainline has been fetched since {@code mirror} was emptied. */
    void recordMinimalMirror(Mirror mirror) throws IOException {
        minMirrorBytes.put(mirror, measureMirrorSize(mirror));
    }

    private long measureMirrorSize(Mirror mirror) throws IOException {
        return measureMirror(DiskResource.Kind.BLOCKS, mirror) + measureMirror(DiskResource.Kind.INODES, mirror);
    }

    private long measureMirror(DiskResource.Kind kind, Mirror mirror) throws IOException {
        return probe.measureFiles(
                kind, List.of(mirror.getDirectory(), mirror.getSubmodules().getDirectory()));
    }

    private static Object readDevice(Path path) throws IOException {
        return Files.getAttribute(path, "unix:dev");
    }
}
