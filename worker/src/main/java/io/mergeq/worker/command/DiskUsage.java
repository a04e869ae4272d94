package io.mergeq.worker.command;

import com.google.common.primitives.Longs;
import io.mergeq.git.ResourceErrors;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Samples the free space during one attempt of a build. Thread-safe. */
final class DiskUsage {
    /** No disk is expected to fill faster. */
    private static final long MAX_WRITTEN_BYTES_PER_MS = 16 << 20;

    private static final long MAX_WATCH_INTERVAL_MS = 1_000;

    private final WorkerDisk disk;
    private final AtomicLong minFreeBlockBytes = new AtomicLong(Long.MAX_VALUE);
    private final boolean isAlone;
    private final Map<DiskResource, Long> minFreeBytes = new LinkedHashMap<>();
    private final Map<DiskResource, Long> minAvailableBytes = new LinkedHashMap<>();

    /** {@code isAlone} states that no other build of the worker runs, so that all of the worker's files count as this build's. */
    DiskUsage(WorkerDisk disk, boolean isAlone) {
        this.disk = disk;
        this.isAlone = isAlone;
    }

    /** Until it is interrupted, reads the free blocks of the data directory so often that they cannot be used up in between. */
    void watchBlocks() {
        try {
            while (true) {
                long freeBytes = disk.readFreeBlockBytes();
                minFreeBlockBytes.accumulateAndGet(freeBytes, Math::min);
                Thread.sleep(Longs.constrainToRange(freeBytes / MAX_WRITTEN_BYTES_PER_MS, 1, MAX_WATCH_INTERVAL_MS));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    synchronized void takeSample() throws IOException {
        for (Map.Entry<DiskResource, Long> entry : disk.readFreeSpace().entrySet()) {
            DiskResource resource = entry.getKey();
            long freeBytes = entry.getValue();
            minFreeBytes.merge(resource, freeBytes, Math::min);
            if (disk.holdsData(resource) && resource.kind() == DiskResource.Kind.BLOCKS) {
                minFreeBytes.merge(resource, minFreeBlockBytes.get(), Math::min);
            }
            if (isAlone && disk.holdsData(resource) && resource.isLow(getMinFreeBytes(resource))) {
                minAvailableBytes.merge(resource, freeBytes + disk.measureOwnFiles(resource), Math::min);
            } else if (!disk.holdsData(resource)) {
                minAvailableBytes.putIfAbsent(resource, freeBytes);
            }
        }
    }

    /** Returns whether a lack of space may explain the failure that printed {@code output}. */
    synchronized boolean mayExplainFailure(String output) throws IOException {
        return (ResourceErrors.namesExceededQuota(output) && disk.mayLackQuota())
                || (ResourceErrors.namesFullDisk(output) && !listLowResources().isEmpty())
                || minFreeBytes.entrySet().stream().anyMatch(entry -> disk.isFull(entry.getKey(), entry.getValue()));
    }

    /** Returns whether this attempt, which ran alone, had enough space, and at least twice of what {@code mainline} used. */
    synchronized boolean hadAmpleSpace(DiskUsage mainline) {
        return listLowResources().stream().allMatch(resource -> {
            long availableBytes = minAvailableBytes.getOrDefault(resource, 0L);
            return resource.isSufficient(availableBytes) && mainline.getMinFreeBytes(resource) >= availableBytes / 2;
        });
    }

    /** Describes the resource of which the smallest share was free. */
    synchronized String describeShortage() {
        return listLowResources().stream()
                .min(Comparator.comparingDouble(resource -> (double) getMinFreeBytes(resource) / resource.totalBytes()))
                .map(resource -> resource.formatAmount(getMinFreeBytes(resource)) + " of "
                        + resource.formatAmount(resource.totalBytes()) + " were free in " + resource.directory())
                .orElse("the account's quota was exceeded");
    }

    private synchronized long getMinFreeBytes(DiskResource resource) {
        return minFreeBytes.getOrDefault(resource, 0L);
    }

    private synchronized List<DiskResource> listLowResources() {
        return minFreeBytes.keySet().stream()
                .filter(resource -> resource.isLow(getMinFreeBytes(resource)))
                .toList();
    }
}
